package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

const (
	// maxEarned bounds what an owner that takes nothing saves up on one lane.
	maxEarned = 1 << 20
)

// allowance is what a subscription may be sent free of charge, if it is the lane's owner's. It
// follows what is appended to the lane, so that traffic is bounded.
type allowance struct {
	earned uint64 // and not yet spent
	from   uint64 // all events from this offset on are covered

	opened time.Time
	grown  uint64 // the cost of all that was appended since then

	far          bool   // behind
	ungathered   bool   // so far that its home is to gather nothing for it
	end, arrived uint64 // the lane's at the last survey, and the events since the one before
}

// growthIn returns how much the lane has grown in such a time, on average.
func (a *allowance) growthIn(d time.Duration, now time.Time) uint64 {
	return uint64(float64(a.grown) * d.Seconds() / max(now.Sub(a.opened), d).Seconds())
}

// behind reports whether the subscription's next event is older than those that its allowance covers.
func (s *subscription) behind() bool { return s.next < s.allowance.from }

// earn takes what was appended. The leeway may add more for an owner that is behind.
func (s *subscription) earn(g Growth) {
	a, cost := &s.allowance, g.Cost
	a.grown += cost
	if a.earned > maxEarned {
		a.earned, a.from = maxEarned, g.From
	}
	if cost == 0 {
		a.from = g.To
	}
	a.earned += uint64(float64(cost) * s.gain())
}

// inherit takes what the subscription before it earned while it stood by, so that its first events are as free as new ones. old may be nil.
func (s *subscription) inherit(old *subscription) {
	if s.owner && old != nil && old.from == delivery.PastAnyEnd && old.allowance.grown > 0 {
		s.allowance.earned, s.allowance.from = old.allowance.earned, old.allowance.from
	}
}

// spend returns how much is free of the part that was just sent from first on, in a lane with
// that end. What is spent on old events no longer covers new ones.
func (s *subscription) spend(first, cost, end uint64) (free uint64) {
	a := &s.allowance
	if first < a.from && cost > 0 {
		a.from = end
	}
	free = min(cost, a.earned)
	a.earned -= free
	if s.next == end {
		a.earned = 0
	}
	return free
}

// unparkIfHot lets an owner spend its earnings before they outgrow what it may save up.
func (s *subscription) unparkIfHot() {
	if c := s.consumer; s.state == parked && s.allowance.earned >= maxEarned/8 && s.earns() {
		c.parked = slices.DeleteFunc(c.parked, func(other *subscription) bool { return other == s })
		s.makeDue()
	}
}

// unparkOwned lets an owner spend the earnings of all its lanes, in one frame.
func (c *consumer) unparkOwned() {
	if len(c.parked) == 0 || len(c.owned) == 0 {
		return
	}
	c.parked = slices.DeleteFunc(c.parked, func(s *subscription) bool {
		free := s.allowance.earned >= delivery.MinPortion && s.earns()
		if free {
			s.makeDue()
		}
		return free
	})
	if len(c.due) > 0 {
		c.flushSoon()
	}
}

// earns reports whether the consumer owns lanes, and no later home of the member gathers them.
func (c *consumer) earns() bool {
	_, elsewhere := slices.BinarySearch(c.feed.block.Elsewhere, wire.WorkerID(c.hello.Worker))
	return len(c.owned) > 0 && !elsewhere
}

func (s *subscription) earns() bool { return s.owner && s.consumer.earns() }

// grantsHere returns the lanes that the consumer owns. Of a worker's connections here, only the newest owns any.
func (c *consumer) grantsHere() []*wire.Grant {
	w := c.session()
	if w == nil {
		return nil
	}
	if other := c.feed.workers[w.ID]; other != nil && other.serial > c.serial {
		return nil
	} else if other != nil && other != c {
		other.own(nil)
	}
	c.feed.workers[w.ID] = c
	return w.Assignment.GetGrants()
}

func (s *subscription) ownedIn(grants []*wire.Grant) bool { return grantOf(grants, s.strand) != nil }

// grantOf returns nil if the strand has none.
func grantOf(grants []*wire.Grant, strand wire.Strand) *wire.Grant {
	if i, found := slices.BinarySearchFunc(grants, strand, func(g *wire.Grant, n wire.Strand) int { return cmp.Compare(g.Strand(), n) }); found {
		return grants[i]
	}
	return nil
}
