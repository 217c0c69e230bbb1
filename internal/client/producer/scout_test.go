package producer_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/stall"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// stutter loads the senders while the processes run for only a part of each period.
func stutter(c *brokertest.Cluster, d, frozen, thawed time.Duration, processes []*simhost.Process, senders ...*sender) {
	for range d / (frozen + thawed) {
		for _, p := range processes {
			p.Freeze()
		}
		load(c, frozen, senders...)
		for _, p := range processes {
			p.Thaw()
		}
		load(c, thawed, senders...)
	}
}

func (s *sender) batchesAt(relay *simhost.Process) int {
	return relay.Usage.With(simhost.Party{Channel: channel.Produce.Name, Member: s.core.Credential.Member, Calls: true}).Frames
}

func TestAProducerLeavesAStutteringRelayAndReturnsOnlyWhenItIsWell(t *testing.T) {
	t.Parallel()
	for _, shape := range [][2]time.Duration{{75, 25}, {60, 190}, {90, 410}} {
		c := start(t)
		relay := c.Relay(1)
		c.Relay(2)
		s := open(t, c, 1, "")
		frozen, thawed := shape[0]*time.Millisecond, shape[1]*time.Millisecond
		stutter(c, 5*time.Second, frozen, thawed, []*simhost.Process{relay}, s)
		s.longest = 0
		if stutter(c, 10*time.Second, frozen, thawed, []*simhost.Process{relay}, s); s.longest > 40*time.Millisecond {
			t.Errorf("%v: it still went %v without an outcome", shape, s.longest)
		}
		before := s.batchesAt(relay)
		c.RunFor(25 * time.Second)
		if load(c, time.Second, s); s.batchesAt(relay) < before+50 {
			t.Errorf("%v: it did not return", shape)
		}
		s.expectAllOnceInOrder()
	}
}

func TestAProducerStaysIfOtherRelaysStutterToo(t *testing.T) {
	t.Parallel()
	c := start(t)
	relays := []*simhost.Process{c.Relay(1), c.Relay(2), c.Relay(3)}
	s := open(t, c, 1, "")
	stutter(c, 6*time.Second, 75*time.Millisecond, 25*time.Millisecond, relays, s)
	if s.expectAllOnceInOrder(); s.batchesAt(relays[1])+s.batchesAt(relays[2]) > 0 {
		t.Error("it sent through another relay")
	}
}

func TestAProducerLeavesARelayWhoseLinksToBrokersHaveSlowed(t *testing.T) {
	t.Parallel()
	c := start(t)
	relay := c.Relay(1)
	c.Relay(2)
	s := open(t, c, 1, "")
	load(c, 200*time.Millisecond, s)
	relay.Machine.Latency += 40 * time.Millisecond
	load(c, 3*time.Second, s)
	last := s.send(nil)
	c.Await("it has a quick result", 50*time.Millisecond, func() bool { return final(last) })
	s.expectAllOnceInOrder()
}

func TestAGuestLeavesAHostileRelayThoughNoOtherIsWell(t *testing.T) {
	t.Parallel()
	c := start(t)
	hostile := c.Relay(2)
	c.Nodes[1].Kill()
	s := open(t, c, 1, "", func(m *wire.ToProducer) { m.Slowness = uint32(stall.Slow) })
	load(c, 200*time.Millisecond, s)
	for range 80 {
		hostile.Machine.Latency += 2 * time.Millisecond
		load(c, 100*time.Millisecond, s)
	}
	last := s.send(nil)
	c.Await("it has a quick result", 100*time.Millisecond, func() bool { return final(last) })
}

// Each step of a dial waits for a processor, so on a starved machine it takes far longer than the brokers' answer.
func TestAStarvedProducerAllowsForItsOwnLateness(t *testing.T) {
	c := start(t)
	relay := c.Relay(1)
	s := open(t, c, 1, "")
	load(c, 100*time.Millisecond, s)
	c.Cut(relay.Machine, s.machine)
	starved := []*simhost.Process{s.process}
	if stutter(c, 1500*time.Millisecond, 290*time.Millisecond, 10*time.Millisecond, starved, s); s.dials != 1 {
		t.Errorf("it dialled %d relays in five turns", s.dials)
	}
	if stutter(c, 1500*time.Millisecond, 290*time.Millisecond, 10*time.Millisecond, starved, s); s.dials == 1 {
		t.Error("it never left")
	}
	s.expectAllOnceInOrder()
}

