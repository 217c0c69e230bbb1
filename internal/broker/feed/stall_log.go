package feed

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// A member's workers may stall hundreds of lanes at once, again and again.
const stallsAtOnce, stallsASecond = 64, 2

// logStalls says how far this source had come with each lane that a new assignment asks back for stalling.
func (c *consumer) logStalls(grants []*wire.Grant) {
	f := c.feed
	for _, grant := range grants {
		s := c.subscriptions[grant.Strand()]
		if grant.GiveUp != wire.Cause_CAUSE_STALL || s == nil || !c.earns() ||
			slices.ContainsFunc(c.owned, func(old *wire.Grant) bool { return old.Lane == grant.Lane && old.GiveUp == grant.GiveUp }) ||
			!f.stallLines.AllowN(f.cfg.Loop.Now(), 1) {
			continue
		}
		f.cfg.Log.Info("a lane that was read here has stalled", "group", c.hello.Group, "lane", s.lane.Number, "epoch", grant.Epoch,
			"from", s.from, "next", s.next, "end", f.block.Lanes.End(s.lane), "height", f.block.Height, "waits_for", s.waitsFor(),
			"asked_for", time.Duration(s.wait.surveys)*statusPeriod, "owed", s.wait.lost)
	}
}

func (s *subscription) waitsFor() string {
	c := s.consumer
	switch {
	case s.next >= c.feed.block.Lanes.End(s.lane):
		return "a new event"
	case s.needs > 0 || s.credit <= s.spent:
		return "the owner's credit"
	case c.congested():
		return "the connection"
	}
	return [...]string{resting: "the events to come here", due: "its turn", held: "the disk", parked: "its member's share"}[s.state]
}
