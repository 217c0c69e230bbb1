package presence_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/presence"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

const (
	blockPeriod = 100 * time.Millisecond
	timeout     = 3 * time.Second
)

// broker is one Presence, fed by a real state machine.
type broker struct {
	t       testing.TB
	world   *simhost.World
	keys    *identitytest.Keys
	log     *statetest.Log
	accused []uint64
	unheard [][]uint64    // of each statement that lists any
	debts   []*wire.Debts // likewise
	clears  int           // statements that have nothing
	delayed bool

	presence *presence.Presence
}

func newBroker(t testing.TB, edits ...func(*wire.Cluster)) *broker {
	b := &broker{t: t, world: simhost.New(1), keys: identitytest.New(4, 1, edits...).Cheap()}
	b.log = statetest.New(b.keys)
	trust, credential := identity.NewTrust(b.keys.Cluster), b.keys.Credential(0, identity.Broker)
	trust.OldestRules = identity.FirstRules
	process := b.world.Machine(b.keys.Cluster.Member(0).Address).Start(trust, credential)
	b.presence = presence.New(presence.Config{
		Loop: process.Loop, Network: process.Network, Trust: trust, Credential: credential, Log: process.Log,
		Delayed: func() bool { return b.delayed },
		Submit: func(r *identity.Request) {
			statement := r.Body.GetGroup().GetSilence()
			if b.accused = append(b.accused, statement.Workers...); statement.Unheard != nil {
				b.unheard = append(b.unheard, statement.UnheardIDs())
			}
			if debts := new(wire.Debts); len(statement.Debts) > 0 && wire.Decode(statement.Debts, debts) == nil {
				b.debts = append(b.debts, debts)
			}
			if len(statement.Workers)+len(statement.Unheard)+len(statement.Debts) == 0 {
				b.clears++
			}
		},
	})
	b.log.Executed = func(_ *control.Decided, outcome *state.Outcome) {
		outcome.Steady = b.world.Now().UnixNano()
		b.presence.Executed(&state.Executed{Outcome: outcome})
	}
	return b
}

// decide lets time pass while blocks are decided.
func (b *broker) decide(d time.Duration) {
	for range d / blockPeriod {
		b.log.Execute(nil)
		b.world.RunFor(blockPeriod)
	}
}

func (b *broker) join(credential *identity.Credential) uint64 {
	join := &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: identitytest.Group}}}
	return b.log.Do(credential, &wire.Request{Op: &wire.Request_Group{Group: join}}).GetGroup().Worker
}

func (b *broker) wantAccused(when string, want ...uint64) {
	b.t.Helper()
	if got := slices.Compact(b.accused); !slices.Equal(got, want) {
		b.t.Fatalf("%s, the broker called %v silent, want %v", when, got, want)
	}
}

// caller sends heartbeats in a worker's name, and keeps what comes back.
type caller struct {
	*simhost.Process
	conn     transport.Conn
	slow     bool
	answers  int
	versions []uint64
}

func (b *broker) call(credential *identity.Credential, worker uint64) *caller {
	c := &caller{Process: b.world.Machine("worker").Start(identity.NewTrust(b.keys.Cluster), credential)}
	c.Network.Dial(c.Loop, channel.Presence, transport.Target{Address: b.keys.Cluster.Member(0).Address}, func(conn transport.Conn) transport.Handler {
		c.conn = conn
		beat := func() { transport.Send(conn, &wire.Heartbeat{Worker: worker, Slow: c.slow}) }
		beat()
		loop.Every(c.Loop, timeout/6, beat)
		return transport.Handler{Receive: transport.Decoding(func(update *wire.PresenceUpdate, _ []byte) (func(), error) {
			if update.Answer != nil {
				c.answers++
			}
			if update.Assignment != nil {
				c.versions = append(c.versions, update.Assignment.Version)
			}
			return nil, nil
		})}
	}, func(err error) { b.t.Fatal(err) })
	return c
}

// working returns a broker with one worker, whose id is 1.
func working(t testing.TB) (*broker, *caller, *identity.Credential) {
	b := newBroker(t)
	credential := b.keys.Credential(1, identity.Worker)
	c := b.call(credential, b.join(credential))
	b.decide(time.Second)
	return b, c, credential
}

func TestEachAssignmentIsPushedOnceWithoutBeingAskedFor(t *testing.T) {
	b, c, credential := working(t)
	b.join(credential)
	b.world.RunFor(10 * time.Millisecond)
	if !slices.Equal(c.versions, []uint64{1, 2}) || c.answers < 2 {
		t.Errorf("the worker got versions %v and %d answers", c.versions, c.answers)
	}
}

