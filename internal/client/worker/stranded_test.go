package worker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

const (
	seldom       = 500 * time.Millisecond // between events
	fourTimeouts = 12 * time.Second
	oneRequest   = 10 * time.Second // that it waits for a result
)

// deafNetwork loses all that comes on one channel, and keeps its connections open.
type deafNetwork struct {
	transport.Network
	to string
}

func (n *deafNetwork) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, func(conn transport.Conn) transport.Handler {
		h := open(conn)
		receive := h.Receive
		h.Receive = func(f transport.Frame) (func(), error) {
			if n.to == ch.Name || receive == nil {
				return nil, nil
			}
			return receive(f)
		}
		return h
	}, failed)
}

// muteNetwork loses requests while mute is set, and keeps their connections open.
type muteNetwork struct {
	transport.Network
	mute bool
}

type muteConn struct {
	transport.Conn
	network *muteNetwork
}

func (n *muteNetwork) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, func(conn transport.Conn) transport.Handler {
		if ch.Name == channel.Request.Name {
			conn = muteConn{conn, n}
		}
		return open(conn)
	}, failed)
}

func (c muteConn) Send(head []byte, body ...[]byte) {
	if !c.network.mute {
		c.Conn.Send(head, body...)
	}
}

// colleagues are two workers of one member, between which the rules against stalling move no lane.
func (c *cluster) colleagues() (victim, other *member, network *deafNetwork) {
	core, process := c.Client(0, identity.Worker)
	network = &deafNetwork{Network: core.Network}
	core.Network = network
	victim = c.workOn(core, process)
	return victim, c.colleagueOf(victim), network
}

func (c *cluster) muteColleagues() (victim, other *member, network *muteNetwork) {
	core, process := c.Client(0, identity.Worker)
	network = &muteNetwork{Network: core.Network}
	core.Network = network
	victim = c.workOn(core, process)
	return victim, c.colleagueOf(victim), network
}

func (c *cluster) colleagueOf(victim *member) *member {
	other := c.work(0)
	c.Await("the lanes are shared", 5*time.Second, func() bool { return len(victim.held) == lanes/2 && len(other.held) == lanes/2 })
	c.RunFor(time.Second)
	victim.losses, other.losses = nil, nil
	return other
}

func (c *cluster) cutFrom(m *member, nodes []*brokertest.Node, voters bool) {
	for _, n := range nodes {
		servers := n.Stores
		if voters {
			servers = append(slices.Clone(servers), n.Process)
		}
		for _, server := range servers {
			c.Cut(m.process.Machine, server.Machine)
			c.Cut(server.Machine, m.process.Machine)
		}
	}
}

func TestAStrandedWorkerLosesItsLanesAndGetsNoneUntilItCanWork(t *testing.T) {
	for name, test := range map[string]struct {
		brokers, dead, cut, stores int
		voters                     bool
	}{
		"cut from three of seven":          {brokers: 7, cut: 3, voters: true},
		"cut from one beside a dead one":   {brokers: 4, dead: 1, cut: 1, voters: true},
		"reaching one beside a dead one":   {brokers: 4, dead: 1, cut: 2, voters: true},
		"cut from the stores but one's":    {brokers: 4, cut: 3, stores: 1},
		"cut from two members with stores": {brokers: 4, cut: 2, stores: 1, voters: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, test.brokers, seldom, identitytest.Stores(test.stores))
			victim, other, _ := c.colleagues()
			for _, n := range c.Nodes[test.brokers-test.dead:] {
				n.Kill()
			}
			c.RunFor(2 * time.Second)
			c.cutFrom(victim, c.Nodes[:test.cut], test.voters)
			c.Await("its lanes move", fourTimeouts, func() bool { return len(other.held) == lanes })
			c.RunFor(5 * time.Second)
			c.wantUndisturbed(other)

			c.Heal()
			c.Await("it works again", 5*time.Second, func() bool { return len(victim.sessions) == 2 && len(victim.held) == lanes/2 })
			c.wantNoneSkipped()
		})
	}
}

func TestAWorkerThatIsHeardButCannotHearLosesItsLanes(t *testing.T) {
	c := start(t, 4, seldom)
	_, other, network := c.colleagues()
	network.to = channel.Presence.Name
	c.Await("its lanes move", fourTimeouts, func() bool { return len(other.held) == lanes })
	c.RunFor(5 * time.Second)
	c.wantUndisturbed(other)
	c.wantNoneSkipped()
}

func TestAWorkerWithoutConnectionsForItsCommitsLosesItsLanes(t *testing.T) {
	c := start(t, 4, seldom)
	victim, other, _ := c.colleagues()
	victim.Client.Close() // its heartbeats and deliveries have connections of their own
	c.Await("its lanes move", fourTimeouts, func() bool { return len(other.held) == lanes })
	c.wantNoneSkipped()
}