// startPair gives the first member two relays and eight producers, far from the brokers. Two more members have one producer each.
func startPair(t *testing.T) (c *brokertest.Cluster, relays []*simhost.Process, senders []*sender) {
	c = brokertest.Start(t, identitytest.New(4, 1).Cheap(), *seed)
	for _, node := range c.Nodes {
		node.Machine.Latency = 20 * time.Millisecond
	}
	relays = []*simhost.Process{c.Relay(0), c.Relay(0)}
	c.Relay(1)
	for _, member := range []wire.MemberID{0, 0, 0, 0, 0, 0, 0, 0, 1, 2} {
		senders = append(senders, open(t, c, member, ""))
	}
	return c, relays, senders
}

// pairRate is MiB a second from all those, at which each of the pair sends 32 to the brokers.
const pairRate = 20

func moves(senders ...*sender) (n int) {
	for _, s := range senders {
		n += s.used - 1
	}
	return n
}

func TestARelayThatCannotCarryItsLoadShedsProducersToItsSibling(t *testing.T) {
	t.Parallel()
	c, relays, senders := startPair(t)
	relays[0].Machine.Link = &simhost.Link{BytesPerSecond: 30 << 20}
	offer(c, pairRate, 6*time.Second, senders)
	var behind time.Duration
	for _, s := range senders {
		if behind = max(behind, time.Duration(len(s.waiting())*len(senders))*time.Second/(pairRate<<8)); s.relay.Member != s.core.Credential.Member {
			t.Error("a producer dialled another member's relay")
		}
	}
	if t.Logf("after %d moves, a producer is %v behind", moves(senders...), behind); behind > 500*time.Millisecond || moves(senders...) > 4 {
		t.Fail()
	}
}

func TestProducersStayWhileTheirRelaysAreEquallyHeld(t *testing.T) {
	t.Parallel()
	// The first is never enough, and the others are soon after the load begins.
	for _, link := range []int{26 << 20, 40 << 20, 1 << 30} {
		c, relays, senders := startPair(t)
		for _, relay := range relays {
			relay.Machine.Link = &simhost.Link{BytesPerSecond: link}
		}
		if offer(c, pairRate, 5*time.Second, senders); moves(senders...) > 0 {
			t.Errorf("with links of %d MiB a second, there were %d moves", link>>20, moves(senders...))
		}
	}
}

func TestAGuestReturnsToItsOwnRelayThoughThatIsStrained(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.Relay(2)
	c.Nodes[1].Kill()
	var home *simhost.Process
	s := open(t, c, 1, "", func(m *wire.ToProducer) {
		if home != nil && m.Result == nil {
			m.Slowness = uint32(stall.Slow - 1)
		}
	})
	load(c, 200*time.Millisecond, s)
	home = c.Relay(1)
	if load(c, 7*time.Second, s); s.batchesAt(home) == 0 {
		t.Error("it stayed away")
	}
}

// startTrio gives the first member three relays, with four producers at each.
func startTrio(t *testing.T) (c *brokertest.Cluster, relays []*simhost.Process, senders []*sender) {
	c = brokertest.Start(t, identitytest.New(4, 1).Cheap(), *seed)
	for _, node := range c.Nodes {
		node.Machine.Latency = 2 * time.Millisecond
	}
	relays = []*simhost.Process{c.Relay(0), c.Relay(0), c.Relay(0)}
	for i := range 12 {
		senders = append(senders, open(t, c, 0, ""))
		senders[i].lane = uint32(i)
	}
	load(c, time.Second, senders...)
	return c, relays, senders
}

func at(relay *simhost.Process, senders []*sender) int {
	return quorum.Count(senders, func(s *sender) bool { return s.relay.Address == relay.Machine.Address })
}

func TestARelayThatAddsToTheTailSoonLosesItsProducersToBothSiblings(t *testing.T) {
	t.Parallel()
	for _, shape := range [][2]time.Duration{{20, 80}, {20, 280}, {40, 60}, {40, 260}} {
		c, relays, senders := startTrio(t)
		frozen, thawed := shape[0]*time.Millisecond, shape[1]*time.Millisecond
		if stutter(c, 2100*time.Millisecond, frozen, thawed, relays[:1], senders...); at(relays[0], senders) > 1 {
			t.Errorf("%v: it kept %d of its four", shape, at(relays[0], senders))
		}
		if most := max(at(relays[1], senders), at(relays[2], senders)); most > 7 || moves(senders...) > 4 {
			t.Errorf("%v: after %d moves, one sibling has %d producers", shape, moves(senders...), most)
		}
		for _, s := range senders {
			s.expectAllOnceInOrder()
		}
	}
}

