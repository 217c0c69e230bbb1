package fetch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// findTypical sums up what is known of the brokers. Every figure that buys a source time is borne
// out by an honest broker, so a liar's own word excuses nothing.
func (f *Fetcher) findTypical() {
	c := &f.choice
	c.tick = quorum.Reached(f.witnesses(), each(f.sources, func(s *source) time.Duration {
		return min(max(time.Duration(s.status.GetTick()), 0), delivery.MaxTick)
	}))
	c.roundTrip = f.typicalRoundTrip()
	counted := identity.Counted(f.cluster().Roster(), f.sources)
	c.share = quorum.Median(each(counted, func(s *source) uint64 { return cmp.Or(s.status.GetShare(), math.MaxUint64) }))
	c.delayed = 2*quorum.Count(f.sources, func(s *source) bool { return s.status.GetDelayed() }) > len(counted)
}

// typicalRoundTrip is at most that of the f+1 nearest brokers, since one that is no longer a source
// may have been timed only while everything was slow.
func (f *Fetcher) typicalRoundTrip() time.Duration {
	trips := slices.DeleteFunc(each(f.sources, func(s *source) time.Duration { return s.roundTrip }), func(d time.Duration) bool { return d == 0 })
	if len(trips) < f.witnesses() {
		return 0
	}
	slices.Sort(trips)
	return min(trips[f.witnesses()-1], trips[len(trips)-f.witnesses()])
}

func each[T any](sources []*source, figure func(*source) T) []T {
	figures := make([]T, len(sources))
	for i, s := range sources {
		figures[i] = figure(s)
	}
	return figures
}