func TestAWorkerWhoseRequestsAloneVanishLosesItsLanes(t *testing.T) {
	c := start(t, 4, seldom, patient)
	victim, other, network := c.muteColleagues()
	network.mute = true
	c.Await("its lanes move", oneRequest+fourTimeouts, func() bool { return len(other.held) == lanes })
	c.RunFor(5 * time.Second)
	c.wantUndisturbed(other)

	network.mute = false
	c.Await("it works again", 20*time.Second, func() bool { return len(victim.held) == lanes/2 })
	c.wantNoneSkipped()
}

// It has nothing more to commit by then, so no routine result would show that its requests pass again.
func TestAWorkerWhoseRequestsPassAgainInTimeKeepsItsSession(t *testing.T) {
	c := start(t, 4, seldom)
	victim, _, network := c.muteColleagues()
	c.writing.Stop()
	c.RunFor(2 * time.Second)
	c.work(0)
	c.work(0)
	network.mute = true
	c.RunFor(oneRequest + 2*time.Second)
	network.mute = false
	if c.RunFor(2 * fourTimeouts); len(victim.sessions) != 1 || !slices.Contains(victim.losses, wire.Cause_CAUSE_DEADLINE) {
		t.Errorf("it had sessions %v, and lost lanes by %v", victim.sessions, victim.losses)
	}
}

func TestCommitsThatAnOutageLeftUnansweredCostNoLaneBesideAnIdleWorker(t *testing.T) {
	c := start(t, 4, seldom, patient)
	busy, idle, _ := c.colleagues()
	idle.handle = func(worker.Call) (time.Duration, error) { return time.Minute, nil }
	c.RunFor(2 * time.Second)
	// Workers still have their leases, and no block is decided.
	for _, n := range c.Nodes[:2] {
		for _, m := range c.Nodes[2:] {
			c.Cut(n.Machine, m.Machine)
			c.Cut(m.Machine, n.Machine)
		}
	}
	c.RunFor(oneRequest + fourTimeouts)
	c.Heal()
	c.RunFor(2 * fourTimeouts)
	c.wantUndisturbed(busy, idle)
}

func TestAWorkerWhoseConnectionsBringNoEventsComesBackEverMoreSeldom(t *testing.T) {
	c := start(t, 4, seldom)
	victim, other, network := c.colleagues()
	network.to = delivery.Channel.Name
	c.Await("its lanes move", fourTimeouts, func() bool { return len(other.held) == lanes })
	if c.RunFor(30 * time.Second); len(victim.sessions) > 3 {
		t.Errorf("it had sessions %v", victim.sessions)
	}
	network.to = ""
	c.Await("it works again", 20*time.Second, func() bool { return len(victim.held) == lanes/2 })
	c.wantNoneSkipped()
}

func TestLiarsStrandOnlyAWorkerThatIsCutFromAnHonestBroker(t *testing.T) {
	c := start(t, 7, seldom)
	c.corrupt("call-silent")
	victim, other, _ := c.colleagues()
	c.cutFrom(victim, c.Nodes[:1], true)
	c.Await("its lanes move", fourTimeouts, func() bool { return len(other.held) == lanes })
	c.wantUndisturbed(other)
	c.wantNoneSkipped()
}

func TestWorkersThatAreAllStrandedKeepTheirLanes(t *testing.T) {
	c := start(t, 4, seldom)
	victim, other, _ := c.colleagues()
	c.cutFrom(victim, c.Nodes[:2], true)
	c.cutFrom(other, c.Nodes[:2], true)
	c.RunFor(fourTimeouts + time.Second)
	c.Heal()
	c.RunFor(3 * time.Second)
	c.wantUndisturbed(victim, other)
	c.wantEachEventOnce()
}

func TestAnOutageOfStoresCostsNoLaneBesideAWorkerThatClaimsToReachThem(t *testing.T) {
	c := start(t, 4, seldom, identitytest.Stores(1))
	honest := c.settle(1)[0]
	c.writing.Stop()
	core, _ := c.Client(3, identity.Worker)
	id := c.submit(core, &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: identitytest.Group}}}).Worker
	for broker := range wire.MemberID(4) {
		core.Keep(channel.Presence, wire.Seat(broker), func(conn transport.Conn) transport.Handler {
			loop.Every(core.Loop, seldom, func() { transport.Send(conn, &wire.Heartbeat{Worker: id, Reach: wire.Heartbeat_ENOUGH}) })
			return transport.Handler{}
		})
	}
	c.RunFor(time.Second)
	honest.losses = nil
	for _, n := range c.Nodes {
		n.Stores[0].Kill()
	}
	c.RunFor(fourTimeouts + time.Second)
	for broker := range wire.MemberID(4) {
		c.RestartStore(wire.Seat(broker), 0)
	}
	c.RunFor(5 * time.Second)
	c.wantUndisturbed(honest)
}
