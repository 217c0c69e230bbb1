package producer_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// openAlone opens a producer that is its client's only user, as the public package does.
func openAlone(t *testing.T, c *brokertest.Cluster, member wire.MemberID, edits ...func(*wire.ToProducer)) *sender {
	s := open(t, c, member, "", edits...)
	s.core.WatchThroughRelay(s.Informed, s.Stop)
	return s
}

func onVoters(s *sender) bool { return s.core.InReach() }

func raiseLimit(c *wire.Cluster) { c.Settings.MaxProducers++ }

func TestAProducerHangsUpOnMostVotersAndStillFollowsTheConfiguration(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.Relay(1)
	s := openAlone(t, c, 1)
	if load(c, 2*time.Second, s); onVoters(s) {
		t.Fatal("it kept its connections to the voters")
	}
	s.change(raiseLimit)
	c.Await("it has the change", 200*time.Millisecond, func() bool { return s.core.Trust.Cluster().Version() == 2 })
	c.Await("it hangs up again", 3*time.Second, func() bool { return !onVoters(s) })
	s.Abandon()
	c.Await("it follows the voters itself", 100*time.Millisecond, func() bool { return onVoters(s) })
	s.expectAllOnceInOrder()
}

func TestAClientKeepsTheVotersIfNoRelayOfItsOwnCanSpeakForThem(t *testing.T) {
	t.Parallel()
	c := startPrivate(t)
	c.Relay(0)
	private := openAlone(t, c, 0)
	if c.RunFor(3 * time.Second); !onVoters(private) {
		t.Error("a writer of a private topic hung up")
	}
	c = start(t)
	c.Relay(1)
	c.Nodes[2].Kill()
	worker := openAlone(t, c, 1)
	worker.core.WatchWelcome(func(error) {})
	guest, oldRelay := openAlone(t, c, 2), openAlone(t, c, 1, func(m *wire.ToProducer) { m.Version = 0 })
	if c.RunFor(3 * time.Second); !onVoters(worker) || !onVoters(guest) || !onVoters(oldRelay) {
		t.Errorf("on the voters: a worker %v, a guest %v, a producer at an old relay %v", onVoters(worker), onVoters(guest), onVoters(oldRelay))
	}
}

func TestAProducerThatHasHungUpOnTheVotersStillLeavesARelayThatWithholdsResults(t *testing.T) {
	t.Parallel()
	c := start(t)
	relay := c.Relay(1)
	var s *sender
	lying := false
	s = openAlone(t, c, 1, func(m *wire.ToProducer) {
		if lying && s.relay.Address == relay.Machine.Address && m.Result != nil {
			m.Result.Roots, m.Version = nil, 99
		}
	})
	c.Await("it hangs up", 3*time.Second, func() bool { return !onVoters(s) })
	lying = true
	sent := s.send(nil)
	c.Await("the event is appended", 500*time.Millisecond, func() bool { return final(sent) })
	s.expectAllOnceInOrder()
}

func TestAProducerDoesNotBlameItsRelayForResultsUnderKeysThatItHadYetToLearn(t *testing.T) {
	t.Parallel()
	c := start(t)
	relay := c.Relay(1)
	var s *sender
	s = openAlone(t, c, 1, func(m *wire.ToProducer) {
		if m.Turn = int64(time.Minute); m.Result != nil && s.core.Trust.Cluster().Version() == 1 {
			m.Result.Roots = nil
		}
	})
	c.Await("it hangs up", 3*time.Second, func() bool { return !onVoters(s) })
	s.change(raiseLimit)
	c.RunFor(200 * time.Millisecond)
	sent := s.send(nil)
	if c.Await("the event is appended", 500*time.Millisecond, func() bool { return final(sent) }); s.relay.Address != relay.Machine.Address {
		t.Errorf("it went to %s", s.relay.Address)
	}
}

