package datadir

import (
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Condition is what a broker tells its peers of its disk.
type Condition struct {
	Checkpoint control.Checkpoint // the latest
	// LacksChapters is set if a kept chapter up to the checkpoint is absent or damaged.
	LacksChapters bool
	Room          wire.Room
	BundleBytes   uint64 // that segments hold, with their padding
	// RoomBytes is what new bundles can still take, or from ROOM_RESERVE on what chapters and checkpoints can.
	// It is at least 1, or 0 until it is known.
	RoomBytes uint64
}

// Condition does not block.
func (s *Dir) Condition() Condition {
	used, released := s.Bundles.log.Bytes()
	c := Condition{Checkpoint: s.Latest(), BundleBytes: uint64(max(used+released-s.Bundles.log.Spare(), 0))}
	s.visitGaps(func(_, _ uint64, absent bool, _ *key) bool {
		c.LacksChapters = absent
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
	if present := s.catalog.present(); len(present) > 0 {
		removed = min(removed, present[0].after)
	}
	return max(s.copied.Load(), removed)
}
