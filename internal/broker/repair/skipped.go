package repair

import (
	"slices"

	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// skipped frees the loose bundles behind checkpoints that the broker did not execute up
// to in this run. Any gap below such a checkpoint may want them, so they stay until
// those gaps are filled or have expired. Later gaps do not hold them.
type skipped struct {
	store *datadir.Dir
	alarm *loop.Alarm // set while there are jumps
	jumps []jump      // by rising height
	known map[batch.Ref]bool
}

// jump is a checkpoint, and the loose bundles that it was the first to pass.
type jump struct {
	height uint64
	passed []batch.Ref
}

func startSkipped(cfg *Config) *skipped {
	s := &skipped{store: cfg.Store, known: map[batch.Ref]bool{}}
	s.alarm = loop.NewAlarm(cfg.Loop, s.sweep)
	s.add(cfg.Streams)
	return s
}

// add takes the streams of a checkpoint that is on disk.
func (s *skipped) add(streams control.Streams) {
	passed := slices.DeleteFunc(s.store.Bundles.Loose(), func(ref batch.Ref) bool { return s.known[ref] || !streams.Passed(ref) })
	for _, ref := range passed {
		s.known[ref] = true
	}
	if len(passed) > 0 {
		s.jumps = append(s.jumps, jump{s.store.Latest().Height, slices.Clone(passed)})
		s.alarm.Within(keepPeriod)
	}
}

func (s *skipped) sweep() {
	for len(s.jumps) > 0 && s.jumps[0].height <= s.store.WholeThrough() {
		s.store.Bundles.Discard(s.jumps[0].passed...)
		for _, ref := range s.jumps[0].passed {
			delete(s.known, ref)
		}
		s.jumps = slices.Delete(s.jumps, 0, 1)
	}
	if len(s.jumps) > 0 {
		s.alarm.Within(keepPeriod)
	}
}