func TestAHeartbeatWaitsForItsJoinToBeExecuted(t *testing.T) {
	b := newBroker(t)
	credential := b.keys.Credential(1, identity.Worker)
	c := b.call(credential, 1)
	if b.decide(blockPeriod); len(c.versions) > 0 {
		t.Fatalf("a session that has yet to begin got versions %v", c.versions)
	}
	b.join(credential)
	if b.world.RunFor(10 * time.Millisecond); c.answers != 1 || len(c.versions) != 1 {
		t.Errorf("the worker got versions %v and %d answers", c.versions, c.answers)
	}
}

func TestSilenceCountsSoonerAfterAHangUp(t *testing.T) {
	b, c, _ := working(t)
	c.Kill()
	b.decide(300 * time.Millisecond)
	b.wantAccused("just after a kill")
	b.decide(300 * time.Millisecond)
	b.wantAccused("after a kill", 1)

	b, c, _ = working(t)
	c.Freeze()
	b.decide(timeout - time.Second)
	b.wantAccused("early in a freeze")
	b.decide(time.Second + 2*blockPeriod)
	b.wantAccused("after a freeze", 1)
}

func TestAWorkerHasLongerWhileEitherEndIsSlowUnlessItHangsUp(t *testing.T) {
	t.Run("worker", func(t *testing.T) { testSlowness(t, true, false) })
	t.Run("broker", func(t *testing.T) { testSlowness(t, false, true) })
	t.Run("both", func(t *testing.T) { testSlowness(t, true, true) })
}

func testSlowness(t *testing.T, slow, delayed bool) {
	b, c, credential := working(t)
	killed := b.call(credential, b.join(credential))
	c.slow, killed.slow, b.delayed = slow, slow, delayed
	b.decide(time.Second)
	c.Freeze()
	killed.Kill()
	b.decide(600 * time.Millisecond)
	b.wantAccused("after a kill", 2)
	b.decide(3 * timeout)
	b.wantAccused("three sessions into a freeze", 2)
	if b.decide(timeout); !slices.Contains(b.accused, 1) {
		t.Error("a frozen worker is never called silent")
	}
}

func TestASilentWorkerThatIsGivenALaneLosesItsExtraTime(t *testing.T) {
	b, killed, credential := working(t)
	frozen := b.call(credential, b.join(credential))
	frozen.slow, b.delayed = true, true
	b.decide(time.Second)
	frozen.Freeze()
	b.decide(timeout)
	killed.Kill()
	silence := &wire.GroupRequest{Op: &wire.GroupRequest_Silence{Silence: &wire.Silence{Time: b.log.Steady(), Workers: []uint64{1}}}}
	for id := range wire.MemberID(3) {
		b.log.Do(b.keys.Credential(id, identity.Broker), &wire.Request{Op: &wire.Request_Group{Group: silence}})
	}
	b.decide(timeout - blockPeriod)
	b.wantAccused("while it could still answer")
	b.decide(3 * blockPeriod)
	b.wantAccused("a session after it got the other's lanes", 2)
}

func TestTheUnheardAreListedTogetherAndOnlyUnderRulesThatKnowTheList(t *testing.T) {
	for rules, statements := range map[identity.Rules]int{identity.SecondRules: 0, identity.FourthRules: 3} {
		b := newBroker(t, func(c *wire.Cluster) { c.Rules = uint32(rules) })
		credential := b.keys.Credential(1, identity.Worker)
		b.call(credential, b.join(credential))
		b.decide(timeout)
		for range 3 {
			b.join(credential)
			b.decide(blockPeriod)
		}
		b.decide(timeout - 4*blockPeriod)
		if len(b.unheard) != statements || statements > 0 && !slices.Equal(b.unheard[statements-1], []uint64{2, 3, 4}) {
			t.Errorf("under version %d, the statements listed %v", rules, b.unheard)
		}
		b.wantAccused("within a timeout")
	}
}

func TestAWorkerThatDialsAgainIsNotCalledSilent(t *testing.T) {
	b, old, credential := working(t)
	old.Kill()
	b.decide(200 * time.Millisecond)
	halfOpen := b.call(credential, 1)
	b.decide(time.Second)
	halfOpen.Freeze()
	b.call(credential, 1)
	b.decide(blockPeriod)
	halfOpen.Kill()
	b.decide(2 * timeout)
	b.wantAccused("after two new connections")
}

func TestAnOutageCountsAgainstNoWorker(t *testing.T) {
	b, c, _ := working(t)
	c.Kill()
	b.world.RunFor(time.Minute)
	b.decide(timeout - blockPeriod)
	b.wantAccused("within a session of the outage's end")
	b.decide(3 * blockPeriod)
	b.wantAccused("a session later", 1)
}

