package store

// Usage is the state of a data folder, for operators.
type Usage struct {
	// Free and Total are the bytes of the whole disk, as of the last Tend.
	Free, Total int64
	// Room is the bytes that bundles can still take, and Bundles those that they have.
	Room, Bundles int64
	// Low is set once there is too little room to fill in history. Bundles are refused soon after.
	Low bool
	// MissingBlocks counts the blocks of kept history whose chapters lack anything.
	MissingBlocks uint64
	// Scrubbed is the height that the scrub has reached, and ScrubPasses counts the
	// times that it has checked everything since the start.
	Scrubbed, ScrubPasses uint64
}

// Usage does not block.
func (s *Store) Usage() Usage {
	space := s.reserve.lastSeen()
	used, released := s.Bundles.Bytes()
	return Usage{
		Free: space.free, Total: space.total, Room: max(space.room()+released, 0), Bundles: used, Low: space.low(released),
		MissingBlocks: s.missingBlocks(),
		Scrubbed:      s.scrub.done.Load(), ScrubPasses: s.scrub.passes.Load(),
	}
}

func (s *Store) missingBlocks() (blocks uint64) {
	s.visitGaps(func(top, bottom uint64, _ bool, _ *key) bool {
		blocks += top - bottom
		return true
	})
	return blocks
}

// IsLow is Usage().Low, at less cost.
func (s *Store) IsLow() bool {
	_, released := s.Bundles.Bytes()
	return s.reserve.lastSeen().low(released)
}
