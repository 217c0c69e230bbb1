package datadir

import (
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/bundlelog"
)

// Usage is the state of a data folder, for operators.
type Usage struct {
	// Free and Total are the bytes of the whole disk, as of the last Tend. Without inodes, none are free.
	Free, Total int64
	// Room is the bytes that new bundles can still take, and Bundles those that they have.
	Room, Bundles int64
	// Written counts the bytes of new bundles since the start, as Scrub counts them.
	Written int64
	// Low is set while new bundles are refused.
	Low bool
	// MissingBlocks counts the blocks of kept history whose chapters or extracts lack anything.
	MissingBlocks uint64
	// Scrubbed is the height that the scrub has reached, and Unscrubbed the blocks that are left of
	// this pass. ScrubPasses counts the times that it has checked everything since the start.
	Scrubbed, Unscrubbed, ScrubPasses uint64
}

// Usage does not block.
func (s *Store) Usage() Usage {
	space := s.reserve.lastSeen()
	used, _ := s.log.Bytes()
	return Usage{
		Free: space.usable(), Total: space.total, Room: max(s.roomForNew(), 0), Bundles: used, Low: s.IsLow(),
		Written: s.written.Load(), Scrubbed: s.scrub.done.Load(), Unscrubbed: s.scrub.left.Load(), ScrubPasses: s.scrub.passes.Load(),
	}
}

// Usage does not block.
func (s *Dir) Usage() Usage {
	u := s.Bundles.Usage()
	u.MissingBlocks = s.missingBlocks()
	return u
}

func (s *Dir) missingBlocks() (blocks uint64) {
	s.visitGaps(func(top, bottom uint64, _ bool, _ *key) bool {
		blocks += top - bottom
		return true
	})
	s.History.extracts.visitGaps(func(_ wire.TopicID, top, bottom uint64) { blocks += top - bottom })
	return blocks
}

// IsLow is Usage().Low, at less cost.
func (s *Store) IsLow() bool { return s.roomForNew() < 0 }

func (s *Store) roomForNew() int64 { return s.reserve.lastSeen().forNew() + s.log.Spare() }

// IsFull reports whether there is too little room even to mend history.
func (s *Store) IsFull() bool {
	return s.reserve.lastSeen().room()+s.log.Spare() < bundlelog.MinSegment
}

// IsLow is that of the voter's own store.
func (s *Dir) IsLow() bool { return s.Bundles.IsLow() }

// IsFull is that of the voter's own store.
func (s *Dir) IsFull() bool { return s.Bundles.IsFull() }
