package worker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/liar"
)

func TestAKilledWorkersFetchedEventsComeAgainWithinASecond(t *testing.T) {
	c := start(t, 7, 20*time.Millisecond)
	members := c.settle(2)
	members[0].handle = func(worker.Call) (time.Duration, error) { return time.Hour, nil }
	c.RunFor(100 * time.Millisecond)
	members[0].process.Kill()
	c.RunFor(1200 * time.Millisecond)
	if longest := slices.Max(c.gap[:]); len(members[1].held) != lanes || longest > time.Second {
		t.Errorf("the survivor holds %d lanes, after a pause of %v", len(members[1].held), longest)
	}
	c.wantUndisturbed(members[1])
	c.wantNoneSkipped()
}

func TestAFrozenWorkerWakesToNoCallLearnsWhyAndJoinsAgain(t *testing.T) {
	c := start(t, 7, 50*time.Millisecond)
	members := c.settle(2)
	frozen := members[0]
	// It has events in hand for every lane when it freezes.
	frozen.handle = func(worker.Call) (time.Duration, error) { return 200 * time.Millisecond, nil }
	c.RunFor(500 * time.Millisecond)
	frozen.process.Freeze()
	c.Await("its lanes are taken", 4*time.Second, func() bool { return len(members[1].held) == lanes })
	frozen.calls = nil
	frozen.process.Thaw()
	c.RunFor(2 * time.Second)

	if len(frozen.sessions) != 2 || len(frozen.calls) == 0 {
		t.Fatalf("it had sessions %v, and %d calls after waking", frozen.sessions, len(frozen.calls))
	}
	if i := slices.IndexFunc(frozen.calls, func(call worker.Call) bool { return call.Worker == frozen.sessions[0] }); i >= 0 {
		t.Errorf("it started a call for lane %d, which it had lost", frozen.calls[i].Lane)
	}
	if want := slices.Repeat([]wire.Cause{wire.Cause_CAUSE_SILENCE}, lanes/2); !slices.Equal(frozen.losses, want) {
		t.Errorf("it lost its lanes by %v", frozen.losses)
	}
	c.wantNoneSkipped()
}

// The frozen ones have said that they are slow, so each would otherwise have a timeout with the lane.
func TestAKilledWorkersLanePassesThroughOneFrozenWorkerAtMost(t *testing.T) {
	for name, test := range map[string]struct{ frozenFor, within time.Duration }{
		"that froze just then": {0, 4 * time.Second},
		"that froze before":    {2500 * time.Millisecond, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 7, 100*time.Millisecond)
			members := c.settle(lanes)
			killed, frozen, survivor := members[0], members[1:lanes-1], members[lanes-1]
			for _, m := range frozen {
				m.process.Freeze()
			}
			c.RunFor(1250 * time.Millisecond)
			for _, m := range frozen {
				m.process.Thaw()
			}
			c.RunFor(3 * time.Second)
			for _, m := range frozen {
				m.process.Freeze()
			}
			c.RunFor(test.frozenFor)
			killed.process.Kill()
			for number := range killed.held {
				c.Await("the lane has a live owner", test.within, func() bool { return survivor.held[number] != nil })
			}
			c.Await("the frozen lose their own lanes", 12*time.Second, func() bool { return len(survivor.held) == lanes })
			c.wantNoneSkipped()
		})
	}
}

func TestBrokerFaultsCostNoWorkerALane(t *testing.T) {
	restart := func(c *cluster, ids ...wire.MemberID) {
		for _, id := range ids {
			c.Nodes[id].Machine.PowerLoss()
		}
		c.RunFor(8 * time.Second)
		for _, id := range ids {
			c.Restart(wire.Seat(id))
		}
	}
	for name, fault := range map[string]func(*cluster){
		"the leader dies": func(c *cluster) { restart(c, wire.MemberID(c.Nodes[0].Broker.Status().Leader)) },
		"the quorum goes": func(c *cluster) { restart(c, 1, 2) },
		"all lose power":  func(c *cluster) { restart(c, 0, 1, 2, 3) },
		"all links reset": func(c *cluster) {
			for _, node := range c.Nodes {
				node.Machine.Reset(1)
			}
		},
		"all freeze": func(c *cluster) {
			for _, node := range c.Nodes {
				node.Freeze()
				defer node.Thaw()
			}
			c.RunFor(8 * time.Second)
		},
		"all are cut off": func(c *cluster) {
			for _, node := range c.Nodes {
				c.Partition(node.Machine)
			}
			c.RunFor(8 * time.Second)
			c.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 4, 100*time.Millisecond)
			members := c.settle(2)
			fault(c)
			c.RunFor(6 * time.Second)
			c.wantEachEventOnce()
			c.wantUndisturbed(members...)
		})
	}
}

