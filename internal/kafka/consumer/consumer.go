package consumer

import (
	"context"
	"sync"
	"time"

	"github.com/tallyway/tallylog"
)

const (
	// usualBeat is the time between a client's heartbeats, until its own is known.
	usualBeat = 3 * time.Second
	// redialGrace is how late a heartbeat may be after the connection closed.
	redialGrace = time.Second
)

// Consumer is one member of a Kafka group.
type Consumer struct {
	Spec
	registry *Registry
	bell     bell

	mu     sync.Mutex
	holder *tallylog.Holder // set before any caller has the consumer
	left   bool
	// grants has every lane that the client may think is its own.
	grants map[int]*Grant
	// assigned is the last assignment that it was sent, and owned the last that it reported.
	assigned, owned []int32
	generation      int32

	expiry   *time.Timer
	link     context.Context // of the connection that it was last heard on
	unwatch  func() bool
	lastBeat time.Time
	beat     time.Duration
}

func (c *Consumer) start(holder *tallylog.Holder) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holder, c.grants, c.generation = holder, map[int]*Grant{}, 1
	c.expiry = time.AfterFunc(c.Timeout, c.Leave)
	c.releaseUnclaimed()
}

// Heard notes a sign of life, on a connection that closes when link ends. A killed
// client's lanes then move after one missed heartbeat, and not the whole timeout.
func (c *Consumer) Heard(link context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.left {
		return
	}
	c.expiry.Reset(c.Timeout)
	if link == c.link && link.Err() == nil {
		return
	}
	if c.unwatch != nil {
		c.unwatch()
	}
	c.link, c.unwatch = link, context.AfterFunc(link, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.link == link && !c.left {
			c.expiry.Reset(min(c.Timeout, c.beat+redialGrace))
		}
	})
}

// Beat is Heard for a heartbeat.
func (c *Consumer) Beat(link context.Context) {
	c.Heard(link)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.lastBeat.IsZero() {
		// One early beat must not make the client look quicker than it is.
		c.beat = max(time.Since(c.lastBeat), c.beat/2)
	}
	c.lastBeat = time.Now()
}

// Leave ends the consumer. Its lanes move on from their committed offsets.
func (c *Consumer) Leave() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.left {
		return
	}
	c.left = true
	c.expiry.Stop()
	if c.unwatch != nil {
		c.unwatch()
	}
	c.keepOnly(nil)
	c.registry.remove(c)
}
