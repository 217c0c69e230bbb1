package fetch

import (
	"slices"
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

// busyPatience is how much of one wait for this source is excused. One that kept sending
// events could otherwise hold up every commit for that long, and never be blamed.
func (s *source) busyPatience() time.Duration {
	if s.withholdsVoucher(s.fetcher.loop.Now()) && len(s.asked[0].request.got) > 0 {
		return 0
	}
	return busyPatience
}

// sendingUntil ends the time for which the source is taken to have sent all that it could.
func (s *source) sendingUntil() time.Time { return later(s.strainedUntil(), s.busyUntil) }

// After muteSurveys without a frame, a connection counts as down, though a proxy may keep it open.
const muteSurveys = 4

// Stranded reports whether events cannot come for want of sources. Of n-f, enough are honest, and each liar
// that is caught counts as one of those. Fewer do only as long as they deliver.
func (f *Fetcher) Stranded() bool {
	now := f.loop.Now()
	usable := f.reachable(now)
	if usable < f.witnesses() {
		return true
	}
	if usable+f.caught() >= f.cluster().Quorum() || f.linkFull(now) {
		return false
	}
	return slices.ContainsFunc(f.cursors, func(c *cursor) bool { return c.holdup(now).stuck }) ||
		slices.ContainsFunc(f.vouchers, func(r *voucherRequest) bool { return f.voucherHoldup(r, now).stuck })
}

func (f *Fetcher) reachable(now time.Time) int {
	return quorum.Count(f.sources, func(s *source) bool { return s.usable() && (s.quiet < muteSurveys || f.narrow(now)) })
}

// A consumer is strained if its timers run this late on average, or its vouchers queue this long behind events.
const (
	strainedLateness = 10 * time.Millisecond
	strainedQueueing = 50 * time.Millisecond
)

// Strained reports whether the consumer's own link or processor may be holding its events up.
// Its sources' full links look the same to it, so it cannot tell while f+1 brokers say that they are delayed.
func (f *Fetcher) Strained() bool {
	if quorum.Count(f.sources, func(s *source) bool { return s.status.GetDelayed() }) >= f.witnesses() {
		return false
	}
	queueing := max(f.choice.queueing.Mean, f.Unvouched()-2*f.choice.roundTrip) // the mean shows a wait only once it is over
	return f.linkFull(f.loop.Now()) || f.lateness.Mean > strainedLateness || queueing > strainedQueueing
}

// Unvouched is how long the oldest request for vouchers has waited.
func (f *Fetcher) Unvouched() time.Duration {
	if len(f.vouchers) == 0 {
		return 0
	}
	return f.loop.Now().Sub(f.vouchers[0].since)
}