// A worker that has committed everything has nothing to say to its sources, so it must ask after them.
func TestAWorkerWhoseConnectionsAreNotProbedKeepsItsLanesThroughAPowerLoss(t *testing.T) {
	c := start(t, 7, 2*time.Second)
	members := c.settle(3)
	members[0].process.Machine.Unprobed = true
	c.Await("events come", 3*time.Second, func() bool { return len(members[0].calls) > 0 })
	c.RunFor(time.Second)
	for _, node := range c.Nodes {
		node.Machine.PowerLoss()
	}
	c.RunFor(2 * time.Second)
	for id := range c.Nodes {
		c.Restart(wire.Seat(id))
	}
	c.RunFor(15 * time.Second)
	c.wantUndisturbed(members...)
	c.wantEachEventOnce()
}

// corrupt restarts the last two of seven brokers as liars.
func (c *cluster) corrupt(lies ...string) *liar.Tally {
	tally, gang := &liar.Tally{}, []wire.MemberID{5, 6}
	for _, id := range gang {
		c.Nodes[id].Kill()
		c.Restart(wire.Seat(id), func(b *broker.Config) {
			b.Network, b.Disk = liar.Wrap(liar.Config{
				Loop: b.Loop, Network: b.Network, Disk: b.Disk, Trust: b.Trust, Credential: b.Credential, Notary: b.Notary,
				Lies: lies, Gang: gang, Active: func() bool { return true }, Tally: tally,
			})
		})
	}
	c.Await("the liars vote", 10*time.Second, c.AllVoting)
	return tally
}

func TestTwoLiarsCanNeitherExpireNorMisleadAWorker(t *testing.T) {
	for _, lie := range []string{"call-silent", "mislead-workers"} {
		t.Run(lie, func(t *testing.T) {
			c := start(t, 7, 100*time.Millisecond)
			tally := c.corrupt(lie)
			members := c.settle(2)
			c.RunFor(5 * time.Second)
			if longest := slices.Max(c.gap[:]); tally.Counts()[lie] == 0 || longest > 300*time.Millisecond {
				t.Errorf("the lie was told %d times, and a lane paused for %v", tally.Counts()[lie], longest)
			}
			c.wantUndisturbed(members...)

			// Nor can they keep a dead one's lanes from moving.
			members[0].process.Kill()
			c.Await("the lanes move", time.Second, func() bool { return len(members[1].held) == lanes })
			c.wantNoneSkipped()
		})
	}
}

func TestAWorkerThatFetchedNothingCannotCommitEvenWithTwoBrokersHelp(t *testing.T) {
	c := start(t, 7, 20*time.Millisecond)
	c.RunFor(time.Second)
	core, _ := c.Client(6, identity.Worker)
	id := c.submit(core, &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: identitytest.Group}}}).Worker
	voucher := &wire.Voucher{
		Group: identitytest.Group, Topic: 1, Worker: id, WorkerKey: core.Credential.Peer.Key[:], Ranges: []*wire.VouchedRange{{Epoch: 1, To: 10}},
	}
	commit := &wire.Commit{Worker: id, Lanes: []*wire.LaneCommit{{Epoch: 1, Offset: 10}}}
	for _, broker := range []wire.MemberID{5, 6, 5} {
		commit.Vouchers = append(commit.Vouchers, c.Keys.Notary(wire.Seat(broker)).Sign(group.DomainVoucher, voucher))
	}
	if verdict := c.submit(core, &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}}).Lanes[0]; verdict.Code != wire.LaneVerdict_UNVOUCHED {
		t.Errorf("the commit got %v", verdict)
	}
	honest := c.work(0)
	c.Await("an honest worker has every lane", 5*time.Second, func() bool { return len(honest.held) == lanes })
	c.wantEachEventOnce()
}
