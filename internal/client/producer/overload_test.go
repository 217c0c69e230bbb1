package producer_test

import (
	"flag"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// offer has the senders add 4 KiB events for a time, at so many MiB a second in all.
// It returns the MiB a second that were acknowledged meanwhile.
func offer(c *brokertest.Cluster, rate int, d time.Duration, senders []*sender) float64 {
	acknowledged := func() (n int) {
		for _, s := range senders {
			n += len(s.tickets) - len(s.waiting())
		}
		return n
	}
	before := acknowledged()
	for i := range int(d.Seconds() * float64(rate<<8)) {
		s := senders[i%len(senders)]
		ticket, room, err := s.Add(nil, s.event(4<<10))
		if err != nil || room != nil {
			s.t.Fatalf("the event was not taken: %v", err)
		}
		s.tickets = append(s.tickets, ticket)
		c.RunFor(time.Second / time.Duration(rate<<8))
	}
	return float64(acknowledged()-before) / 256 / d.Seconds()
}

// timeRequests keeps a request under way, and notes the longest that one took.
func timeRequests(c *brokertest.Cluster) (longest *time.Duration) {
	core, _ := c.Client(0, identity.Reader)
	longest = new(time.Duration)
	loop.Every(core.Loop, 200*time.Millisecond, func() {
		began := c.Elapsed()
		core.Submit(&wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}}, time.Minute, func(*wire.Result, error) {
			*longest = max(*longest, c.Elapsed()-began)
		})
	})
	return longest
}

var (
	offered = flag.Int("offered", 26, "MiB a second that overloaded brokers are offered")
	seed    = flag.Uint64("seed", 1, "of the overloaded cluster")
)

func TestTwiceWhatBrokersCanTakeCostsThemNoneOfTheirRate(t *testing.T) {
	t.Parallel()
	const capacity = 13 // MiB a second, the most that these cores take at any offered rate
	c := brokertest.StartCounted(t, identitytest.New(7, 1), *seed)
	var senders []*sender
	for member := range wire.MemberID(7) {
		c.Relay(member)
		c.Relay(member)
		for range 4 {
			senders = append(senders, open(t, c, member, ""))
		}
	}
	for _, node := range c.Nodes {
		node.Machine.Cores = &simhost.Cores{Count: 2, Costs: simhost.ServerCosts(60)}
	}
	offer(c, capacity/2, time.Second, senders)
	request := timeRequests(c)
	offer(c, *offered, 2*time.Second, senders)
	rate, moves := offer(c, *offered, 4*time.Second, senders), -len(senders)
	for _, s := range senders {
		moves += s.dials
	}
	t.Logf("%.1f MiB a second and %d moves, and a request took up to %v", rate, moves, *request)
	if rate < 0.9*capacity || moves > 0 || *request > time.Second {
		t.Fail()
	}
}

// A quick cluster grants a relay more than the relay will queue. Its producers' grants must bind even so,
// or their whole backlog waits in sockets, where it looks like a slow relay and is sent again after a move.
func TestABacklogStaysOutOfTheSocketsOfABusyRelay(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.Relay(1)
	senders := make([]*sender, 8)
	for i := range senders {
		senders[i] = open(t, c, 1, "")
	}
	for _, node := range c.Nodes {
		node.Machine.Link = &simhost.Link{BytesPerSecond: 30 << 20}
	}
	for range 20 {
		for _, s := range senders {
			s.fill(5)
		}
		c.RunFor(50 * time.Millisecond)
	}
	if sent := underWay(senders...); sent < 16 || sent > 100 {
		t.Errorf("%d batches were under way", sent)
	}
}

// Segments and grants both start small.
func TestALoadThatStepsUpFromNothingIsHardlyLateAtFirst(t *testing.T) {
	t.Parallel()
	c := brokertest.Start(t, identitytest.New(4, 1).Cheap(), 1)
	slowDisks(c, 10*time.Millisecond)
	var senders []*sender
	for member := range wire.MemberID(8) {
		c.Relay(member % 4)
		senders = append(senders, open(t, c, member%4, ""))
	}
	c.RunFor(time.Second)
	const rate = 160
	for range 40 {
		offer(c, rate, 10*time.Millisecond, senders)
		if late := time.Duration(len(senders[0].waiting())*len(senders)) * time.Second / (rate << 8); late > 200*time.Millisecond {
			t.Fatalf("an event has waited %v", late)
		}
	}
}
