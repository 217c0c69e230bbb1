package consumer

import "context"

// maxPromised bounds the events of a lane whose commits have been answered and not yet accepted.
const maxPromised = 64

// Promise reports whether a commit that has been started may be answered at once. That is so only
// amid a backlog: the commit of the last event served always waits, and so covers those before it.
func (c *Consumer) Promise(number int, offset uint64) bool {
	c.mu.Lock()
	g := c.grants[number]
	c.mu.Unlock()
	if g == nil || !g.live() || offset > g.lane.Committed()+maxPromised {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	// The worker can commit only as far as its own stream has got.
	if events, atHand := g.Peek(offset); offset >= g.served.end || atHand && len(events) == 0 {
		return false
	}
	g.promised.Store(offset)
	return true
}

// AwaitPromises waits until the group has accepted every commit that was answered early, or
// ctx ends. A client that joins again starts from the group's offsets.
func (c *Consumer) AwaitPromises(ctx context.Context) {
	_ = c.bell.await(ctx, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, g := range c.grants {
			if g.live() && g.lane.Committed() < g.promised.Load() {
				return false
			}
		}
		return true
	})
}
