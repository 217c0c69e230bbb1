package consumer

import (
	"context"
	"sync"
	"sync/atomic"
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
	joined   time.Time
	carried  carried

	// Links read these. All but trial are set under mu.
	left  atomic.Bool
	link  atomic.Pointer[Link] // that it was last heard on
	letGo atomic.Int32         // how often it has let go of lanes, or been told to
	trial atomic.Int32         // how often the wrong link was ruled out
	// joining is set until it is sent the assignment that it has asked for. Some clients fetch their old lanes until then.
	joining atomic.Bool
	// confirmed is when it last got an assignment, or sent a heartbeat while it had one.
	confirmed atomic.Pointer[time.Time]

	mu     sync.Mutex
	holder *tallylog.Holder // set before any caller has the consumer
	// grants has every lane that the client may think is its own.
	grants map[int]*Grant
	// dropped has those that it has let go of since its last assignment, or whose disputed epoch has yet to end.
	dropped map[int]*Grant
	// assigned is the last assignment that it was sent, and owned the last that it reported.
	assigned, owned []int32
	generation      int32
	hushed          time.Time // until then it is given no new lane

	// singles counts commits of one event that left others waiting, since the last of more.
	singles atomic.Int64

	expiry   *time.Timer
	unwatch  func() bool
	heard    time.Time
	lastBeat time.Time
	beat     time.Duration

	parted parting // set once, before left
}

func (c *Consumer) start(holder *tallylog.Holder) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holder, c.grants, c.dropped, c.generation = holder, map[int]*Grant{}, map[int]*Grant{}, 1
	c.expiry = time.AfterFunc(c.Timeout, c.Leave)
	c.releaseUnclaimed()
}

// Heard notes a sign of life. If the link closes, a killed client's lanes
// move after one missed heartbeat, and not the whole timeout.
func (c *Consumer) Heard(link *Link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.left.Load() {
		return
	}
	c.heard = time.Now()
	c.expiry.Reset(c.Timeout)
	link.carry(c)
	if c.link.Swap(link) == link && link.isOpen() {
		return
	}
	if c.unwatch != nil {
		c.unwatch()
	}
	c.unwatch = context.AfterFunc(link.open, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.link.Load() == link && !c.left.Load() {
			c.expiry.Reset(min(c.Timeout, c.beat+redialGrace))
		}
	})
}

// Beat is Heard for a heartbeat.
func (c *Consumer) Beat(link *Link) {
	c.Heard(link)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.lastBeat.IsZero() {
		// One early beat must not make the client look quicker than it is.
		c.beat = max(time.Since(c.lastBeat), c.beat/2)
	}
	if c.lastBeat = time.Now(); !c.joining.Load() {
		c.confirmed.Store(new(c.lastBeat))
	}
}

// overdue reports whether the client has lanes, and may have passed its poll interval. Its last poll began before its last fetch.
func (c *Consumer) overdue() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	lately := func(t time.Time) bool { return time.Since(t) < c.PollInterval/2 }
	for _, g := range c.grants {
		if holder := g.holder.Load(); holder != nil && lately(*holder.asked.Load()) {
			return false
		}
	}
	return c.PollInterval > 0 && len(c.grants) > 0 && !lately(c.joined)
}

// Leave ends the consumer. Its lanes move on from their committed offsets.
func (c *Consumer) Leave() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.left.Load() {
		return
	}
	c.parted = c.part()
	c.left.Store(true)
	c.expiry.Stop()
	if c.unwatch != nil {
		c.unwatch()
	}
	c.keepOnly(nil)
	c.registry.remove(c)
}