func TestProducersReturnToARelayOnlyOnceItIsQuickAgain(t *testing.T) {
	t.Parallel()
	c, relays, senders := startTrio(t)
	senders = senders[:6]
	if stutter(c, 20*time.Second, 40*time.Millisecond, 160*time.Millisecond, relays[:1], senders...); moves(senders...) != 2 {
		t.Errorf("its two producers made %d moves", moves(senders...))
	}
	if load(c, 8*time.Second, senders...); at(relays[0], senders) == 0 || moves(senders...) > 4 {
		t.Errorf("after %d moves, it has %d producers", moves(senders...), at(relays[0], senders))
	}
}

func TestStallsThatAllRelaysShareMoveNoProducer(t *testing.T) {
	t.Parallel()
	c, relays, senders := startTrio(t)
	stutter(c, 2*time.Second, 40*time.Millisecond, 160*time.Millisecond, []*simhost.Process{c.Nodes[1].Process, c.Nodes[2].Process}, senders...)
	for i := range 40 {
		stutter(c, 70*time.Millisecond, 30*time.Millisecond, 40*time.Millisecond, relays[i%3:][:1], senders...)
	}
	if moves(senders...) > 0 {
		t.Errorf("there were %d moves", moves(senders...))
	}
}

func TestASiblingIsGivenFarMoreThanItsShareOnlyByDegrees(t *testing.T) {
	t.Parallel()
	c, relays, senders := startCrowd(t)
	relays[0].Machine.Latency += 10 * time.Millisecond
	for range 25 {
		for _, s := range senders {
			s.send(nil)
		}
		c.RunFor(100 * time.Millisecond)
	}
	if n := at(relays[1], senders); n < 130 || n > 140 {
		t.Errorf("it has %d of the 200", n)
	}
}

// Full links are shared by connection, so a member that used fewer relays would get less.
func TestNoRelayTakesASiblingsProducersWhileItsOwnBundlesQueue(t *testing.T) {
	t.Parallel()
	c, relays, senders := startTrio(t)
	for range 15 {
		for _, node := range c.Nodes {
			node.Machine.Latency += 2 * time.Millisecond
		}
		load(c, 30*time.Millisecond, senders...)
	}
	relays[0].Machine.Latency += 40 * time.Millisecond
	if load(c, 3*time.Second, senders...); moves(senders...) > 0 {
		t.Errorf("there were %d moves", moves(senders...))
	}
}

func TestNoRelayCanSendAProducerToAnotherMemberOrMoveAGuest(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.Relay(1)
	c.Nodes[3].Kill()
	for _, tc := range []struct{ member, claimed uint32 }{{1, 2}, {3, 3}} {
		s := open(t, c, wire.MemberID(tc.member), "", func(m *wire.ToProducer) {
			m.MoveTo = &wire.StreamInfo{Id: 99, Member: tc.claimed, Address: "elsewhere:1"}
		})
		if load(c, 300*time.Millisecond, s); s.used == 0 || s.relay.Address == "elsewhere:1" {
			t.Errorf("a producer of member %d used %d relays, and last dialled %s", tc.member, s.used, s.relay.Address)
		}
	}
}

func TestProducersLeaveTheirOnlyRelayWithinASecondOfItsFirstStutter(t *testing.T) {
	t.Parallel()
	c := brokertest.Start(t, identitytest.New(4, 1).Cheap(), *seed)
	relay := c.Relay(0)
	c.Relay(1)
	var senders []*sender
	for range 6 {
		senders = append(senders, open(t, c, 0, ""))
	}
	load(c, time.Second, senders...)
	began := c.Elapsed()
	for moves(senders...) < len(senders) && c.Elapsed()-began < 3*time.Second {
		stutter(c, 100*time.Millisecond, 75*time.Millisecond, 25*time.Millisecond, []*simhost.Process{relay}, senders...)
	}
	if t.Logf("the last had left after %v", c.Elapsed()-began); c.Elapsed()-began > time.Second {
		t.Fail()
	}
}
