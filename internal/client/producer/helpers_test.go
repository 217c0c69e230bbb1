package producer_test

import (
	"sort"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

func start(t *testing.T) *brokertest.Cluster {
	return brokertest.Start(t, identitytest.New(7, 1).Cheap(), 1)
}

// sender is the only producer of one lane, so its nth event must get offset n.
type sender struct {
	*producer.Producer
	t       testing.TB
	cluster *brokertest.Cluster
	core    *client.Client
	machine *simhost.Machine
	process *simhost.Process
	lane    uint32
	tickets []producer.Ticket
	calls   int              // dials of the first voter
	dials   int              // of relays
	relay   transport.Target // the last of them
	dialled []string         // all their addresses
	used    int              // connections that have brought a result
	served  transport.Target // the last of those
	// longest is the longest time between two outcomes, and last the time of the latest.
	longest, last time.Duration
}

// tappedNetwork counts dials of relays, and lets edits change what they send.
type tappedNetwork struct {
	transport.Network
	s     *sender
	edits []func(*wire.ToProducer)
}

func (n tappedNetwork) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	if ch.Name != channel.Produce.Name {
		if ch.Name == channel.Request.Name && to.Member == 0 {
			n.s.calls++
		}
		n.Network.Dial(l, ch, to, open, failed)
		return
	}
	n.s.dials, n.s.relay = n.s.dials+1, to
	n.s.dialled = append(n.s.dialled, to.Address)
	n.Network.Dial(l, ch, to, func(c transport.Conn) transport.Handler {
		h, used := open(c), false
		if receive := h.Receive; receive != nil {
			h.Receive = transport.Decoding(func(m *wire.ToProducer, _ []byte) (func(), error) {
				if m.Result != nil && !used {
					used = true
					n.s.used, n.s.served = n.s.used+1, to
				}
				for _, edit := range n.edits {
					edit(m)
				}
				return receive(transport.Frame{Head: wire.Encode(m)})
			})
		}
		return h
	}, failed)
}

func open(t testing.TB, c *brokertest.Cluster, member wire.MemberID, name string, edits ...func(*wire.ToProducer)) *sender {
	t.Helper()
	s := &sender{t: t, cluster: c, lane: uint32(member)}
	core, process := c.Client(member, identity.Producer)
	s.core, s.machine, s.process = core, process.Machine, process
	s.core.Network = tappedNetwork{s.core.Network, s, edits}
	resolved := func(*producer.Batch) { s.longest, s.last = max(s.longest, c.Elapsed()-s.last), c.Elapsed() }
	producer.Open(producer.Config{Client: s.core, Name: name, Resolved: resolved}, 5*time.Second, func(p *producer.Producer, err error) {
		if err != nil {
			t.Fatal(err)
		}
		s.Producer = p
	})
	c.Await("the producer opens", 10*time.Second, func() bool { return s.Producer != nil })
	s.last = c.Elapsed()
	return s
}

func (s *sender) event(size int) []lane.Fields {
	return []lane.Fields{{Lane: lane.ID{Topic: 1, Number: s.lane}, Value: make([]byte, size)}}
}

func (s *sender) send(cursor []byte) producer.Ticket {
	s.t.Helper()
	ticket, room, err := s.Add(cursor, s.event(10))
	if err != nil || room != nil {
		s.t.Fatalf("the event was not taken: %v", err)
	}
	s.tickets = append(s.tickets, ticket)
	return ticket
}

// load has every sender send an event each 5 ms, for a time.
func load(c *brokertest.Cluster, d time.Duration, senders ...*sender) {
	for range d / (5 * time.Millisecond) {
		for _, s := range senders {
			s.send(nil)
		}
		c.RunFor(5 * time.Millisecond)
	}
}

func final(t producer.Ticket) bool {
	select {
	case <-t.Done():
		return true
	default:
		return false
	}
}

func (s *sender) outcome(t producer.Ticket) error {
	s.t.Helper()
	s.cluster.Await("the outcome is final", 20*time.Second, func() bool { return final(t) })
	_, _, err := t.Outcome()
	return err
}

func (s *sender) expectAllOnceInOrder() {
	s.t.Helper()
	for i, ticket := range s.tickets {
		if err := s.outcome(ticket); err != nil {
			s.t.Fatalf("event %d: %v", i, err)
		}
		if _, offsets, _ := ticket.Outcome(); offsets[0] != uint64(i) {
			s.t.Fatalf("event %d has offset %d", i, offsets[0])
		}
	}
}

// waiting returns the tickets that have no outcome yet.
func (s *sender) waiting() []producer.Ticket {
	return s.tickets[sort.Search(len(s.tickets), func(i int) bool { return !final(s.tickets[i]) }):]
}