func TestASlowWorkerKeepsItsExtraTimeOverAnOutageOnlyIfItStaysConnected(t *testing.T) {
	b, c, credential := working(t)
	killed := b.call(credential, b.join(credential))
	c.slow, killed.slow = true, true
	b.decide(time.Second)
	c.Freeze()
	killed.Kill()
	b.world.RunFor(time.Minute)
	b.decide(timeout - blockPeriod)
	b.wantAccused("within a session of the outage's end")
	b.decide(3 * blockPeriod)
	b.wantAccused("a session later", 2)
}

func TestOutagesThatKeepComingKeepNoDeadWorkersSession(t *testing.T) {
	b, c, _ := working(t)
	c.Freeze()
	for range 3 {
		b.wantAccused("before blocks have come for a whole session")
		b.world.RunFor(time.Minute)
		b.decide(timeout/2 - blockPeriod)
	}
	b.wantAccused("once they have", 1)

	b, c, _ = working(t)
	c.Kill()
	b.decide(600 * time.Millisecond)
	b.world.RunFor(2 * time.Second)
	b.accused = nil
	b.decide(blockPeriod)
	b.wantAccused("after an outage that followed its first statement", 1)
}

func TestEachOutageGivesAWorkerThatWasHeardAFreshStart(t *testing.T) {
	b, c, credential := working(t)
	for range 3 {
		c.Freeze()
		b.decide(time.Second)
		b.world.RunFor(time.Minute)
		b.decide(timeout - blockPeriod)
		c = b.call(credential, 1)
		b.decide(time.Second)
	}
	b.wantAccused("though it came back in time")
}

func TestNoLeaseIsRenewedWhileTheBrokersOwnStatementCounts(t *testing.T) {
	b, c, credential := working(t)
	c.Kill()
	b.decide(600 * time.Millisecond)
	b.wantAccused("after a kill", 1)
	back := b.call(credential, 1)
	if b.decide(group.SilenceLifetime - 300*time.Millisecond); back.answers > 0 {
		t.Fatal("an accused worker was answered")
	}
	if b.decide(time.Second); back.answers == 0 {
		t.Error("the worker is still not answered")
	}
}

func TestNobodyElseKeepsASessionAliveOrEndsIt(t *testing.T) {
	b, c, _ := working(t)
	b.call(b.keys.Credential(1, identity.Worker), 1)
	impostor := b.call(b.keys.Credential(2, identity.Worker), 1)
	b.decide(time.Second)
	impostor.Kill()
	b.decide(timeout)
	b.wantAccused("after an impostor hung up")
	c.Freeze()
	b.decide(timeout + time.Second)
	b.wantAccused("with only an impostor left", 1)
	if impostor.answers > 0 || len(impostor.versions) > 0 {
		t.Error("the impostor was answered")
	}
}

func FuzzHeartbeat(f *testing.F) {
	f.Add(wire.Encode(&wire.Heartbeat{Worker: 1, Stamp: -1}))
	f.Add(wire.Encode(&wire.Heartbeat{Worker: 1 << 63}))
	f.Add([]byte{0xff})
	f.Fuzz(func(t *testing.T, head []byte) {
		b, _, _ := working(t)
		stranger := b.call(b.keys.Credential(2, identity.Worker), 0)
		b.decide(blockPeriod)
		stranger.conn.Send(head)
		b.decide(time.Second)
		b.wantAccused("after a stranger's frame")
	})
}

// Workers do not call a candidate, so it has heard none of them when it gets a leaver's vote.
func TestANewVoterWaitsOutTheLeasesThatALeaverMayHaveGiven(t *testing.T) {
	b := newBroker(t)
	credential := b.keys.Credential(1, identity.Worker)
	live, cutOff := b.join(credential), b.join(credential)
	seatless, executed := identitytest.New(5, 1, identitytest.Seated(identitytest.Closed, 1, 2, 3, 4)).Cluster, b.log.Executed
	b.log.Executed = func(d *control.Decided, outcome *state.Outcome) {
		outcome.Cluster = seatless
		executed(d, outcome)
	}
	b.decide(5 * timeout)
	b.log.Executed, b.accused = executed, nil
	c := b.call(credential, live)
	if b.decide(blockPeriod); c.answers == 0 {
		t.Error("the first heartbeat went unanswered")
	}
	b.decide(4*timeout - time.Second)
	b.wantAccused("within the longest lease")
	b.decide(2 * time.Second)
	b.wantAccused("after it", cutOff)
}
