package consumer

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
)

// Grant is a lane that a client has been told is its own.
type Grant struct {
	// Stamp is the header that gives the lane's epoch.
	Stamp tallylog.Header

	consumer *Consumer
	place    place
	lane     *tallylog.HeldLane // nil if the grant is void
	served   atomic.Uint64      // every event from the epoch's start up to here has been
}

func newGrant(c *Consumer, number int, l *tallylog.HeldLane) *Grant {
	g := &Grant{consumer: c, place: place{c.Caller, c.Topic, number}, lane: l}
	if l != nil {
		g.Stamp = records.Stamp(c.Group, l.Epoch)
		g.served.Store(l.Committed())
	}
	return g
}

// Notify sends on wake, without blocking, when the grant may next have changed or have more events.
func (g *Grant) Notify(wake chan<- struct{}) { g.consumer.bell.notify(wake) }

// Live reports whether the client may be given the lane's events now.
func (g *Grant) Live() bool { return g.lane != nil && g.lane.Leased() }

// Reaches reports whether serving from an offset would skip nothing.
func (g *Grant) Reaches(offset uint64) bool { return offset <= g.served.Load() }

// Peek returns the events at hand in a live grant. It is not ok if the lane's stream has passed the offset.
func (g *Grant) Peek(offset uint64) (events []tallylog.Record, ok bool) {
	events, err := g.lane.Peek(offset)
	return events, err == nil || g.lane.Lost()
}

// Serve notes that the client is being sent the events from an offset that the grant reaches, up to end.
func (g *Grant) Serve(end uint64) {
	for old := g.served.Load(); end > old && !g.served.CompareAndSwap(old, end); {
		old = g.served.Load()
	}
}

// errLost makes a client join again without taking any other lane for lost.
var errLost = fmt.Errorf("the lane is not this consumer's: %w", kerr.RebalanceInProgress)

// Commit starts to commit a lane's offset. The function that it returns waits until
// the group has accepted that offset or a higher one.
func (c *Consumer) Commit(number int, offset int64) (wait func(context.Context) error, err error) {
	c.mu.Lock()
	g := c.grants[number]
	c.mu.Unlock()
	to := uint64(offset)
	switch {
	case g == nil || g.lane == nil:
		return nil, errLost
	case !g.Reaches(to):
		return nil, fmt.Errorf("offset %d would skip events: lane %d has been served up to %d: %w", offset, number, g.served.Load(), kerr.PolicyViolation)
	}
	over := func() bool {
		if g.lane.Committed() >= to || g.lane.Lost() {
			return true
		}
		// If the client was served from elsewhere, the worker's own stream has to catch up.
		_, _ = g.lane.Peek(to)
		g.lane.Commit(to)
		return false
	}
	over()
	return func(ctx context.Context) error {
		if err := c.bell.await(ctx, over); err != nil || g.lane.Committed() >= to {
			return err
		}
		return errLost
	}, nil
}
