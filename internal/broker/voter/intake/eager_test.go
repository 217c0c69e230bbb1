package intake_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// farRogue returns a relay of a cluster whose machines are all 20 ms apart, and which requests keep busy. Broker 0 leads.
func farRogue(t *testing.T, edits ...func(*wire.Cluster)) *rogue {
	r := newRogue(t, brokertest.StartCounted(t, identitytest.New(7, 1, edits...), 1, func(c *brokertest.Cluster) {
		c.Latency.Min, c.Latency.Max = 9*time.Millisecond, 11*time.Millisecond
	}))
	var ping func(*wire.Result, error)
	ping = func(*wire.Result, error) {
		r.core.Submit(&wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}}, time.Second, ping)
	}
	ping(nil, nil)
	r.send(everyone)
	r.RunFor(1500 * time.Millisecond)
	return r
}

func (r *rogue) expectTerm(want uint64) {
	r.t.Helper()
	if term := r.Nodes[1].Broker.Status().GetTerm(); term != want {
		r.t.Errorf("the term is %d, not %d", term, want)
	}
}

func TestARelayThatReachesOnlyTheLeaderDoesNotUnseatIt(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*rogue){
		"and no more": func(*rogue) {},
		"and signs another for all": func(r *rogue) {
			r.send(everyone[1:4], r.bundle(0, r.batch(2)))
			r.send(everyone[4:], r.bundle(0, r.batch(3)))
		},
		"and has overspent its share": func(r *rogue) { r.overspend(everyone[1:]) },
	} {
		t.Run(name, func(t *testing.T) {
			r := farRogue(t)
			before(r)
			r.RunFor(100 * time.Millisecond)
			r.send(everyone[:1], r.bundle(0, r.batch(1)))
			r.Await("its result", time.Second, func() bool { return r.executed[0] == 1 })
			r.expectTerm(0)
		})
	}
}

// overspend keeps sending frames that no honest relay does.
func (r *rogue) overspend(at []wire.MemberID) {
	bad := r.bundle(0, r.batch(1))
	bad.Bytes = bad.Bytes[1:]
	loop.Every(r.core.Loop, 5*time.Millisecond, func() { r.send(at, bad) })
	r.RunFor(time.Second)
}

func TestAMemberThatHoldsBlocksUpSoonNeedsReportsAgain(t *testing.T) {
	t.Parallel()
	r := farRogue(t)
	holdUps := 0
	for number := range uint64(30) {
		before := r.executed[0]
		r.conns[0].Send(nil, r.bundle(number, r.batch(1)).Bytes)
		if r.RunFor(100 * time.Millisecond); r.executed[0] > before {
			holdUps++
		}
	}
	if r.expectTerm(0); holdUps == 0 || holdUps > 8 {
		t.Errorf("%d blocks waited for pulls from the leader", holdUps)
	}
}

func TestAnEagerBundleThatNoQuorumCanSyncIsNotOrdered(t *testing.T) {
	t.Parallel()
	r := farRogue(t)
	r.conns[0].Send(nil, r.bundle(0, r.batch(1)).Bytes)
	r.RunFor(35 * time.Millisecond) // it has been proposed, and no pull can have come
	r.Nodes[0].Kill()
	r.expectExecuted(1, 0)
	height := r.Nodes[1].Broker.Status().GetExecuted()
	if r.RunFor(time.Second); r.Nodes[1].Broker.Status().GetExecuted() == height {
		t.Error("execution waits for a bundle that no broker has")
	}
	r.expectTerm(1)
}

func TestStoresThatHangAtTooManyMembersCostOneLeaderAndNoRequests(t *testing.T) {
	t.Parallel()
	r := farRogue(t, identitytest.Stores(1))
	for _, n := range r.Nodes[4:] {
		n.Stores[0].Freeze()
	}
	r.send(everyone, r.bundle(0, r.batch(1)))
	r.RunFor(4 * time.Second)
	height := r.Nodes[1].Broker.Status().GetExecuted()
	if r.RunFor(time.Second); r.Nodes[1].Broker.Status().GetExecuted() < height+10 || r.executed[1] > 0 {
		t.Error("requests are held up, or the bundle was ordered")
	}
	r.expectTerm(1)
}
