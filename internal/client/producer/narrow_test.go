package producer_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestABatchPassesANarrowLinkOnce(t *testing.T) {
	c := start(t)
	s := open(t, c, 1, "")
	link := &simhost.Link{BytesPerSecond: 64 << 10}
	s.machine.Link = link
	ticket, _, _ := s.Add(nil, s.event(lane.MaxEventSize))
	if c.Await("it is appended", 20*time.Second, func() bool { return final(ticket) }); link.Sent > lane.MaxEventSize*5/4 {
		t.Errorf("%d bytes were sent, to %d relays", link.Sent, s.dials)
	}
}

func TestAGuestOnANarrowLinkTriesOnlyAFewRelaysAndOnlyOnce(t *testing.T) {
	c := start(t)
	c.Nodes[1].Kill()
	s := open(t, c, 1, "")
	link := &simhost.Link{BytesPerSecond: 256 << 10}
	s.machine.Link = link
	for _, most := range []int{lane.MaxEventSize * 7 / 4, lane.MaxEventSize * 9 / 8} {
		before := link.Sent
		ticket, _, _ := s.Add(nil, s.event(lane.MaxEventSize))
		if c.Await("it is appended", 8*time.Second, func() bool { return final(ticket) }); link.Sent-before > most {
			t.Errorf("%d bytes were sent, to %d relays", link.Sent-before, s.dials)
		}
	}
}

func TestAnotherMembersRelayCannotKeepAProducerByReadingSlowly(t *testing.T) {
	c := start(t)
	relay := c.Relay(5)
	c.Nodes[1].Kill()
	s := open(t, c, 1, "")
	if err := s.outcome(s.send(nil)); err != nil || s.relay.Member != 5 {
		t.Fatalf("the producer is with member %d: %v", s.relay.Member, err)
	}
	link := &simhost.Link{BytesPerSecond: 200 << 10}
	relay.Machine.Link = link
	ticket, _, _ := s.Add(nil, append(append(s.event(1<<20-100), s.event(1<<20-100)...), s.event(1<<20-100)...))
	c.Await("it is appended", 8*time.Second, func() bool { return final(ticket) })
	if link.Received < 50<<10 {
		t.Errorf("the relay was left after only %d bytes", link.Received)
	}
}

func TestAnotherMembersRelayThatReadsSlowlyDelaysASendByUnderASecond(t *testing.T) {
	c := start(t)
	relay := c.Relay(5)
	c.Nodes[1].Kill()
	s := open(t, c, 1, "")
	if err := s.outcome(s.send(nil)); err != nil || s.relay.Member != 5 {
		t.Fatalf("the producer is with member %d: %v", s.relay.Member, err)
	}
	relay.Machine.Link = &simhost.Link{BytesPerSecond: 200 << 10}
	ticket, _, _ := s.Add(nil, s.event(1<<20-100))
	c.Await("it is appended", time.Second, func() bool { return final(ticket) })
}

// Its link takes a second for the batch, which its own member's relay has shown it.
func TestARelayThatReadsSlowlyGainsLittleFromAGuestsNarrowLink(t *testing.T) {
	known.Bug(t)
	c := start(t)
	relay := c.Relay(5)
	s := open(t, c, 1, "")
	s.machine.Link = &simhost.Link{BytesPerSecond: 1 << 20}
	send := func() time.Duration {
		began := c.Elapsed()
		ticket, _, _ := s.Add(nil, s.event(1<<20-100))
		if err := s.outcome(ticket); err != nil {
			t.Fatal(err)
		}
		return c.Elapsed() - began
	}
	usual := send()
	c.Nodes[1].Kill()
	if send(); s.relay.Member != 5 {
		t.Fatalf("the producer is with member %d", s.relay.Member)
	}
	relay.Machine.Link = &simhost.Link{BytesPerSecond: 200 << 10}
	if took := send(); took > 2*usual+time.Second {
		t.Errorf("a send took %v, where %v is usual", took, usual)
	}
}