func TestNeitherARelayNorTwoSilentBrokersCanHideAChange(t *testing.T) {
	t.Parallel()
	c := start(t)
	c.Relay(1)
	var senders []*sender
	for range 40 {
		senders = append(senders, openAlone(t, c, 1, func(m *wire.ToProducer) { m.Version = 1 }))
	}
	c.Await("all hang up", 3*time.Second, func() bool { return quorum.Count(senders, onVoters) == 0 })
	c.Nodes[5].Freeze()
	c.Nodes[6].Freeze()
	senders[0].change(raiseLimit)
	c.Await("all have the change", 200*time.Millisecond, func() bool {
		return quorum.Count(senders, func(s *sender) bool { return s.core.Trust.Cluster().Version() == 1 }) == 0
	})
}

// startCrowd gives a member two relays with a hundred producers each, which have hung up on the voters.
func startCrowd(t *testing.T) (c *brokertest.Cluster, relays []*simhost.Process, senders []*sender) {
	c = brokertest.Start(t, identitytest.New(4, 1).Cheap(), 1)
	relays = []*simhost.Process{c.Relay(0), c.Relay(0), c.Relay(1)}
	for range 200 {
		senders = append(senders, openAlone(t, c, 0))
	}
	c.RunFor(2 * time.Second)
	for _, s := range senders {
		s.send(nil)
		s.calls = 0
	}
	c.RunFor(100 * time.Millisecond)
	return c, relays, senders
}

func TestStallsSendOnlyAPartOfACrowdToTheVotersAndOnlyOnce(t *testing.T) {
	t.Parallel()
	c, _, senders := startCrowd(t)
	for range 2 {
		stutter(c, 250*time.Millisecond, 250*time.Millisecond, 0, []*simhost.Process{c.Nodes[2].Process, c.Nodes[3].Process}, senders...)
		c.RunFor(3 * time.Second)
	}
	again := quorum.Count(senders, func(s *sender) bool { return s.calls > 1 })
	if asked := quorum.Count(senders, onVoters); asked == 0 || asked > 120 || again > 0 || moves(senders...) > 0 {
		t.Errorf("%d producers dialled the voters, %d did so again, and %d moved", asked, again, moves(senders...))
	}
}

func TestACrowdLeavesAFrozenOrDeadRelayForItsSiblingWithoutTheVoters(t *testing.T) {
	t.Parallel()
	for _, stop := range []func(*simhost.Process){(*simhost.Process).Freeze, (*simhost.Process).Kill} {
		c, relays, senders := startCrowd(t)
		stop(relays[0])
		for _, s := range senders {
			s.send(nil)
		}
		c.RunFor(400 * time.Millisecond)
		waiting := quorum.Count(senders, func(s *sender) bool { return len(s.waiting()) > 0 })
		if asked := quorum.Count(senders, onVoters); asked > 60 || waiting > 0 {
			t.Errorf("%d producers dialled the voters, and %d are still waiting", asked, waiting)
		}
	}
}

// redials counts the dials of some relays, but for each producer's first.
func redials(senders []*sender, relays []*simhost.Process) (n int) {
	for _, s := range senders {
		for _, relay := range relays {
			n += quorum.Count(s.dialled[1:], func(address string) bool { return address == relay.Machine.Address })
		}
	}
	return n
}

func TestOnlyAFewOfACrowdSearchWhileAllRelaysAreSlow(t *testing.T) {
	t.Parallel()
	c, relays, senders := startCrowd(t)
	for range 25 {
		for _, s := range senders {
			s.send(nil)
		}
		stutter(c, 100*time.Millisecond, 75*time.Millisecond, 25*time.Millisecond, relays)
	}
	if n := redials(senders, relays); n == 0 || n > 2*33*2 { // the first at each relay try both others
		t.Errorf("they dialled the slow relays %d times", n)
	}
	// Only the first 33 at each relay search, once a second.
	dialled := func(times int) int { return quorum.Count(senders, func(s *sender) bool { return s.dials > times }) }
	if dialled(1) > 2*33 || dialled(4) > 0 {
		t.Errorf("%d producers searched, and %d over three times", dialled(1), dialled(4))
	}
}
