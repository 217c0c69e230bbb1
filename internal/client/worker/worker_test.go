package worker_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestOrderlyHandoffsAreQuickAndRepeatNothing(t *testing.T) {
	c := start(t, 7, 10*time.Millisecond)
	members := c.settle(2)
	for i := range wire.MemberID(4) {
		members = append(members, c.work(i))
		c.RunFor(300 * time.Millisecond)
		members[i].Leave()
		c.RunFor(300 * time.Millisecond)
		if !members[i].stopped || members[i].err != nil || len(members[i].cancelled) > 0 {
			t.Errorf("worker %d: stopped %v with %v, cancelled %v", i, members[i].stopped, members[i].err, members[i].cancelled)
		}
	}
	if longest := slices.Max(c.gap[:]); longest > 100*time.Millisecond {
		t.Errorf("a lane paused for %v of simulated time", longest)
	}
	c.wantEachEventOnce()
}

func TestALeaverHandsOverEachLaneAsItsCallEnds(t *testing.T) {
	c := start(t, 4, 20*time.Millisecond)
	members := c.settle(2)
	leaver, stayer := members[0], members[1]
	leaver.handle = slowOnce(leaver.anyLane(), 2*time.Second)
	c.RunFor(100 * time.Millisecond)
	leaver.Leave()
	leaver.Leave()
	if c.RunFor(300 * time.Millisecond); len(stayer.held) != lanes-1 || leaver.stopped {
		t.Fatalf("the other worker holds %d lanes", len(stayer.held))
	}
	if c.RunFor(2 * time.Second); !leaver.stopped || leaver.err != nil {
		t.Errorf("the leaver stopped %v, with %v", leaver.stopped, leaver.err)
	}
	c.wantUndisturbed(stayer)
	c.wantEachEventOnce()
}

func TestLeavingWhileJoiningLeavesNoSessionBehind(t *testing.T) {
	c := start(t, 4, 50*time.Millisecond)
	m := c.work(0)
	m.Leave()
	c.Await("it stops", time.Second, func() bool { return m.stopped })
	if workers := c.describe().Workers; m.err != nil || len(workers) > 0 || len(m.calls) > 0 {
		t.Errorf("it stopped with %v after %d calls, and the group has %v", m.err, len(m.calls), workers)
	}
}

func TestARefusedWorkerStopsWithTheReason(t *testing.T) {
	c := start(t, 4, time.Second)
	for name, test := range map[string]struct {
		roles identity.Roles
		want  error
	}{identitytest.Group: {identity.Reader, client.ErrDenied}, "unheard-of": {identity.Worker, client.ErrNotFound}} {
		core, _ := c.Client(0, test.roles)
		var got error
		worker.Run(worker.Config{Client: core, Group: name, Observer: worker.Observer{Stopped: func(err error) { got = err }}}, 1, nil)
		if c.RunFor(time.Second); !errors.Is(got, test.want) || !errors.Is(got, client.ErrRefused) {
			t.Errorf("joining %s gave %v", name, got)
		}
	}
}

// Its certificate has expired by every clock, so waiting would not help.
func TestAWorkerThatTheBrokersTurnAwayStopsWithTheReason(t *testing.T) {
	c := start(t, 4, time.Second)
	lasting := c.Keys.Credential(0, identity.Worker)
	brief := lasting.Peer
	brief.NotAfter = c.Now().Add(3 * time.Second).UnixNano()
	certificate, err := c.Keys.Authority(0).Issue(brief)
	if err != nil {
		t.Fatal(err)
	}
	credential, err := identity.NewCredential(c.Keys.Cluster, 0, certificate, lasting.Signer)
	if err != nil {
		t.Fatal(err)
	}
	trust, held := identity.NewTrust(c.Keys.Cluster), 0
	p := c.Machine("expiring:7400").Start(trust, credential)
	core := client.New(client.Config{Loop: p.Loop, Network: p.Network, Trust: trust, Credential: credential})
	observer := worker.Observer{
		Granted: func(*worker.Lane) { held++ }, Lost: func(*worker.Lane, wire.Cause) { held-- }, Stopped: func(why error) { err = why },
	}
	worker.Run(worker.Config{Client: core, Group: identitytest.Group, Observer: observer}, 1, func(worker.Call, func(error)) func(wire.Cause) { return nil })
	if c.RunFor(3 * time.Second); held != lanes {
		t.Fatalf("it holds %d lanes, and stopped with %v", held, err)
	}
	p.Machine.Reset(1)
	c.Await("it stops", 15*time.Second, func() bool { return err != nil })
	if !errors.Is(err, client.ErrDenied) || !strings.Contains(err.Error(), "expired") || held > 0 {
		t.Errorf("it stopped with %v, holding %d lanes", err, held)
	}
}

func TestASlowCallKeepsItsSessionAndHoldsUpOnlyItsLane(t *testing.T) {
	c := start(t, 4, 200*time.Millisecond, patient)
	members := c.settle(2)
	slow := members[0].anyLane()
	members[0].handle = slowOnce(slow, 30*time.Second)
	c.RunFor(31 * time.Second)
	for number, gap := range c.gap {
		if (gap > time.Second) != (number == int(slow)) {
			t.Errorf("lane %d paused for %v, and lane %d is the slow one", number, gap, slow)
		}
	}
	c.wantUndisturbed(members...)
	c.wantEachEventOnce()
}

