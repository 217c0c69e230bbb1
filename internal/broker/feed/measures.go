package feed

import (
	"slices"

	"github.com/tallyway/tallylog/internal/host/measure"
)

var (
	tickGauge      = &measure.Gauge{Name: "feed_tick_seconds", Help: "How far apart sources may send an event because consumers take turns."}
	turnGauge      = &measure.Gauge{Name: "feed_blocks_per_turn", Help: "A consumer has its turn at one block in so many."}
	paidGauge      = &measure.Gauge{Name: "feed_spare_bytes_per_second", Help: "What all members may be sent beyond their workers' new events."}
	shareGauge     = &measure.Gauge{Name: "feed_share_bytes_per_second", Help: "The most of that which the member may use."}
	throttledGauge = &measure.Gauge{Name: "feed_throttled_consumers", Help: "The member's consumers that wait for its share."}
)

// showControls publishes what the feed's controllers ask for, and what it is short of.
func (f *Feed) showControls() {
	m, now := f.cfg.Loop.Measures(), f.cfg.Loop.Now()
	m.Show(tickGauge, f.pace.tick.Seconds())
	m.Show(turnGauge, float64(f.pace.every))
	m.Show(paidGauge, f.paidNow())
	throttled := false
	for member, a := range f.accounts.All() {
		m.ShowFor(shareGauge, member, float64(a.sending.Limit()))
		m.ShowFor(throttledGauge, member, float64(len(a.waiting)))
		throttled = throttled || len(a.waiting) > 0
	}
	m.Usage(measure.Window, "feed_share").Mark(now, throttled)
	m.Usage(measure.Link, "consumers").Mark(now, slices.ContainsFunc(f.consumers, (*consumer).congested))
}
