package producer_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

func TestRetriesAcrossBrokenConnectionsAreStoredOnceInOrder(t *testing.T) {
	c := start(t)
	relay := c.Relay(1)
	a, b := open(t, c, 1, ""), open(t, c, 2, "")
	for i := range 20 {
		load(c, 50*time.Millisecond, a, b)
		relay.Machine.Reset(0.5)
		c.Nodes[i%7].Machine.Reset(0.3)
	}
	a.expectAllOnceInOrder()
	b.expectAllOnceInOrder()
}

func TestAProducerSoonLeavesADeadOrFrozenRelay(t *testing.T) {
	for name, fault := range map[string]func(*simhost.Process){"killed": (*simhost.Process).Kill, "frozen": (*simhost.Process).Freeze} {
		t.Run(name, func(t *testing.T) {
			c := start(t)
			relay := c.Relay(1)
			s := open(t, c, 1, "")
			load(c, 200*time.Millisecond, s)
			fault(relay)
			load(c, time.Second, s)
			s.expectAllOnceInOrder()
			if s.dials != 2 || s.longest > 250*time.Millisecond {
				t.Errorf("%d relays dialled, and %v without an outcome", s.dials, s.longest)
			}
		})
	}
}

func TestOnlyItsOwnMembersRelayCanTellAProducerToWait(t *testing.T) {
	for host, wantDials := range map[wire.MemberID]int{1: 1, 2: 3} {
		c := start(t)
		stalling := c.Relay(host)
		stalling.Kill()
		p := stalling.Machine.Start(identity.NewTrust(c.Keys.Cluster), c.Keys.Credential(host, identity.Relay))
		p.Network.Serve(p.Loop, channel.Produce, func(conn transport.Conn) transport.Handler {
			loop.Every(p.Loop, 50*time.Millisecond, func() { transport.Send(conn, &wire.ToProducer{}) })
			return transport.Handler{Receive: func(transport.Frame) (func(), error) { return nil, nil }}
		})
		if host != 1 {
			// Its member's embedded relay would come first, unless that has a standalone one to spare it.
			c.Relay(1).Kill()
		}
		s := open(t, c, 1, "")
		if load(c, time.Second, s); s.dials != wantDials || final(s.tickets[0]) != (host != 1) {
			t.Errorf("with member %d's relay stalling, it dialled %d, not %d", host, s.dials, wantDials)
		}
	}
}

func TestALeaderChangeMovesNoProducer(t *testing.T) {
	c := start(t)
	leader := c.Nodes[0].Broker.Status().GetLeader()
	s := open(t, c, wire.MemberID(leader+3)%7, "")
	load(c, 200*time.Millisecond, s)
	c.Nodes[leader].Freeze()
	load(c, time.Second, s)
	s.expectAllOnceInOrder()
	if s.dials != 1 || s.longest > 500*time.Millisecond {
		t.Errorf("%d relays dialled, and %v without an outcome", s.dials, s.longest)
	}
}

func TestNothingIsAcknowledgedWithoutAQuorumAndAllIsOnceItReturns(t *testing.T) {
	c := start(t)
	s := open(t, c, 0, "")
	for _, n := range c.Nodes[4:] {
		n.Machine.PowerLoss()
	}
	load(c, 4*time.Second, s)
	if final(s.tickets[0]) {
		t.Fatal("four brokers settled a batch")
	}
	c.Restart(4)
	c.Await("appends work", 2*time.Second, func() bool { return final(s.tickets[len(s.tickets)-1]) })
	s.expectAllOnceInOrder()
}

func TestAllBrokersLosingPowerLosesNothing(t *testing.T) {
	c := start(t)
	s := open(t, c, 0, "")
	for range 3 {
		load(c, 300*time.Millisecond, s)
		for _, n := range c.Nodes {
			n.Machine.PowerLoss()
		}
		for id := range wire.MemberID(7) {
			c.Restart(wire.Seat(id))
		}
		load(c, 2*time.Second, s)
	}
	s.expectAllOnceInOrder()
}

func TestAfterALongOutageNoDeadRelayKeepsAProducerWaiting(t *testing.T) {
	for dead := range wire.MemberID(7) {
		c := start(t)
		c.RunFor(time.Second) // until every relay has a stream
		var senders []*sender
		for range 7 { // each takes another turn among the relays
			senders = append(senders, open(t, c, 0, ""))
		}
		for _, n := range c.Nodes {
			n.Kill()
		}
		load(c, 10*time.Millisecond, senders...)
		c.RunFor(40 * time.Second)
		for id := range wire.MemberID(7) {
			if id != dead {
				c.Restart(wire.Seat(id))
			}
		}
		c.RunFor(2 * time.Second)
		for i, s := range senders {
			if !final(s.tickets[0]) {
				t.Errorf("with broker %d dead, producer %d still waits", dead, i)
			}
		}
	}
}

func TestAnEmbeddedRelayThatIsNotAtItsBrokersAddressIsNeverDialled(t *testing.T) {
	c := start(t)
	old, _ := c.Client(0, identity.Broker)
	stale := &wire.OpenStream{Address: "moved-away:7400", Key: old.Credential.Peer.Key[:], Embedded: true}
	old.Submit(&wire.Request{Op: &wire.Request_OpenStream{OpenStream: stale}}, time.Second, func(_ *wire.Result, err error) {
		if err != nil {
			t.Error(err)
		}
	})
	c.RunFor(time.Second)
	a, b := open(t, c, 0, ""), open(t, c, 0, "") // one of them would take its turn there
	if c.RunFor(2 * time.Second); a.dials != 1 || b.dials != 1 {
		t.Errorf("the producers dialled %d and %d relays", a.dials, b.dials)
	}
}

