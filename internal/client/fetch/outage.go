package fetch

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch/sources"
	"github.com/tallyway/tallylog/internal/format/quorum"
)

// noteSending follows each frame of events.
func (s *source) noteSending(now time.Time) {
	s.sentAt = now
	if f := s.fetcher; f.conditions.InAftermath(now) {
		s.busyUntil = now.Add(sources.BusyLasts)
		left := each(f.sources, func(s *source) time.Duration { return s.busyUntil.Sub(now) })
		f.conditions.NoteBusy(now.Add(quorum.Reached(f.witnesses(), left)))
	}
}

// busyPatience is how much of one wait for this source is excused. One that kept sending
// events could otherwise hold up every commit for that long, and never be blamed.
func (s *source) busyPatience() time.Duration {
	if s.withholdsVoucher(s.fetcher.loop.Now()) && len(s.asked[0].request.got) > 0 {
		return 0
	}
	return sources.BusyPatience
}

// sendingUntil ends the time for which the source is taken to have sent all that it could.
func (s *source) sendingUntil() time.Time { return sources.Later(s.strainedUntil(), s.busyUntil) }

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
	if usable+f.caught() >= f.cluster().Quorum() || f.conditions.LinkFull(now) {
		return false
	}
	return slices.ContainsFunc(f.cursors, func(c *cursor) bool { return c.holdup(now).stuck }) ||
		slices.ContainsFunc(f.vouchers, func(r *voucherRequest) bool { return f.voucherHoldup(r, now).stuck })
}

func (f *Fetcher) reachable(now time.Time) int {
	return quorum.Count(f.sources, func(s *source) bool { return s.usable() && (s.quiet < muteSurveys || f.conditions.Narrow(now)) })
}

// Strained reports whether the consumer's own link or processor may be holding its events up.
// Its sources' full links look the same to it, so it cannot tell while f+1 brokers say that they are delayed.
func (f *Fetcher) Strained() bool {
	return !f.brokersDelayed() && f.conditions.Strained(f.Unvouched(), f.loop.Now())
}

func (f *Fetcher) brokersDelayed() bool {
	return quorum.Count(f.sources, func(s *source) bool { return s.status.GetDelayed() }) >= f.witnesses()
}

// Unvouched is how long the oldest request for vouchers has waited.
func (f *Fetcher) Unvouched() time.Duration {
	if len(f.vouchers) == 0 {
		return 0
	}
	return f.loop.Now().Sub(f.vouchers[0].since)
}
