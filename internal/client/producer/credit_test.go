package producer_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// fill adds so many batches' worth of events at once.
func (s *sender) fill(batches int) {
	for range batches {
		ticket, room, err := s.Add(nil, s.event(128<<10))
		if err != nil || room != nil {
			s.t.Fatalf("the event was not taken: %v", err)
		}
		s.tickets = append(s.tickets, ticket)
	}
}

func slowDisks(c *brokertest.Cluster, syncTime time.Duration) {
	for _, node := range c.Nodes {
		node.Machine.SyncTime = syncTime
	}
}

func TestABacklogWaitsAtItsProducersAndMovesNone(t *testing.T) {
	for _, after := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond, time.Second} {
		t.Run(after.String(), func(t *testing.T) { expectBacklogAtProducers(t, 40*time.Millisecond, after, after == time.Second) })
	}
	t.Run("slower disks", func(t *testing.T) { expectBacklogAtProducers(t, 80*time.Millisecond, time.Second, false) })
}

func expectBacklogAtProducers(t *testing.T, syncTime, after time.Duration, mayHaveDrained bool) {
	c := start(t)
	c.Relay(1)
	var senders []*sender
	for lane := range uint32(4) {
		senders = append(senders, open(t, c, 1, ""))
		senders[lane].lane = lane
	}
	load(c, 200*time.Millisecond, senders...)
	slowDisks(c, syncTime)
	for _, s := range senders {
		s.fill(40)
	}
	c.RunFor(after)
	sent, left := underWay(senders...), 0
	for _, s := range senders {
		left += quorum.Count(s.tickets, func(t producer.Ticket) bool { return s.outcome(t) != nil })
	}
	if sent < min(8, left) || sent > 64 || sent < 8 && !mayHaveDrained {
		t.Errorf("%d batches of %d were under way", sent, left)
	}
	for _, s := range senders {
		if s.dials != 1 {
			t.Errorf("a producer dialled %d relays", s.dials)
		}
	}
}

// underWay abandons the producers, and counts the batches that they had sealed.
func underWay(senders ...*sender) (sent int) {
	for _, s := range senders {
		s.Abandon()
		sent += quorum.Count(s.tickets, func(t producer.Ticket) bool { return errors.Is(s.outcome(t), client.ErrUnknown) })
	}
	return sent
}

func TestAGuestKeepsToItsGrant(t *testing.T) {
	c := start(t)
	c.Nodes[1].Kill()
	s := open(t, c, 1, "")
	load(c, time.Second, s)
	s.expectAllOnceInOrder()
	slowDisks(c, 40*time.Millisecond)
	s.fill(100)
	c.RunFor(time.Second)
	if sent := underWay(s); sent < 2 || sent > 20 {
		t.Errorf("%d batches were under way", sent)
	}
}

func TestAGuestLeavesARelayThatSlowsItByItsGrant(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.Relay(2)
	c.Nodes[1].Kill()
	var s *sender
	s = open(t, c, 1, "", func(m *wire.ToProducer) {
		if s != nil && s.relay.Member == 2 {
			m.Grant = 1
		}
	})
	slowDisks(c, 7*time.Millisecond) // so that one batch at a time cannot keep up with 50 a second
	if load(c, 200*time.Millisecond, s); s.relay.Member != 2 {
		t.Fatalf("it began at %v", s.relay)
	}
	for range 65 {
		s.fill(5)
		c.RunFor(100 * time.Millisecond)
	}
	if s.relay.Member == 2 {
		t.Error("it stayed")
	}
	last := s.send(nil)
	c.Await("it has a quick result", 200*time.Millisecond, func() bool { return final(last) })
}

// Full batches wait for no pace, so a long one must not excuse their wait for credit.
func TestAGuestLeavesARelayThatHidesASmallGrantBehindItsPace(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.Relay(2)
	c.Nodes[1].Kill()
	var s *sender
	s = open(t, c, 1, "", func(m *wire.ToProducer) {
		if s != nil && s.relay.Member == 2 {
			m.Grant, m.Pace = 1, int64(time.Second)
		}
	})
	slowDisks(c, 2*time.Millisecond)
	if load(c, 200*time.Millisecond, s); s.relay.Member != 2 {
		t.Fatalf("it began at %v", s.relay)
	}
	for range 18 {
		s.fill(20)
		c.RunFor(time.Second)
	}
	s.fill(20)
	c.Await("a burst has its results", 150*time.Millisecond, func() bool { return final(s.tickets[len(s.tickets)-1]) })
}

func TestAGuestSoonLeavesARelayThatAnswersEverMoreSlowly(t *testing.T) {
	t.Parallel()
	c := start(t)
	hostile := c.Relay(2)
	c.Nodes[1].Kill()
	s := open(t, c, 1, "")
	load(c, 200*time.Millisecond, s)
	for range 65 {
		hostile.Machine.Latency += 2 * time.Millisecond
		load(c, 100*time.Millisecond, s)
	}
	last := s.send(nil)
	c.Await("it has a quick result", 100*time.Millisecond, func() bool { return final(last) })
}

// On a starved machine, brokers' answers can overtake the results that a relay has sent.
func TestAProducerStaysAtItsOwnRelayIfResultsAreOftenBrieflyHeldUp(t *testing.T) {
	c := start(t)
	relay := c.Relay(1)
	s := open(t, c, 1, "")
	for _, pause := range []time.Duration{120, 300, 200, 300} {
		load(c, 100*time.Millisecond, s)
		c.Cut(relay.Machine, s.machine)
		load(c, pause*time.Millisecond, s)
		c.Heal()
	}
	if s.expectAllOnceInOrder(); s.dials != 1 {
		t.Errorf("%d relays were dialled", s.dials)
	}
}
