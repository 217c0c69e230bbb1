package fetch

import (
	"cmp"
	"slices"
	"time"
)

// A commit needs the same f+1 sources for all its lanes. But sources send a backlog lane by lane,
// each in its own order, so every lane may have f+1 copies long before any f+1 sources have sent them all.

// Vouchable returns the parts of some spans that one set of f+1 sources could vouch for at once, in their order.
// The set is the best for the lane that has gone longest without a commit, so that each lane gets its turn.
func (f *Fetcher) Vouchable(spans []Span) (parts []Span) {
	now := f.loop.Now()
	prompt := slices.DeleteFunc(slices.Clone(f.active), func(s *source) bool { return s.withholdsVoucher(now) })
	if len(prompt) < f.witnesses() {
		return nil
	}
	spans = slices.DeleteFunc(slices.Clone(spans), func(span Span) bool { return f.cursor(span.Lane) == nil })
	longestFirst := func(a, b Span) int { return f.cursor(a.Lane).committedAt.Compare(f.cursor(b.Lane).committedAt) }
	for _, span := range slices.SortedStableFunc(slices.Values(spans), longestFirst) {
		slices.SortStableFunc(prompt, func(a, b *source) int { return cmp.Compare(b.reach(span), a.reach(span)) })
		if set := prompt[:f.witnesses()]; reachOf(set, span) > span.From {
			for _, span := range spans {
				if span.To = reachOf(set, span); span.To > span.From {
					parts = append(parts, span)
				}
			}
			break
		}
	}
	return parts
}

func (s *source) withholdsVoucher(now time.Time) bool {
	return len(s.asked) > 0 && now.Sub(s.asked[0].at) >= cutPatience
}

// reach is how far into a span the source has delivered enough to vouch.
func (s *source) reach(span Span) uint64 {
	t := s.fetcher.cursor(span.Lane).trackOf(s)
	if t == nil || !t.coversUncommitted() {
		return span.From
	}
	return min(t.Shown().To, span.To)
}

func reachOf(set []*source, span Span) uint64 {
	for _, s := range set {
		span.To = s.reach(span)
	}
	return span.To
}
