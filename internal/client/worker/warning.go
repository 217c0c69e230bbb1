package worker

import (
	"slices"
	"time"
)

// longWait is the periods for which a lane must have waited for one thing, to show what a warning is about.
const longWait = 4

// heedWarning runs once a period while the group says that some lane will soon stall. More sources are no help to a slow handler.
func (s *session) heedWarning(held []*Lane, period time.Duration) {
	if len(held) == 0 { // a standby that was paused may have missed its only lanes, and so have no fetcher
		return
	}
	starved := slices.ContainsFunc(held, func(l *Lane) bool { return l.waits.starved >= longWait })
	if s.insisting = s.insisting || starved || !slices.ContainsFunc(held, func(l *Lane) bool { return l.waits.busy >= longWait }); s.insisting {
		s.fetcher.Insist(2 * period)
	}
	s.commitNews()
}

func (s *session) noteWarning(warned bool) {
	s.warned, s.insisting = warned, s.insisting && warned
}