func TestACallPastTheHandoffDeadlineIsCancelledAndCommitsNothing(t *testing.T) {
	c := start(t, 4, 200*time.Millisecond, patient)
	m := c.settle(1)[0]
	m.handle = func(worker.Call) (time.Duration, error) { return 13 * time.Second, nil }
	c.RunFor(300 * time.Millisecond)
	m.handle = instant
	other := c.work(1)
	c.RunFor(11 * time.Second)
	if want := slices.Repeat([]wire.Cause{wire.Cause_CAUSE_DEADLINE}, lanes/2); !slices.Equal(m.cancelled, want) || !slices.Equal(m.losses, want) {
		t.Fatalf("calls were cancelled by %v, and lanes lost by %v", m.cancelled, m.losses)
	}
	// The lanes come back while the cancelled calls still run, and must wait for them.
	other.Leave()
	c.RunFor(2 * time.Second)
	c.wantNoneSkipped()
}

func TestAReleaseThatIsNeverOrderedIsNoOrderlyHandoff(t *testing.T) {
	for name, ask := range map[string]func(*cluster, *member){
		"balance": func(c *cluster, _ *member) { c.work(1) },
		"leave":   func(c *cluster, m *member) { m.Leave(); c.RunFor(time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 4, 200*time.Millisecond)
			core, process := c.Client(0, identity.Worker)
			network := &muteNetwork{Network: core.Network}
			core.Network = network
			m := c.workOn(core, process)
			c.Await("it has every lane", 5*time.Second, func() bool { return len(m.held) == lanes })
			c.RunFor(500 * time.Millisecond)
			m.handle = func(worker.Call) (time.Duration, error) { return 3 * time.Second, nil }
			c.RunFor(300 * time.Millisecond)
			ask(c, m)
			network.mute = true
			c.RunFor(12 * time.Second)
			if len(m.losses) == 0 || slices.ContainsFunc(m.losses, func(cause wire.Cause) bool { return cause != wire.Cause_CAUSE_DEADLINE }) {
				t.Errorf("lanes were lost by %v", m.losses)
			}
		})
	}
}

func TestAFailingEventHoldsItsLaneWithBackOffAndIsShown(t *testing.T) {
	c := start(t, 4, 100*time.Millisecond)
	m := c.settle(1)[0]
	var stuckAt []uint64
	m.handle = func(call worker.Call) (time.Duration, error) {
		if call.Lane != 2 {
			return 0, nil
		}
		stuckAt = append(stuckAt, call.Offset)
		return 0, errors.Join(errDatabase, errors.New(strings.Repeat("é\xff", 200)))
	}
	c.RunFor(4 * time.Second)
	for number, l := range c.describe().Lanes {
		if stuck := strings.HasPrefix(l.Trouble, errDatabase.Error()); stuck != (number == 2) || stuck != (l.Lag > int64(3*time.Second)) {
			t.Errorf("lane %d is shown as %v", number, l)
		}
	}
	if tries := len(stuckAt); tries < 4 || tries > 10 || stuckAt[tries-1] != c.describe().Lanes[2].Committed {
		t.Errorf("the handler failed at %v", stuckAt)
	}
	m.handle = instant
	if c.wantEachEventOnce(); c.describe().Lanes[2].Trouble != "" {
		t.Error("the trouble is still shown")
	}
}

func TestRejectionsPassOnlyTheirEvents(t *testing.T) {
	c := start(t, 4, time.Millisecond)
	c.RunFor(time.Second)
	// Lane 0 has more in a row than one commit can carry. Lane 1 is searched from the back.
	poison := func(lane uint32, offset uint64) bool {
		return lane == 0 && offset < 2*group.MaxRejections+10 || lane == 1 && offset%50 == 49 && offset < 500
	}
	m := c.work(0)
	m.handle = func(call worker.Call) (time.Duration, error) {
		for i := range slices.Backward(call.Events) {
			if offset := call.Offset + uint64(i); poison(call.Lane, offset) {
				return 0, &worker.Rejection{Offset: offset, Reason: "no such account"}
			}
		}
		return 0, nil
	}
	if _, repeated := c.drain(); repeated > 0 {
		t.Errorf("%d events were repeated", repeated)
	}
	for number, handled := range c.handled {
		for offset, times := range handled {
			if (times == 0) != poison(uint32(number), uint64(offset)) {
				t.Fatalf("offset %d of lane %d was handled %d times", offset, number, times)
			}
		}
	}
}

func TestRejectingAnEventOutsideTheCallPassesNothing(t *testing.T) {
	c := start(t, 4, 50*time.Millisecond)
	m := c.settle(1)[0]
	m.handle = func(call worker.Call) (time.Duration, error) {
		return 0, &worker.Rejection{Offset: call.Offset + uint64(len(call.Events))}
	}
	c.RunFor(time.Second)
	m.handle = instant
	c.wantEachEventOnce()
}

func TestALaneAtItsUntilIsCommittedAtOnce(t *testing.T) {
	c := start(t, 4, 10*time.Millisecond)
	c.RunFor(300 * time.Millisecond)
	m := c.work(0)
	m.Until = []uint64{1}
	for len(c.handled[0]) == 0 {
		c.RunFor(time.Millisecond)
	}
	c.RunFor(100 * time.Millisecond)
	if committed := c.describe().Lanes[0].Committed; committed != 1 {
		t.Errorf("committed to %d", committed)
	}
}

func TestUntilStopsEachLaneAtItsOffset(t *testing.T) {
	c := start(t, 4, 10*time.Millisecond)
	c.RunFor(300 * time.Millisecond)
	m := c.work(0)
	m.Until = []uint64{0, 1, 2, 3, 20, 50}
	c.RunFor(time.Second)
	for number, l := range c.describe().Lanes {
		if want := m.Until[number]; l.Committed != want || len(c.handled[number]) != int(want) {
			t.Errorf("lane %d is handled to %d and committed to %d, want %d", number, len(c.handled[number]), l.Committed, want)
		}
	}
}
