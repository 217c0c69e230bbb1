package relay

import (
	"cmp"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// One relay is slower than another if its worst time is longer by an eighth, and by leastGain.
	leastGain = 6 * time.Millisecond
	// It takes so many reports to show that, so one stall moves nobody.
	convincing = 3
)

// period is the worst that a relay's producers met in some time.
type period struct {
	trip, stall time.Duration
}

func (p *period) join(q period) {
	*p = period{max(p.trip, q.trip), max(p.stall, q.stall)}
}

// comparison is how a relay has done beside one sibling, over the same periods.
type comparison struct {
	own period // since the sibling's last report
	// distance is the least round trip between the two, and so the most that a move adds to a producer's.
	distance time.Duration
	// doubt is by how much the sibling has lately been the slower. Two that take turns at that are alike.
	doubt time.Duration
	// lead rises with each report that is better, and falls with any other. level counts those in a row that invite producers.
	lead, level int
	better      bool // the last report was
	heard       time.Time
	producers   int
}

func (c *comparison) compare(m *wire.RelayReport, now time.Time) {
	own := c.own
	c.own, c.heard, c.producers = period{}, now, int(m.Producers)
	// A stall also holds up batches that the relay has yet to read. An idle sibling has nothing else to go by.
	mine, theirs := own.trip+own.stall, cmp.Or(time.Duration(m.Trip), own.trip)+time.Duration(m.Stall)
	margin := theirs/8 + leastGain
	if c.doubt -= c.doubt / 16; own.trip > 0 {
		c.doubt = max(c.doubt, min(theirs-mine, 3*margin))
	}
	c.better = !m.Behind && own.trip > 0 && mine > theirs+max(margin, c.doubt)+c.distance
	if c.better {
		c.lead = min(c.lead+1, convincing+1)
	} else {
		c.lead = max(c.lead-1, 0)
	}
	if c.level++; m.Behind || m.Resting || c.doubt > margin {
		c.level = 0
	}
}

func (c *comparison) quicker() bool { return c.better && c.lead >= convincing }

// shortOf returns how many of a relay's producers a sibling that is no slower should take. It has to do well with those before it gets more.
func (c *comparison) shortOf(producers int) int {
	if producers <= c.producers*3/2+1 {
		c.level = 0
	}
	if c.level < 2*convincing {
		return 0
	}
	return max(min(c.producers, (producers-c.producers)/4), 1)
}
