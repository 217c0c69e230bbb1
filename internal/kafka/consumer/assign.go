package consumer

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
)

// changed runs on the Tallylog client's loop.
func (c *Consumer) changed() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.holder != nil {
		c.releaseUnclaimed()
	}
}

// releaseUnclaimed hands back the wanted lanes that the client cannot be working on.
func (c *Consumer) releaseUnclaimed() {
	for number, l := range c.holder.Lanes() {
		if g := c.grants[number]; l.Wanted() && (g == nil || g.lane != l) {
			l.Release()
		}
	}
	c.bell.ring()
}

// keepOnly makes the grants those of some lanes. A lane that the client claims without
// a grant, as after the gateway restarted, gets one that is void.
func (c *Consumer) keepOnly(lanes []int32) {
	old := c.grants
	c.grants = make(map[int]*Grant, len(lanes))
	for _, number := range lanes {
		if g := old[int(number)]; g != nil {
			c.grants[int(number)] = g
			delete(old, int(number))
		} else if c.grants[int(number)] == nil && !c.left.Load() {
			c.grant(int(number), nil)
		}
	}
	if len(old) > 0 {
		c.letGo.Add(1)
	}
	disputed := false
	for number, g := range old {
		c.dropped[number] = g
		c.registry.removeGrant(g)
		disputed = disputed || g.disputed.Load()
	}
	if disputed {
		c.hush()
	}
	c.releaseUnclaimed()
}

// hush keeps new lanes from the client for a moment, if there are links that could be taken for its own.
func (c *Consumer) hush() {
	if c.registry.nudgeLinks(c.Caller) {
		c.hushed = time.Now().Add(hushTime)
		time.AfterFunc(hushTime, c.bell.ring)
	}
}

func (c *Consumer) grant(number int, l *tallylog.HeldLane) {
	c.grants[number] = newGrant(c, number, l)
	c.registry.addGrant(c.grants[number])
}

// target returns the lanes that the client should have. A lane that came back in a new
// epoch is left out until the client has let go of the old one, so that it starts again
// from the committed offset.
func (c *Consumer) target() map[int]*tallylog.HeldLane {
	lanes, hushed := maps.Clone(c.holder.Lanes()), time.Now().Before(c.hushed)
	maps.DeleteFunc(lanes, func(number int, l *tallylog.HeldLane) bool {
		g := c.grants[number]
		if g == nil && (hushed || c.dropped[number].barsLane(l)) {
			return true
		}
		return c.left.Load() || l.Wanted() || g != nil && g.lane != l
	})
	return lanes
}

// Rejoin starts a classic rebalance, in which the client has let go of all but the
// owned lanes. It returns the new generation.
func (c *Consumer) Rejoin(owned []int32) (generation int32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.joining.Store(true)
	c.keepOnly(owned)
	c.generation++
	return c.generation
}

// Settled reports whether the client has just the lanes that it should.
func (c *Consumer) Settled() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.EqualFunc(c.target(), c.grants, func(l *tallylog.HeldLane, g *Grant) bool { return g.lane == l })
}

// AwaitFirstLanes gives the group until ctx ends to grant a newcomer something, which
// saves a classic client from waiting a whole heartbeat for it.
func (c *Consumer) AwaitFirstLanes(ctx context.Context) {
	_ = c.bell.await(ctx, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return !time.Now().Before(c.hushed) && (c.assigned != nil || len(c.holder.Lanes()) > 0)
	})
}

// Assign returns the lanes to tell the client of.
func (c *Consumer) Assign() []int32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.assign()
}

func (c *Consumer) assign() []int32 {
	if c.joining.Load() {
		c.letGo.Add(1)
		defer c.joining.Store(false)
	}
	c.confirmed.Store(new(time.Now()))
	c.assigned = []int32{}
	for number, l := range c.target() {
		c.assigned = append(c.assigned, int32(number))
		if c.grants[number] == nil {
			c.grant(number, l)
		}
	}
	slices.Sort(c.assigned)
	maps.DeleteFunc(c.dropped, func(_ int, g *Grant) bool {
		g.missed = true
		return !g.disputed.Load() || g.lane.Lost()
	})
	return c.assigned
}

// Reconcile is one step of the KIP-848 protocol. It takes the lanes that the client
// owns, or nil if they are unchanged. It returns those that it should, and their generation.
func (c *Consumer) Reconcile(owned []int32) (lanes []int32, generation int32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if owned != nil {
		c.owned = owned
	}
	// The client may yet take up a lane that it was sent and has not reported.
	before := c.assigned
	c.keepOnly(slices.Concat(c.owned, before))
	if !slices.Equal(before, c.assign()) {
		c.generation++
	}
	return c.assigned, c.generation
}
