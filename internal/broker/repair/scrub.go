package repair

import (
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const (
	// scrubStep is the bytes that are checked each keepPeriod.
	scrubStep = 2 << 20
	// After a pass the scrub rests ten times as long as that took, within these bounds.
	minRest, maxRest = 10 * time.Second, time.Hour
)

// scrubber paces the scrub of one folder.
type scrubber struct {
	loop  loop.Loop
	scrub func(budget int64) (passed bool, err error)
	fatal func(error)
	rest  time.Time
	took  time.Duration // in this pass
	again bool          // no rest follows this pass
}

// startOver has a whole pass begin as soon as it can.
func (s *scrubber) startOver() { s.again, s.rest = !s.loop.Now().Before(s.rest), time.Time{} }

// KeepScrubbing checks a store's folder for as long as l runs. Call it on l.
func KeepScrubbing(l loop.Loop, store *datadir.Store, fatal func(error)) {
	s := &scrubber{loop: l, scrub: store.Scrub, fatal: fatal}
	var next *loop.Alarm
	next = loop.NewAlarm(l, func() { s.step(next, idlePeriod) })
	next.Within(keepPeriod)
}

// step sets the alarm for the next one. If the scrub is resting, that comes after wait.
func (s *scrubber) step(next *loop.Alarm, wait time.Duration) {
	if s.loop.Now().Before(s.rest) {
		next.Within(wait)
		return
	}
	var passed bool
	var err error
	s.loop.Go(func() { passed, err = s.scrub(scrubStep) }, func() {
		if err != nil {
			s.fatal(fmt.Errorf("checking history: %w", err))
			return
		}
		if s.took += keepPeriod; passed && s.again {
			s.took, s.again = 0, false
		} else if passed {
			s.rest, s.took = s.loop.Now().Add(min(max(10*s.took, minRest), maxRest)), 0
		}
		next.Within(keepPeriod)
	})
}
