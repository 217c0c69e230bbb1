package fetch

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
)

// After muteSurveys without a frame, a connection counts as down, though a proxy may keep it open.
const muteSurveys = 4

// Stranded reports whether events cannot come for want of sources. Of n-f, enough are honest.
// Fewer do only as long as they deliver.
func (f *Fetcher) Stranded() bool {
	now := f.loop.Now()
	usable := f.reachable(now)
	if usable < f.witnesses() {
		return true
	}
	if usable >= f.cluster().Quorum() || f.linkFull(now) {
		return false
	}
	return slices.ContainsFunc(f.cursors, func(c *cursor) bool { return c.holdup(now).stuck }) ||
		slices.ContainsFunc(f.vouchers, func(r *voucherRequest) bool { return f.voucherHoldup(r, now).stuck })
}

func (f *Fetcher) reachable(now time.Time) int {
	return quorum.Count(f.sources, func(s *source) bool { return s.usable() && (s.quiet < muteSurveys || f.narrow(now)) })
}
