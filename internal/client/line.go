package client

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
)

// longestLine bounds the wait in a crowd, since a server that is full may stay so.
const longestLine = 2 * time.Minute

// waiter is one call of WhenAdmitted.
type waiter struct {
	until time.Time
	done  func()
}

// WhenAdmitted calls done once the client is not waiting for its turn at more than f brokers.
// One that it has failed to reach for any other reason is not waited for.
func WhenAdmitted(c *Client, done func()) (cancel func()) {
	c.Connect()
	w := &waiter{c.Loop.Now().Add(longestLine), done}
	c.waiters = append(c.waiters, w)
	c.Loop.Post(func() { wakeWaiters(c) })
	return func() { c.waiters = slices.DeleteFunc(c.waiters, func(other *waiter) bool { return other == w }) }
}

func wakeWaiters(c *Client) {
	for len(c.waiters) > 0 {
		first := c.waiters[0]
		if quorum.Count(c.brokers, isInLine) > c.Trust.Cluster().Faulty() && c.Loop.Now().Before(first.until) {
			return
		}
		c.waiters = c.waiters[1:]
		first.done()
	}
}

func isInLine(b *broker) bool { return b.votes && b.link.InLine() }
