package kafka

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// errRecovering is trouble that clients retry.
var errRecovering = errors.New("the gateway has yet to learn what a recovery kept")

// given is how far consumers may have got in a topic's lanes, by the records and offsets that they were sent. If a
// recovery goes on from lower down, they would take new events for ones that they have had. Kafka's clients
// carry a position over any number of connections and joins, and look just like new ones. So the whole topic is
// then refused to consumers until the gateway is restarted. It is safe for concurrent use.
type given struct {
	mu   sync.Mutex
	ends map[uint32]uint64
	lost error
}

// give must succeed before a consumer is sent an offset of a lane, or the records below it.
func (c *catalog) give(t *topic, lane int, offset uint64) error {
	g := t.given
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.lost != nil:
		return g.lost
	case t.recovery != c.clients.Recovery():
		return errRecovering
	case offset > g.ends[uint32(lane)]:
		g.ends[uint32(lane)] = offset
	}
	return nil
}

// mayConsume is give for an answer that has no offset.
func (c *catalog) mayConsume(t *topic) error { return c.give(t, 0, 0) }

func (g *given) reached() (lanes []*wire.LaneRange) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, lane := range slices.Sorted(maps.Keys(g.ends)) {
		lanes = append(lanes, &wire.LaneRange{Lane: lane, To: g.ends[lane]})
	}
	return lanes
}

// settle finds out whether the recoveries since a topic was described kept all that was given of it.
// The topic that now has its name may be nil.
func (c *catalog) settle(ctx context.Context, t, now *topic) error {
	how, err := c.lostOf(ctx, t, now)
	if how == "" {
		return err
	}
	lost := fmt.Errorf("%w: consumers of topic %q %s. Stop them, compare what they handled last with the log, and then restart the gateway",
		tallylog.ErrHistoryLost, t.name, how)
	c.log.Error("refusing a topic to consumers", "error", lost)
	t.given.mu.Lock()
	defer t.given.mu.Unlock()
	t.given.ends, t.given.lost = nil, lost
	return nil
}

// lostOf says what was lost, or is empty.
func (c *catalog) lostOf(ctx context.Context, t, now *topic) (how string, err error) {
	conn, lanes := blocking.Of(c.client), t.given.reached()
	if len(lanes) == 0 {
		return "", nil
	}
	first, descends := conn.Core.KnownRecoveries().After(t.recovery)
	switch {
	case now == nil || now.number != t.number || first == nil:
		return "had read a topic of that name whose creation was given up", nil
	case !descends:
		return "had read it after a recovery that was itself given up", nil
	}
	kept := first.GetHeight() - 1
	found, err := conn.Ask(ctx, &wire.Query{Height: kept, Question: &wire.Query_Ends{Ends: &wire.OffsetsQuery{Topic: t.number, Lanes: lanes}}})
	if found == nil {
		return "", err
	}
	ends := found.GetAnswer().GetOffsets()
	if err != nil || len(ends) != len(lanes) {
		return fmt.Sprintf("may have read past block %d, and the brokers cannot say where its lanes ended there (%v)", kept, err), nil
	}
	for i, r := range lanes {
		if ends[i] < r.To {
			return fmt.Sprintf("had reached offset %d of lane %d, and the cluster went on from offset %d", r.To, r.Lane, ends[i]), nil
		}
	}
	return "", nil
}
