package fetch

import (
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/host/measure"
)

// maxLostReady bounds a lane's untaken events after a hole is added, since no credit does. Each costs 1.
const maxLostReady = 1024

// incomparable stands for the running hash after a hole, which no broker has signed. So unless a recovery
// is known to have kept that position, it counts as given up.
var incomparable = proof.Hash{1}

// passLost releases the events that f+1 sources say are voted lost, and lets each source skip those that are behind the verified end.
func (c *cursor) passLost() {
	f, had := c.fetcher, len(c.ready)
	if !c.ending {
		c.ready = c.verifier.AdvanceLost(c.ready, maxLostReady-had)
	}
	if count := len(c.ready) - had; count > 0 {
		if had == 0 {
			c.announceSoon()
		}
		c.readyCost, c.disputed = c.readyCost+uint64(count), false
		f.cfg.History.noteVerified(c)
		c.unhandled.Join(measure.Cohort{Since: f.loop.Now(), Events: count})
		c.mendTracks()
	}
	for _, t := range c.tracks {
		if t.MaySkip() && t.skipTo < c.end() {
			t.skipTo = c.end()
			t.source.change(c.number)
		}
	}
}
