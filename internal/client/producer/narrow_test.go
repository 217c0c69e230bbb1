package producer_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/lane"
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