func TestNoPaceThatARelayAsksForStopsAProducer(t *testing.T) {
	for _, pace := range []int64{math.MinInt64, math.MaxInt64} {
		c := start(t)
		s := open(t, c, 0, "", func(m *wire.ToProducer) { m.Pace = pace })
		load(c, 200*time.Millisecond, s)
		s.expectAllOnceInOrder()
	}
}

func TestNoPaceThatAnotherMembersRelayAsksForStopsAGuest(t *testing.T) {
	c := start(t)
	c.Relay(2)
	c.Nodes[1].Kill()
	s := open(t, c, 1, "", func(m *wire.ToProducer) { m.Pace = math.MaxInt64 })
	load(c, time.Second, s)
	s.expectAllOnceInOrder()
}

func TestBrokersThatARelayCannotReachPullItsBundles(t *testing.T) {
	c := start(t)
	relay := c.Relay(1)
	s := open(t, c, 1, "")
	c.Cut(relay.Machine, c.Nodes[5].Machine)
	c.Cut(relay.Machine, c.Nodes[6].Machine)
	load(c, 500*time.Millisecond, s)
	s.expectAllOnceInOrder()
	height := c.Nodes[0].Broker.Status().GetExecuted()
	c.Await("the two execute too", 200*time.Millisecond, func() bool {
		return min(c.Nodes[5].Broker.Status().GetExecuted(), c.Nodes[6].Broker.Status().GetExecuted()) >= height
	})
}

func TestReopeningFencesTheOldSessionAndReturnsItsCursor(t *testing.T) {
	c := start(t)
	old := open(t, c, 0, "outbox")
	old.send([]byte("row 7"))
	if err := old.outcome(old.send(nil)); err != nil {
		t.Fatal(err)
	}
	if got := open(t, c, 0, "outbox").Cursor(); string(got) != "row 7" {
		t.Errorf("the cursor is %q", got)
	}
	if err := old.outcome(old.send([]byte("row 8"))); !errors.Is(err, client.ErrFenced) || !errors.Is(err, client.ErrRefused) {
		t.Errorf("the old session's send gave %v", err)
	}
	if _, _, err := old.Add(nil, old.event(1)); !errors.Is(err, client.ErrFenced) {
		t.Errorf("a later send gave %v", err)
	}
	if got := open(t, c, 0, "outbox").Cursor(); string(got) != "row 7" {
		t.Errorf("a refused batch moved the cursor to %q", got)
	}
}

func TestAProducerWithNoNameIsNotSaidToBeOpenedAgain(t *testing.T) {
	c := start(t)
	s, closed := open(t, c, 0, ""), false
	s.core.Submit(s.CloseRequest(), 5*time.Second, func(*wire.Result, error) { closed = true })
	c.Await("its session ends", 10*time.Second, func() bool { return closed })
	if err := s.outcome(s.send(nil)); !errors.Is(err, client.ErrFenced) || err.Error() != "refused: the producer was closed" {
		t.Errorf("the send gave %v", err)
	}
}

func TestAbandoningLeavesTheSentUnknownAndTheUnsentRefused(t *testing.T) {
	c := start(t)
	s := open(t, c, 0, "")
	for _, n := range c.Nodes {
		n.Freeze()
	}
	sent := s.send(nil)
	c.RunFor(time.Second)
	unsent := s.send(nil)
	s.Abandon()
	if err := s.outcome(sent); !errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrRefused) {
		t.Errorf("the sent event gave %v", err)
	}
	if err := s.outcome(unsent); !errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrUnknown) {
		t.Errorf("the unsent event gave %v", err)
	}
}

func TestTheLargestEventsFillTheBufferAndThenPass(t *testing.T) {
	c := start(t)
	s := open(t, c, 0, "")
	if _, _, err := s.Add(nil, s.event(lane.MaxEventSize+1)); !errors.Is(err, client.ErrLimit) || !errors.Is(err, client.ErrRefused) {
		t.Errorf("an event over the limit gave %v", err)
	}
	for {
		ticket, room, err := s.Add(nil, s.event(lane.MaxEventSize))
		if err != nil || len(s.tickets) > 16 {
			t.Fatalf("after %d events: %v", len(s.tickets), err)
		}
		if room != nil {
			s.expectAllOnceInOrder()
			<-room
			return
		}
		s.tickets = append(s.tickets, ticket)
	}
}

func TestAProducerLeavesASlowRelayForAnotherOfItsMembers(t *testing.T) {
	c := start(t)
	relays := []*simhost.Process{c.Relay(1), c.Relay(1)}
	a, b := open(t, c, 1, ""), open(t, c, 1, "")
	b.lane = 9
	// It slows down by degrees, so it is never silent for long.
	for range 15 {
		relays[0].Machine.Latency += 8 * time.Millisecond
		load(c, 100*time.Millisecond, a, b)
	}
	load(c, 10*time.Second, a, b)
	last := []producer.Ticket{a.send(nil), b.send(nil)}
	c.Await("both have quick results", 100*time.Millisecond, func() bool { return final(last[0]) && final(last[1]) })
	a.expectAllOnceInOrder()
	b.expectAllOnceInOrder()
	if a.dials+b.dials != 3 {
		t.Errorf("%d relays were dialled, want one each and one move", a.dials+b.dials)
	}
}
