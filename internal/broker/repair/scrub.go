package repair

import (
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const (
	// Each keepPeriod of a pass checks at least minScrubStep bytes, whatever the load.
	minScrubStep, maxScrubStep = 2 << 20, 64 << 20
	// After a pass the scrub rests ten times as long as that took, within these bounds.
	minRest, maxRest = 10 * time.Second, time.Hour
	// Writes never call for more than one pass in this time.
	minPass = time.Minute
	// The scrub leaves the disk to a sweep for so long, and earns that time back while there is none.
	maxPause = 30 * time.Second
)

// scrubbed is a voter's folder or a store's.
type scrubbed interface {
	Scrub(budget int64) (passed bool, err error)
	Usage() datadir.Usage
}

// scrubber paces the scrub of one folder. It owes a quarter more than is written, so that a pass takes less
// time than history is kept. It pays that off while no new event is held up, and rests only if it owes nothing.
type scrubber struct {
	loop     loop.Loop
	folder   scrubbed
	delayed  func() bool
	sweeping func() bool // or nil
	fatal    func(error)

	paused time.Duration
	rest   time.Time
	took   time.Duration // in this pass
	again  bool          // no rest follows this pass

	owed, written int64
	counted       time.Time
}

// startOver has a whole pass begin as soon as it can.
func (s *scrubber) startOver() {
	s.again, s.rest = s.took > 0 || !s.loop.Now().Before(s.rest), time.Time{}
}

// KeepScrubbing checks a store's folder for as long as l runs. Call it on l.
func KeepScrubbing(l loop.Loop, folder scrubbed, delayed, sweeping func() bool, fatal func(error)) {
	s := &scrubber{loop: l, folder: folder, delayed: delayed, sweeping: sweeping, fatal: fatal}
	var next *loop.Alarm
	next = loop.NewAlarm(l, func() { s.step(next, idlePeriod) })
	next.Within(keepPeriod)
}

// budget returns the bytes to check now, which are none during a rest or a pause.
func (s *scrubber) budget() int64 {
	now, u := s.loop.Now(), s.folder.Usage()
	most := float64(u.Bundles) * min(now.Sub(s.counted), minPass).Seconds() / minPass.Seconds()
	s.owed = min(s.owed+min((u.Written-s.written)/4*5, int64(most)), u.Bundles)
	passed, sweeping := min(now.Sub(s.counted), idlePeriod), s.sweeping != nil && s.sweeping()
	if s.written, s.counted = u.Written, now; !sweeping {
		passed = -passed
	}
	s.paused = min(max(s.paused+passed, 0), maxPause)
	if sweeping && s.paused < maxPause || s.owed < minScrubStep && now.Before(s.rest) {
		return 0
	}
	budget := int64(minScrubStep)
	if !s.delayed() {
		budget = min(max(s.owed, budget), maxScrubStep)
	}
	s.owed = max(s.owed-budget, 0)
	return budget
}

// step sets the alarm for the next one. If the scrub is resting, that comes after wait.
func (s *scrubber) step(next *loop.Alarm, wait time.Duration) {
	budget := s.budget()
	if budget == 0 {
		next.Within(wait)
		return
	}
	var passed bool
	var err error
	s.took += keepPeriod
	s.loop.Go(func() { passed, err = s.folder.Scrub(budget) }, func() {
		if err != nil {
			s.fatal(fmt.Errorf("checking history: %w", err))
			return
		}
		if passed && s.again {
			s.took, s.again = 0, false
		} else if passed {
			s.rest, s.took = s.loop.Now().Add(min(max(10*s.took, minRest), maxRest)), 0
		}
		next.Within(keepPeriod)
	})
}
