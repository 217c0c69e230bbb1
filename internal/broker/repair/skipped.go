package repair

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// skipped frees the bundles that a checkpoint has passed and that are still loose: the broker
// jumped over their blocks, or their store was away. Any gap below that checkpoint may want
// them, so they stay until those gaps are filled or have expired. Later gaps do not hold them.
type skipped struct {
	cfg    *Config
	free   func(...batch.Ref)
	alarm  *loop.Alarm // set while some are due
	latest passing
	due    []passing // by rising height
	// check follows each jump. A copied folder may have had places above its checkpoint, which name bundles that
	// it lacks, and no read shows that while there are loose copies.
	check  func()
	jumped bool // since the last check
}

// passing is the streams as of a checkpoint.
type passing struct {
	height  uint64
	streams control.Streams
	// jump is set for one that the broker did not execute up to in this run. Any other is
	// superseded by the next, so that a lasting gap costs no memory.
	jump bool
}

func startSkipped(cfg *Config, check func()) *skipped {
	s := &skipped{cfg: cfg, check: check, free: cfg.Free}
	if s.free == nil {
		s.free = cfg.Stores.Discard
	}
	s.alarm = loop.NewAlarm(cfg.Loop, s.sweep)
	s.add(passing{cfg.Store.Latest().Height, cfg.Streams, true})
	return s
}

// add takes a checkpoint that is on disk.
func (s *skipped) add(p passing) {
	if p.height < s.latest.height {
		return
	}
	s.latest = p
	s.due = append(slices.DeleteFunc(s.due, func(old passing) bool { return !old.jump }), p)
	s.alarm.Within(0)
}

// storeCame has the latest checkpoint look at a new store's bundles too.
func (s *skipped) storeCame() { s.add(passing{s.latest.height, s.latest.streams, false}) }

func (s *skipped) sweep() {
	whole := s.cfg.Store.WholeThrough()
	count := 0
	for count < len(s.due) && s.due[count].height <= whole {
		count++
	}
	if count > 0 {
		p := s.due[count-1]
		s.due = slices.Delete(s.due, 0, count)
		s.cfg.Stores.Loose(s.cfg.Loop, func(loose []batch.Ref) { s.discard(p, loose) })
	}
	if len(s.due) > 0 {
		s.alarm.Within(keepPeriod)
	}
}

func (s *skipped) discard(p passing, loose []batch.Ref) {
	passed := slices.DeleteFunc(loose, func(ref batch.Ref) bool { return !p.streams.Passed(ref) })
	switch {
	case len(passed) == 0:
		if s.jumped {
			s.jumped = false
			s.check()
		}
		return
	case p.height <= s.cfg.Store.WholeThrough(): // a store may have gone meanwhile
		s.free(passed...)
	}
	// A store shows only so many at once.
	s.due = slices.Insert(s.due, 0, p)
	s.alarm.Within(keepPeriod)
}
