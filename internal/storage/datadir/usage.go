package datadir

import (
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/core/control"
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
	s.History.extracts.visitGaps(func(_ wire.TopicID, top, bottom uint64) {
		if k, _ := s.catalog.present().at(top); s.CanExtract(top) {
			top = max(k.after, bottom)
		}
		blocks += top - bottom
	})
	return blocks
}

// Unclaimed returns the free bytes that are in no reserve, as of the last Tend. It does not block.
func (s *Store) Unclaimed() int64 { return max(s.reserve.lastSeen().forNew(), 0) }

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

// Condition is what a broker tells its peers of its disk.
type Condition struct {
	Checkpoint control.Checkpoint // the latest
	// LacksChapters is set if a kept chapter up to the checkpoint is absent or damaged.
	LacksChapters bool
	// HoleAt is the height of the newest kept chapter that lacks anything, or 0.
	HoleAt      uint64
	Room        wire.Room
	BundleBytes uint64 // that segments hold, with their padding
	// RoomBytes is what new bundles can still take, or from ROOM_RESERVE on what chapters and checkpoints can.
	// It is at least 1, or 0 until it is known.
	RoomBytes uint64
}

// Condition does not block.
func (s *Dir) Condition() Condition {
	used, released := s.Bundles.log.Bytes()
	c := Condition{Checkpoint: s.Latest(), BundleBytes: uint64(max(used+released-s.Bundles.log.Spare(), 0))}
	s.visitGaps(func(top, _ uint64, absent bool, _ *key) bool {
		c.LacksChapters, c.HoleAt = absent, max(c.HoleAt, top)
		return !absent
	})
	var storesLow bool
	s.elsewhere.locked(func() { storesLow = s.elsewhere.low })
	c.RoomBytes = s.RoomBytes()
	if storesLow || s.IsLow() {
		c.Room = wire.Room_ROOM_LOW
		if s.reserve.lastSeen().room() < 0 {
			c.Room, c.RoomBytes = wire.Room_ROOM_RESERVE, uint64(s.reserve.left.Load())
			if s.reserve.byInodes.Load() {
				c.Room = wire.Room_ROOM_LAST_INODES
			}
		}
	}
	return c
}

// RoomBytes returns what new bundles can still take, as Condition does. It does not block.
func (s *Dir) RoomBytes() uint64 {
	if s.reserve.lastSeen().total == 0 {
		return 0
	}
	room := s.Bundles.roomForNew()
	s.elsewhere.locked(func() {
		if s.elsewhere.room != nil {
			room = min(room, *s.elsewhere.room)
		}
	})
	return uint64(max(room, 1))
}

// Stable returns the highest of this broker's checkpoints that is known to be stable, or to
// lie below a stable one. It does not block.
func (s *Dir) Stable() uint64 { return s.stable.Load() }

// NoteStable raises Stable to a checkpoint, if that is written. It does not block.
func (s *Dir) NoteStable(height uint64) { s.raise(&s.stable, height) }

// NoteCopied says that n-f brokers have had every chapter up to a checkpoint. That is more
// than stable, since a broker may write a checkpoint without them. It does not block.
func (s *Dir) NoteCopied(height uint64) { s.raise(&s.copied, height) }

// NoteProven says that f+1 reports in a decided block name a checkpoint. Were the other disks lost,
// their brokers could take it from this one alone, so it stays, with all after it. It does not block.
func (s *Dir) NoteProven(height uint64) { s.raise(&s.proven, height) }

// Proven returns the highest checkpoint given to NoteProven, or installed. It does not block.
func (s *Dir) Proven() uint64 { return s.proven.Load() }

func (s *Dir) raise(known *atomic.Uint64, height uint64) {
	for old := known.Load(); old < height && height <= s.Latest().Height && !known.CompareAndSwap(old, height); {
		old = known.Load()
	}
}

// Settled returns the height at and below which chapters need no further copy: they have
// been copied enough, or have expired and gone. It does not block.
func (s *Dir) Settled() uint64 {
	removed := min(s.History.Floor(), s.Latest().Height)
	if oldest, ok := s.catalog.present().first(); ok {
		removed = min(removed, oldest.after)
	}
	return max(s.copied.Load(), removed)
}
