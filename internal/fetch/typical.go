package fetch

import (
	"cmp"
	"math"
	"time"

	"github.com/tallyway/tallylog/internal/delivery"
	"github.com/tallyway/tallylog/internal/quorum"
)

// findTypical sums up what is known of the brokers. Every figure that buys a source time is borne
// out by an honest broker, so a liar's own word excuses nothing.
func (f *Fetcher) findTypical() {
	c := &f.choice
	c.tick = quorum.Reached(f.witnesses(), each(f.sources, func(s *source) time.Duration {
		return min(max(time.Duration(s.status.GetTick()), 0), delivery.MaxTick)
	}))
	c.roundTrip = quorum.Reached(f.witnesses(), each(f.sources, func(s *source) time.Duration { return s.roundTrip }))
	c.share = quorum.Median(each(f.sources, func(s *source) uint64 { return cmp.Or(s.status.GetShare(), math.MaxUint64) }))
	c.delayed = 2*quorum.Count(f.sources, func(s *source) bool { return s.status.GetDelayed() }) > len(f.sources)
}

func each[T any](sources []*source, figure func(*source) T) []T {
	figures := make([]T, len(sources))
	for i, s := range sources {
		figures[i] = figure(s)
	}
	return figures
}
