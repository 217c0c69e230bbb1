package consumer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

const (
	// maxPassed bounds the events of a lane that a seek may pass, since each goes into the ledger.
	maxPassed    = 16384
	passedReason = "a Kafka consumer sought past it; it may have handled it before"
)

// ErrSkip is for a seek past uncommitted events that is refused.
var ErrSkip = errors.New("the consumer would skip uncommitted events")

var errUnfenced = errors.New("the commit may pass a record that came with no epoch, so the lane starts again from its committed offset")

// Grant is a lane that a client has been told is its own.
type Grant struct {
	// Stamp is the header that gives the lane's epoch.
	Stamp tallylog.Header

	consumer *Consumer
	place    place
	lane     *tallylog.HeldLane   // nil if the grant is void
	holder   atomic.Pointer[Link] // the one link that is served under it; set under mu
	bypassed atomic.Bool          // while it had no holder, a link was served as an outsider
	disputed atomic.Bool
	ended    atomic.Bool
	missed   bool // an assignment has been made since it ended; under the consumer's lock

	mu     sync.Mutex
	served served
	asked  uint64 // the offset of a holder's last fetch
	// own is where the events begin that only the present holder was served, once it has asked.
	own *uint64
	// rewound is when a holder last asked for all that is uncommitted.
	rewound time.Time
	// wentOn says that the client has gone on from an answer under this grant, and so holds no older one.
	wentOn bool
	// start is the offset that was committed when the client got the lane in this epoch.
	start uint64
	// probed says that a fetch has been given nothing, to see where the client asks next.
	probed bool
}

func newGrant(c *Consumer, number int, l *tallylog.HeldLane) *Grant {
	g := &Grant{consumer: c, place: place{c.Caller, c.Topic, number}, lane: l}
	if l != nil {
		g.Stamp, g.served.end = records.Stamp(c.Group, l.Epoch), l.Committed()
		g.start = g.served.end
	}
	// An eager client lets go of every lane, and gets most back in the same epoch.
	if last := c.dropped[number]; last != nil && l != nil && last.lane == l {
		last.mu.Lock()
		defer last.mu.Unlock()
		g.served, g.start, g.rewound = last.served, last.start, last.rewound
	}
	return g
}

// live reports whether the client may be given the lane's events now.
func (g *Grant) live() bool { return g.lane != nil && !g.disputed.Load() && g.lane.Leased() }

// bind makes a link the holder, unless another is.
func (g *Grant) bind(l *Link) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.holder.Load().isOpen() {
		return false
	}
	g.own = nil
	g.holder.Store(l)
	return true
}

// dispute ends the epoch. The client then goes without the lane for one assignment, so it
// drops its position, and any link that still asks for the lane is ruled out.
func (g *Grant) dispute() {
	if g.lane != nil && !g.disputed.Swap(true) {
		g.lane.Release()
	}
}

// barsLane reports whether a dropped grant, which may be nil, keeps its consumer from getting the lane back yet.
func (g *Grant) barsLane(l *tallylog.HeldLane) bool {
	return g != nil && g.disputed.Load() && (!g.missed || g.lane == l)
}

// Seek notes that its holder wants the events from an offset on. It is not ok if they
// cannot be served yet, as when the lane is not known to have got that far.
func (g *Grant) Seek(holder *Link, offset, laneEnd uint64) (ok bool, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.asked = offset
	if g.own == nil && holder.cameOutside(g.place, offset) && offset > g.served.end {
		// This is no seek: the client has kept its position from when it had no epoch.
		g.dispute()
		return false, nil
	}
	if offset > g.served.end {
		if offset > laneEnd {
			return false, nil
		}
		if g.consumer.carried.sendBack(g, offset) {
			return false, nil
		}
		if err := g.checkSkip(offset); err != nil {
			return false, fmt.Errorf("%w from %d to %d of lane %d: %w", ErrSkip, g.served.end, offset, g.place.lane, err)
		}
		g.served.add(offset, offset)
	}
	if offset <= g.lane.Committed() {
		g.rewound = time.Now()
	} else {
		g.wentOn = true
	}
	if g.own == nil {
		g.own = new(g.served.end)
	}
	return true, nil
}

