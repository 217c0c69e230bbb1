package broker_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// fewResults lets a producer hear of so many results.
type fewResults struct {
	transport.Network
	left *int
}

func (n fewResults) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, func(c transport.Conn) transport.Handler {
		h := open(c)
		if receive := h.Receive; receive != nil && ch.Name == channel.Produce.Name {
			h.Receive = transport.Decoding(func(m *wire.ToProducer, _ []byte) (func(), error) {
				if m.Result != nil {
					if *n.left == 0 {
						return nil, nil
					}
					*n.left--
				}
				return receive(transport.Frame{Head: wire.Encode(m)})
			})
		}
		return h
	}, failed)
}

// The producer has heard that one batch was turned back, and waits for the one behind it. A recovery
// gives up both, so the cluster waits for a sequence that the producer will never send again.
func TestAProducerEndsIfARecoveryGivesUpTheTurningBackOfItsBatch(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, keepAll())
	for i, readers := range [][]uint32{{0, 1}, {0, 1, 2, 3}} {
		next := control.Unchanged(l.Keys.Cluster)
		next.Version += uint64(i)
		next.Topics[0].Readers = readers
		l.Carry(next, 0, 1, 2)
		l.RunFor(time.Second)
	}
	core, _ := l.Client(0, identity.Producer)
	left := 1
	core.Network = fewResults{core.Network, &left}
	var p *producer.Producer
	var resolved int
	producer.Open(producer.Config{Client: core, Resolved: func(*producer.Batch) { resolved++ }}, time.Minute, func(opened *producer.Producer, _ error) { p = opened })
	l.Await("the producer opens", 5*time.Second, func() bool { return p != nil })
	l.RunFor(time.Second)
	l.Nodes[3].Kill()
	var tickets []producer.Ticket
	for range 2 {
		ticket, _, err := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1}, Value: []byte("pay 10")}})
		if tickets = append(tickets, ticket); err != nil {
			t.Fatal(err)
		}
		l.RunFor(time.Millisecond)
	}
	l.Await("the first is turned back", 10*time.Second, func() bool { return left == 0 })

	l.wipe(0, 1, 2)
	l.Restart(3)
	l.RunFor(time.Second) // it gives no account while it replays its log
	l.apply(l.plan(3))
	left = -1
	l.Await("both sends have an outcome", time.Minute, func() bool { return resolved == 2 })
	for _, ticket := range tickets {
		if _, _, err := ticket.Outcome(); !errors.Is(err, client.ErrRefused) || !errors.Is(err, client.ErrHistoryLost) {
			t.Errorf("got %v", err)
		}
	}
}
