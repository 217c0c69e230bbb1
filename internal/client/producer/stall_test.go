package producer_test

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

var crowd = flag.Int("crowd", 70, "producers that wait through the loss of a quorum")

// callCounter counts what producers send to brokers, and the batches that they send to relays.
type callCounter struct{ ordered, unordered, batches int }

type countingNetwork struct {
	transport.Network
	*callCounter
}

type countingConn struct {
	transport.Conn
	*callCounter
}

func (n countingNetwork) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, func(c transport.Conn) transport.Handler { return open(countingConn{c, n.callCounter}) }, failed)
}

func (c countingConn) Send(head []byte, body ...[]byte) {
	var call wire.FrontCall
	switch {
	case len(body) > 0:
		c.batches++
	case wire.Decode(head, &call) == nil && call.GetSubmit() != nil:
		c.ordered++
	default:
		c.unordered++
	}
	c.Conn.Send(head, body...)
}

// openCrowd opens producers that each send ten events a second, 30 ms from everything.
func openCrowd(t *testing.T, c *brokertest.Cluster, counter *callCounter) (senders []*sender) {
	for i := range *crowd {
		s := &sender{t: t, cluster: c}
		var process *simhost.Process
		s.core, process = c.Client(wire.MemberID(i%7), identity.Producer)
		process.Machine.Latency = 7500 * time.Microsecond
		s.core.Network = tappedNetwork{countingNetwork{s.core.Network, counter}, s, nil}
		producer.Open(producer.Config{Client: s.core}, 20*time.Second, func(p *producer.Producer, err error) {
			if err != nil {
				t.Fatal(err)
			}
			s.Producer = p
			senders = append(senders, s)
			loop.Every(s.core.Loop, 100*time.Millisecond, func() { s.send(nil) })
		})
	}
	c.Await("all producers open", 20*time.Second, func() bool { return len(senders) == *crowd })
	return senders
}

func TestProducersThatWaitForAQuorumCostBrokersOneCallEach(t *testing.T) {
	t.Parallel()
	c, counter := start(t), &callCounter{}
	for id, node := range c.Nodes {
		node.Machine.Latency = 7500 * time.Microsecond
		c.Relay(wire.MemberID(id)).Machine.Latency = node.Machine.Latency
	}
	senders := openCrowd(t, c, counter)
	c.RunFor(2 * time.Second)
	for _, node := range c.Nodes[4:] {
		node.Freeze()
	}
	*counter = callCounter{}
	c.RunFor(15 * time.Second)
	waiting := *counter
	for _, node := range c.Nodes[4:] {
		node.Thaw()
	}
	thawed := c.Elapsed()
	c.Await("no event of the last half second waits", 5*time.Second, func() bool {
		return !slices.ContainsFunc(senders, func(s *sender) bool { return !final(s.tickets[len(s.tickets)-6]) })
	})
	moves := -len(senders)
	for _, s := range senders {
		moves += s.dials
	}
	t.Logf("while waiting %+v, in all %+v; %d moves; normal after %v", waiting, *counter, moves, c.Elapsed()-thawed)
	if counter.ordered > 0 || waiting.unordered > len(c.Nodes)*len(senders) || moves > 0 {
		t.Errorf("%d producers sent %+v, and moved %d times", len(senders), *counter, moves)
	}
	// Each batch costs every broker a signature check just as it recovers.
	if waiting.batches > 20*len(senders) {
		t.Errorf("%d producers signed %d batches while they waited", len(senders), waiting.batches)
	}
}

// lieOfRelays has the last two brokers answer each query at once, with what lie returns, unless that is nil.
func lieOfRelays(c *brokertest.Cluster, lie func() *wire.RelayNews) {
	for id := wire.MemberID(5); id < 7; id++ {
		c.Nodes[id].Kill()
		p := c.Nodes[id].Machine.Start(identity.NewTrust(c.Keys.Cluster), c.Keys.Credential(id, identity.Broker))
		p.Network.Serve(p.Loop, channel.Request, func(conn transport.Conn) transport.Handler {
			return transport.Handler{Receive: transport.Decoding(func(call *wire.FrontCall, _ []byte) (func(), error) {
				if news := lie(); news != nil && call.GetRelays() != nil {
					news.Number = call.GetRelays().Number
					transport.Send(conn, &wire.FrontReply{Relays: news})
					transport.Send(conn, &wire.FrontReply{Relays: news})
				}
				return nil, nil
			})}
		})
	}
}

func falseNews() *wire.RelayNews {
	return &wire.RelayNews{Delay: math.MaxInt64, Streams: slices.Repeat([]*wire.StreamInfo{{Id: 99, Member: 1, Address: "nowhere:1"}}, 3)}
}

func TestTwoLiarsCannotMoveAProducerDuringAStall(t *testing.T) {
	c := start(t)
	lieOfRelays(c, falseNews)
	s := open(t, c, 1, "")
	c.Nodes[4].Freeze()
	load(c, 3*time.Second, s)
	c.Nodes[4].Thaw()
	if s.expectAllOnceInOrder(); s.dials != 1 {
		t.Errorf("%d relays were dialled", s.dials)
	}
}

func TestTwoLiarsCanNeitherInventARelayNorKeepAProducerAtAFrozenOne(t *testing.T) {
	t.Parallel()
	c := start(t)
	lieOfRelays(c, falseNews)
	relay := c.Relay(1)
	s := open(t, c, 1, "")
	relay.Freeze()
	load(c, 7*time.Second, s)
	// It tries the frozen one again once that is no longer avoided.
	if s.expectAllOnceInOrder(); s.dials > 4 || s.longest > 400*time.Millisecond {
		t.Errorf("%d relays dialled, and %v without an outcome", s.dials, s.longest)
	}
}

func TestSilentLiarsAndABrokenLinkCannotKeepAProducerAtAFrozenRelay(t *testing.T) {
	c := start(t)
	lieOfRelays(c, func() *wire.RelayNews { return nil })
	relay := c.Relay(1)
	s := open(t, c, 1, "")
	load(c, 100*time.Millisecond, s)
	c.Cut(s.machine, c.Nodes[4].Machine)
	relay.Freeze()
	ticket := s.send(nil)
	c.Await("the event is appended", 2500*time.Millisecond, func() bool { return final(ticket) })
}

func TestAProducerLearnsOfANewRelay(t *testing.T) {
	t.Parallel()
	c := start(t)
	s := open(t, c, 1, "")
	relay := c.Relay(1)
	load(c, 6*time.Second, s)
	if relay.Usage.With(simhost.Party{Channel: channel.Produce.Name, Member: 1, Calls: true}).Frames == 0 {
		t.Error("the new relay got no batch")
	}
}

func TestAnOutageLeavesAProducerNoMorePatientWithAFrozenRelay(t *testing.T) {
	c := start(t)
	relay := c.Relay(1)
	s := open(t, c, 1, "")
	for _, step := range []func(*simhost.Process){(*simhost.Process).Freeze, (*simhost.Process).Thaw} {
		load(c, 1500*time.Millisecond, s)
		for _, node := range c.Nodes[4:] {
			step(node.Process)
		}
	}
	s.expectAllOnceInOrder()
	load(c, 500*time.Millisecond, s)
	relay.Freeze()
	ticket := s.send(nil)
	c.Await("the event is appended", 500*time.Millisecond, func() bool { return final(ticket) })
}