// skipsTo reports whether a fetch from an offset would be a seek.
func (g *Grant) skipsTo(offset uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.lane != nil && offset > g.served.end
}

func (g *Grant) checkSkip(to uint64) error {
	if !g.consumer.MaySkip() {
		return fmt.Errorf("start from the committed offset, or run 'tallylog group update %s --allow-skips'", g.consumer.Group)
	}
	if g.served.forget(g.lane.Committed()); g.served.passed(to) > maxPassed {
		return fmt.Errorf("at most %d can be listed as rejected", maxPassed)
	}
	return nil
}

// Peek returns the events at hand. It is not ok if the lane's stream has passed the offset.
func (g *Grant) Peek(offset uint64) (events []tallylog.Record, ok bool) {
	events, err := g.lane.Peek(offset)
	return events, err == nil || g.lane.Lost()
}

// Serve notes that the holder is being sent the events [from, to).
func (g *Grant) Serve(from, to uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.served.add(from, to)
	g.consumer.carried.serve(g.place.lane, to)
}

func (c *Consumer) errLost() error { return fmt.Errorf("the lane is not this consumer's: %w", c.Lost) }

// admit checks an offset that the consumer would commit, and returns the gaps in what it was served.
func (g *Grant) admit(offset int64) ([]tallylog.Gap, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	holder := g.holder.Load()
	switch to := uint64(offset); {
	case to <= g.served.end && g.consumer.registry.unfenced.passedBy(g, to, g.rewound):
		return nil, errUnfenced
	case to <= g.served.end:
		if err := g.consumer.registry.barred.check(g, to); err != nil {
			return nil, err
		}
		if g.own != nil && to > *g.own {
			holder.proved.Store(g.consumer)
		}
		switch next := g.lane.Committed() + 1; {
		case to > next:
			g.consumer.singles.Store(0)
		case to == next && to < g.served.end:
			g.consumer.singles.Add(1)
		}
		g.served.forget(g.lane.Committed())
		return g.served.gaps, nil
	case g.bypassed.Load() && !holder.isOpen():
		// The link that was ruled out must have been the consumer's after all.
		g.consumer.trial.Add(1)
		g.dispute()
		return nil, g.consumer.errLost()
	case offset > 0 && g.consumer.carried.sendBack(g, to):
		return nil, g.consumer.errLost()
	}
	return nil, fmt.Errorf("offset %d would skip events: lane %d has been served up to %d: %w", offset, g.place.lane, g.served.end, kerr.PolicyViolation)
}

// repeatUnfenced has the client start again in every lane that it may have had with no epoch. One rebalance does for all.
func (c *Consumer) repeatUnfenced() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, g := range c.grants {
		if g.lane != nil {
			c.registry.barred.add(g.place, c.Group, c.registry.unfenced.repeat(g))
		}
	}
}

// Crawls reports whether the client has lately committed a backlog one event at a time, and starts to count anew.
func (c *Consumer) Crawls() bool {
	const many = 100
	return c.singles.Load() >= many && c.singles.Swap(0) >= many
}

// Commit starts to commit a lane's offset, and to reject the events below it that the
// client sought past. The function that it returns waits until the group has accepted
// that offset or a higher one.
func (c *Consumer) Commit(number int, offset int64) (wait func(context.Context) error, err error) {
	c.mu.Lock()
	g := c.grants[number]
	c.mu.Unlock()
	if g == nil || g.lane == nil || g.disputed.Load() {
		return nil, c.errLost()
	}
	gaps, err := g.admit(offset)
	if errors.Is(err, errUnfenced) {
		c.repeatUnfenced()
		return nil, fmt.Errorf("%w: %w", errors.Join(err, c.registry.barred.save()), c.Lost)
	}
	if err != nil {
		return nil, err
	}
	to := uint64(offset)
	over := func() bool {
		if g.lane.Committed() >= to || g.lane.Lost() {
			return true
		}
		// If the client was served from elsewhere, the worker's own stream has to catch up.
		_, _ = g.lane.Peek(to)
		g.lane.CommitPast(to, gaps, passedReason)
		return false
	}
	over()
	return func(ctx context.Context) error {
		if err := c.bell.await(ctx, over); err != nil || g.lane.Committed() >= to {
			return err
		}
		return c.errLost()
	}, nil
}
