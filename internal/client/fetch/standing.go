package fetch

import (
	"time"

	"github.com/tallyway/tallylog/internal/host/loop"
)

const (
	// Any broker is late now and then. Were it left for long, the others would carry its load.
	lateShun  = 2 * time.Second
	faultShun = 10 * time.Second
	maxShun   = 10 * time.Minute
	// A source that has served for so many times its last shun starts afresh.
	shunForgiven = 4
	// maxLapses is how often a source may be late, in a short time, and stay.
	maxLapses = 3
	// lapseLength makes one lapse of all the deliveries that one pause held up.
	lapseLength  = 100 * time.Millisecond
	lapseForgets = 5 * time.Second
)

// record is how promptly a source has been delivering.
type record struct {
	// lag is a moving average of how long after the first source it delivers an event.
	lag    time.Duration
	lapses int
	// queueing is a moving average of how much longer than roundTrip its vouchers take. If even the
	// best source has some, the consumer itself is slow, or every broker is.
	queueing time.Duration
}

// standing is what a fetcher remembers of a source.
type standing struct {
	beganAt, endedAt time.Time
	record
	lapsedAt  time.Time
	roundTrip time.Duration // the least that a voucher has taken; zero before the first

	shunFor      time.Duration
	shunnedUntil time.Time
	stale        bool // it executes far behind the others
}

// begin takes the best record of the other sources, since a blank one would make them all look bad.
func (s *standing) begin(now time.Time, best record) {
	s.beganAt, s.lapsedAt, s.record = now, now, best
}

func (s *standing) sample(lag time.Duration, now time.Time, patience time.Duration) {
	if lag > patience {
		s.lapse(now)
	}
	// One pause, however long, must not pass for a habit.
	s.lag += (min(max(lag, 0), patience) - s.lag) / 16
}

// timeVoucher takes how long one took.
func (s *standing) timeVoucher(took, patience time.Duration) {
	s.roundTrip = shorter(s.roundTrip, took)
	s.queueing += (min(took-s.roundTrip, patience) - s.queueing) / 4
}

func (s *standing) lapse(now time.Time) {
	switch since := now.Sub(s.lapsedAt); {
	case since > lapseForgets:
		s.lapses = 1
	case since > lapseLength:
		s.lapses++
	default:
		return
	}
	s.lapsedAt = now
}

// shun makes the source a last resort, for twice as long as the time before.
func (s *standing) shun(now time.Time, least time.Duration) {
	if now.Sub(s.beganAt) > shunForgiven*s.shunFor {
		s.shunFor = 0
	}
	s.shunFor = loop.Backoff(s.shunFor, least, maxShun)
	s.shunnedUntil = now.Add(s.shunFor)
}

// suspect reports whether the source should be used only when no other will do.
func (s *standing) suspect(now time.Time) bool { return s.stale || now.Before(s.shunnedUntil) }
