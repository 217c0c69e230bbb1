package feed

import (
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
)

const (
	// maxOthers is how many consumers that own no lane can slow the pace for everyone.
	maxOthers = 32
	// gapWindow is the span of block time over which blocks are counted.
	gapWindow = 250 * time.Millisecond
)

// pace spreads deliveries in time.
type pace struct {
	turns
	busy int // consumers

	window   int64 // the number of the latest block's gapWindow
	blocks   int   // in that window
	blockGap time.Duration

	appended, sent traffic
	live, catchUp  traffic // what allowances covered of sent: new events, and old ones
}

// traffic is a moving average of bytes a second.
type traffic struct {
	bytes uint64 // since the last measure
	rate  measure.Average[float64]
}

func (t *traffic) latest() float64 { return float64(t.bytes) / statusPeriod.Seconds() }

func (t *traffic) measure() {
	t.rate.Add(t.latest(), 2)
	t.bytes = 0
}

// turns are the common ones, unless the consumer has asked for a pause.
func (c *consumer) turns() turns {
	p := &c.feed.pace
	if c.pause <= 0 {
		return p.turns
	}
	return turnsFor(p.busy, p.blockGap, c.pause)
}

// count takes a block's time. That is the same at every broker, so all find the same gap.
func (p *pace) count(blockTime int64) {
	if window := blockTime / int64(gapWindow); window != p.window {
		p.blockGap = gapWindow / time.Duration(max(p.blocks, 1))
		p.window, p.blocks = window, 0
		p.turns = turnsFor(p.busy, p.blockGap, 0)
	}
	p.blocks++
}

func (p *pace) measure(consumers []*consumer, now time.Time) {
	owners, others := 0, 0
	for _, c := range consumers {
		switch {
		case now.Sub(c.lastSent) >= statusPeriod:
		case c.owner:
			owners++
		default:
			others++
		}
	}
	p.busy = owners + min(others, maxOthers)
	p.turns = turnsFor(p.busy, p.blockGap, 0)
	p.appended.measure()
	p.sent.measure()
	p.live.measure()
	p.catchUp.measure()
}
