package kafka

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tallyway/tallylog"
)

// errRecovering is trouble that clients retry.
var errRecovering = errors.New("the gateway has yet to learn what a recovery kept")

// given is how far consumers may have got in a topic's lanes, by the records and offsets that they were sent. If a
// recovery goes on from lower down, they would take new events for ones that they have had. Kafka's clients
// carry a position over any number of connections and joins, and look just like new ones. So the whole topic is
// then refused to consumers until the gateway is restarted. It is safe for concurrent use.
type given struct {
	mu    sync.Mutex
	reach reach
	lost  error
}

// give must succeed before a consumer is sent an offset of a lane.
func (c *catalog) give(t *topic, lane int, offset uint64) error {
	if err := c.use(t); err != nil {
		return err
	}
	g := t.given
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.lost != nil:
		return g.lost
	case t.recovery != c.clients.Recovery():
		return errRecovering
	}
	g.reach.raise(uint32(lane), offset, c.soon)
	return nil
}

// mayConsume is give for an answer that has no offset.
func (c *catalog) mayConsume(t *topic) error { return c.give(t, 0, 0) }

// lostToConsumers reports whether the topic, which may be nil, is refused to them.
func (t *topic) lostToConsumers() bool {
	if t == nil {
		return false
	}
	t.given.mu.Lock()
	defer t.given.mu.Unlock()
	return t.given.lost != nil
}

func (g *given) reached() reach {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.reach.clone()
}

// settle finds out whether the recoveries since a topic was described kept all that was given of it.
// The topic that now has its name may be nil.
func (c *catalog) settle(ctx context.Context, t, now *topic) error {
	how, err := c.lostOf(ctx, t.given.reached(), t.number, t.recovery, now)
	if how == "" {
		return err
	}
	lost := fmt.Errorf("%w: consumers of topic %q %s. Stop them, compare what they handled last with the log, and then restart the gateway",
		tallylog.ErrHistoryLost, t.name, how)
	c.log.Error("refusing a topic to consumers", "error", lost)
	t.given.mu.Lock()
	defer t.given.mu.Unlock()
	t.given.reach, t.given.lost = reach{}, lost
	return nil
}

// excuseReader returns the error to answer a fetch with, given any that the gateway's own reader of a topic had.
// A reader fails once a recovery gives up any block that it has seen. If the catalog has been through that
// recovery, it has judged what clients had of the topic, and the next fetch gets its verdict.
func (c *catalog) excuseReader(ctx context.Context, t *topic, err error) error {
	if errors.Is(err, tallylog.ErrHistoryLost) {
		_, _ = c.info.since(ctx, time.Now()) // if that fails, the reader's word stands
		if c.recovery.Load() > t.recovery {
			return errRecovering
		}
	}
	return err
}
