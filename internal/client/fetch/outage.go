package fetch

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
)

// After an outage, producers' backlogs fill every broker's links, and each falls behind in its own way. Some lane
// then always looks held up, but a spare only takes room from other consumers. So for a time, a wait is excused
// while f+1 sources are sending. No f brokers can bring that time about.

const (
	// It lasts so many times as long as the outage, up to maxAftermath.
	aftermathFactor, maxAftermath = 3, 30 * time.Second
	// busyPatience is how much of one wait is excused. It is well below a group's usual stall age.
	busyPatience = 3 * time.Second
	// busyLasts is how long a source counts as sending after each frame of events.
	busyLasts = 2 * time.Second
)

func (f *Fetcher) surveyOutage(now time.Time) {
	if c := &f.choice; c.flowing && f.reachable(now) < f.witnesses() {
		c.aftermathUntil = earlier(later(c.aftermathUntil, now).Add((1+aftermathFactor)*surveyPeriod), now.Add(maxAftermath))
	}
}

// noteSending follows each frame of events.
func (s *source) noteSending(now time.Time) {
	if f := s.fetcher; now.Before(f.choice.aftermathUntil) {
		s.busyUntil = now.Add(busyLasts)
		left := each(f.sources, func(s *source) time.Duration { return s.busyUntil.Sub(now) })
		f.choice.busyUntil = now.Add(quorum.Reached(f.witnesses(), left))
	}
}

// saturated reports whether a spare would only take room, on the consumer's link or at the brokers.
func (f *Fetcher) saturated(now time.Time) bool {
	return f.linkFull(now) || now.Before(f.choice.busyUntil)
}

// sendingUntil ends the time for which the source is taken to have sent all that it could.
func (s *source) sendingUntil() time.Time { return later(s.strainedUntil(), s.busyUntil) }
