package broker_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/survey"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
	"github.com/tallyway/tallylog/internal/sdk/health"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// The limit is in simulated time, so it tests the timeouts and not the machine.
func TestRestartingEachBrokerInTurnStallsNoEventForLong(t *testing.T) {
	const limit = 250 * time.Millisecond
	l := startLoaded(t, 7, keepAll())
	core, _ := l.Client(1, identity.Reader)
	reader, delivered := fetch.NewReader(core, 1, []fetch.Span{{To: math.MaxUint64}}), 0
	var take func([]fetch.Batch, error)
	take = func(batches []fetch.Batch, err error) {
		if err != nil {
			t.Fatal(err)
		}
		for _, b := range batches {
			delivered += len(b.Events)
		}
		reader.Next(take)
	}
	reader.Next(take)

	var longest time.Duration
	flowUntil := func(done func() bool) {
		t.Helper()
		for first := l.acked; l.acked < first+3 || !done(); l.acked++ {
			sent := core.Loop.Now()
			if l.acked > first+2000 || !l.append(100, limit) {
				t.Fatalf("stuck at event %d", l.acked)
			}
			l.Await("the event is delivered", limit-core.Loop.Now().Sub(sent), func() bool { return delivered > l.acked })
			longest = max(longest, core.Loop.Now().Sub(sent))
		}
	}
	for id, node := range l.Nodes {
		flowUntil(l.AllVoting)
		if !node.Broker.Leads() {
			t.Fatalf("broker %d does not lead when its turn comes", id)
		}
		node.Broker.Resign()
		l.Await("it hands over", limit, func() bool { return !node.Broker.Leads() })
		node.Kill()
		flowUntil(l.AllVoting)
		l.Restart(wire.Seat(id))
	}
	flowUntil(l.AllVoting)
	t.Logf("the slowest of %d events took %v", l.acked, longest)
}

// The producer is member 0's, and a quorum of honest members is sound. There is no standalone relay.
func TestAMembersProducersAppendWhileItsVoterIsDown(t *testing.T) {
	for name, stores := range map[string][]int{"no stores": {0}, "one other member has none": {2, 2, 2, 0}, "all have stores": {2}} {
		t.Run(name, func(t *testing.T) {
			l := startLoadedWith(t, 4, func(c *wire.Cluster) {
				c.Settings = keepAll()
				identitytest.Stores(stores...)(c)
			})
			l.appendMany(3, 100)
			l.Nodes[0].Kill()
			if !l.append(100, 50*time.Second) {
				t.Error("nothing is acknowledged in 50 s")
			}
		})
	}
}

// One dead voter is one of the f faults, so its member's producers should go on through other members.
// Every member has a store, and none runs a standalone relay, which nothing stops them from doing.
func TestProducersOutliveTheirOwnVoterWhenAllMembersHaveStores(t *testing.T) {
	t.Parallel()
	for name, standalone := range map[string]bool{"control, with a standalone relay": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			l := startLoadedWith(t, 7, identitytest.Stores(1))
			if standalone {
				l.Relay(3)
			}
			l.appendMany(5, 100)
			l.Nodes[0].Kill()
			if !l.append(100, time.Minute) {
				t.Error("six members are sound, and a send was not acknowledged in a minute")
			}
		})
	}
}

// export runs until it has the proof of a change, and no longer.
func (l *loaded) export() (exported *identity.Cluster) {
	c, _ := l.Client(1, identity.Reader)
	var ask func()
	ask = func() {
		c.Export(identity.NewChain(l.Keys.Cluster), 5*time.Second, func(changes *identity.Chain, err error) {
			if err == nil && len(changes.Changes()) > 0 {
				exported = changes.Cluster()
			} else {
				ask()
			}
		})
	}
	ask()
	l.Await("a change is exported", 10*time.Second, func() bool { return exported != nil })
	return exported
}

// With broker 0 dead, the block that replaces a key could not be decided again without the old key.
func TestAKeyThatWasExportedOutlastsAPowerLossBesideADeadBroker(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, keepAll())
	l.Nodes[0].Kill()
	l.RunFor(5 * time.Second)
	key, next := l.Keys.Key("replacement"), control.Unchanged(l.Keys.Cluster)
	next.Members[2].BrokerKey = key.Public().(ed25519.PublicKey)
	l.Carry(next, 1, 2, 3)
	first := l.export()

	for _, n := range l.Nodes[1:] {
		n.Machine.PowerLoss()
	}
	l.Restart(1)
	l.Restart(3)
	// These two are no quorum, so they execute nothing new.
	if again := l.export(); again.Version() != first.Version() {
		t.Errorf("exported version %d, and then %d", first.Version(), again.Version())
	}
	l.Nodes[2].Key = key
	l.Restart(2, func(c *broker.Config) { c.Trust.Set(first) })
	l.Await("three brokers vote", time.Minute, l.AllVoting)
	height := l.status(1).Height
	l.Await("they decide", time.Minute, func() bool { return l.status(1).Height > height+2 })
}

// Broker 0 is dead, and the others decide the block that moves broker 2. They act on it at once, and lose
// power before it is synced. Broker 2 comes back where the configuration in force says that it listens.
func TestAMoveThatWasDecidedAndNotSyncedIsFinishedBesideADeadBroker(t *testing.T) {
	t.Parallel()
	const moved = "broker-2:7404"
	l := startLoaded(t, 4, keepAll())
	l.appendMany(3, 1)
	l.Nodes[0].Kill()
	l.RunFor(2 * time.Second)
	trusts := map[wire.Seat]*identity.Trust{}
	restart := func() {
		for id := wire.Seat(1); id < 4; id++ {
			l.Restart(id, func(c *broker.Config) { trusts[id] = c.Trust })
		}
	}
	for _, n := range l.Nodes[1:] {
		n.Kill()
	}
	restart()
	l.Await("three brokers vote", 10*time.Second, l.AllVoting)

	next := control.Unchanged(l.Keys.Cluster)
	next.Members[2].Address = moved
	l.Carry(next, 1, 2, 3)
	l.Await("the move is in force", 5*time.Second, func() bool { return trusts[2].Cluster().Member(2).GetAddress() == moved })

	for _, n := range l.Nodes[1:] {
		n.Machine.PowerLoss()
	}
	l.Nodes[2].Machine.Address = moved
	restart()
	if !l.RunUntil(5*time.Minute, l.AllVoting) {
		t.Errorf("after five minutes, brokers 1, 2 and 3 are %v, %v and %v", l.status(1).State, l.status(2).State, l.status(3).State)
	}
}

func TestAStoreThatMissedItsVotersMoveFindsIt(t *testing.T) {
	t.Parallel()
	const moved = "broker-2:7404"
	l := startStored(t)
	l.Nodes[2].Stores[0].Kill()
	next := control.Unchanged(l.Keys.Cluster)
	next.Members[2].Address = moved
	l.Carry(next, 1, 2, 3)
	exported := l.export()
	l.Nodes[2].Kill()
	l.Nodes[2].Machine.Address = moved
	l.Restart(2, func(c *broker.Config) { c.Trust.Set(exported) })
	l.RestartStore(2, 0)
	l.Await("both stores serve", 20*time.Second, func() bool {
		stores := l.status(2).Stores
		return stores[0].State == wire.StoreCondition_SERVING && stores[1].State == wire.StoreCondition_SERVING
	})
}

// One broker is dead, and a liar complains but casts no other vote, so term after term fails for want of the
// restarted broker. It must not wait for a multiple of a timeout that each of those terms makes longer.
func TestFailingTermsDoNotKeepARestartedBrokerFromVoting(t *testing.T) {
	t.Parallel()
	for restarted := range wire.Seat(5) {
		for _, down := range []time.Duration{0, time.Second, 2 * time.Second, 3 * time.Second} {
			t.Run(fmt.Sprint("broker ", restarted, " after ", down), func(t *testing.T) {
				t.Parallel()
				l := slowNeededBroker(t, "two answer pings and do not vote", 0, 0)
				l.Nodes[restarted].Machine.Latency = 50 * time.Millisecond
				l.Nodes[6].Kill()
				l.Nodes[restarted].Kill()
				l.RunFor(down)
				l.Restart(restarted)
				if !l.append(1, 30*time.Second) {
					t.Error("no acknowledgement in 30 s")
				}
			})
		}
	}
}

func (l *loaded) wipe(ids ...wire.Seat) {
	for _, id := range ids {
		l.Nodes[id].Machine.Disk.Wipe()
	}
	for _, id := range ids {
		l.Restart(id)
	}
	l.RunFor(2 * time.Second)
}

// plan gathers a plan, and has the admins of the first so many members sign its file one after another.
func (l *loaded) plan(signers int, without ...wire.Seat) *recovery.Plan {
	l.t.Helper()
	admin, _ := l.Client(0, identity.Admin)
	if err := admin.Trust.Follow(l.filed...); err != nil {
		l.t.Fatal(err)
	}
	var plan *recovery.Plan
	survey.Gather(admin, l.signed, time.Second, func(p *recovery.Plan, _ []error, err error) {
		if plan = p; err != nil {
			l.t.Fatal(err)
		}
	}, without...)
	l.Await("there is a plan", 5*time.Second, func() bool { return plan != nil })
	for member := range wire.Seat(signers) {
		var err error
		if plan, err = recovery.ParseFile(identity.NewChain(l.Keys.Cluster), plan.File()); err == nil {
			err = plan.Sign(l.Keys.Credential(wire.MemberID(member), identity.Admin), l.Now())
		}
		if err != nil {
			l.t.Fatal(err)
		}
		l.signed = []*wire.SignedRecovery{plan.Signed(l.Now())}
	}
	return plan
}

func (l *loaded) apply(plan *recovery.Plan) (refusals []error) {
	l.t.Helper()
	admin, _ := l.Client(1, identity.Admin)
	survey.Deliver(admin, plan, time.Second, func(all []error) { refusals = all })
	l.Await("the brokers answer", 5*time.Second, func() bool { return refusals != nil })
	return refusals
}

func (l *loaded) expectRecovered(ids ...wire.Seat) {
	l.t.Helper()
	l.Await("every broker votes", 20*time.Second, l.AllVoting)
	l.Reopen()
	if l.acked++; !l.append(2000, 20*time.Second) {
		l.t.Fatal("nothing is acknowledged after the recovery")
	}
	l.appendMany(20, 2000)
	for _, id := range ids {
		if names, err := l.Nodes[id].Disk.List(); err != nil || slices.Contains(names, "must-rejoin") {
			l.t.Errorf("broker %d is still marked (error %v)", id, err)
		}
	}
	l.expectWhole(int(ids[0]))
}

func TestThreeLostDisksAreRecoveredFromUnderEitherRules(t *testing.T) {
	t.Parallel()
	for _, rules := range []uint32{0, 2} {
		l := startLoadedWith(t, 7, func(c *wire.Cluster) { c.Settings, c.Rules = keepAll(), rules })
		l.appendMany(30, 2000)
		l.wipe(0, 3, 6)
		if s := l.status(3); !s.MustRejoin || s.State == wire.BrokerStatus_VOTING {
			t.Fatalf("a wiped broker is %v", s)
		}
		plan := l.plan(5)
		if got := plan.Marked(); !slices.Equal(got, []wire.Seat{0, 3, 6}) || plan.LiarsToLose() != 2 || len(plan.Complete()) < 4 {
			t.Errorf("marked %v, complete %v, and a loss takes %d liars", got, plan.Complete(), plan.LiarsToLose())
		}
		l.apply(plan)
		l.expectRecovered(0, 3, 6)
	}
}

// startOnBackups restarts the first brokers, each on a marked copy of its own.
func (l *loaded) startOnBackups(backups []simhost.Snapshot) {
	for id, backup := range backups {
		disk := l.Nodes[id].Machine.Disk
		disk.Restore(backup)
		folder, err := datadir.Open(disk.Mount(), l.Keys.Cluster.ID, wire.MemberID(id))
		if err != nil || folder.Votes.SetMustRejoin(true) != nil {
			l.t.Fatal("cannot mark the folder: ", err)
		}
		l.Restart(wire.Seat(id))
	}
	l.RunFor(2 * time.Second)
}

// Two recoveries are from the same backups, so the second gives up the first. Neither hears broker 3.
func TestABrokerPassesOverAnEraThatWasGivenUp(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ empty, firstFile, early bool }{
		"on an old folder":                       {},
		"on an empty folder":                     {empty: true},
		"with that era's cluster file":           {firstFile: true},
		"started while the later plan is signed": {early: true},
		"started then, on an empty folder":       {early: true, empty: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startLoaded(t, 4, keepAll())
			l.appendMany(3, 100)
			l.RunFor(150 * time.Millisecond) // the last decision is synced, so an era carries no block that must be fetched
			if l.Nodes[3].Kill(); c.empty {
				l.Nodes[3].Machine.Disk.Wipe()
			}
			var backups []simhost.Snapshot
			for _, n := range l.Nodes[:3] {
				backups = append(backups, n.Machine.Disk.Snapshot())
			}
			for _, early := range []bool{false, c.early} {
				l.startOnBackups(backups)
				plan := l.plan(3)
				if early {
					l.Restart(3)
					l.RunFor(time.Second)
				}
				l.apply(plan)
				l.Await("they vote", 20*time.Second, l.AllVoting)
				l.filed = l.plan(0).Chain.Links()
			}
			if len(l.filed) != 2 {
				t.Fatalf("the chain has %d links, and should have both eras", len(l.filed))
			}

			l.Nodes[3].Kill()
			l.Restart(3, func(config *broker.Config) {
				if c.firstFile && config.Trust.Follow(l.filed[0]) != nil {
					t.Fatal("the first era's certificate does not hold")
				}
			})
			l.Await("it votes in the last era", 20*time.Second, func() bool { return l.AllVoting() && l.status(3).Era == l.status(0).Era })
		})
	}
}

func TestMarkedBackupsAreRecoveredFromWithAMemberOutOfReach(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 7, keepAll())
	l.appendMany(10, 2000)
	var backups []simhost.Snapshot
	for _, n := range l.Nodes[:3] {
		backups = append(backups, n.Machine.Disk.Snapshot())
	}
	l.appendMany(30, 2000)
	l.Nodes[6].Kill()
	l.startOnBackups(backups)
	plan := l.plan(5)
	if !slices.Equal(plan.Unheard(), []wire.Seat{6}) || plan.LiarsToLose() != 1 {
		t.Errorf("unheard %v, and a loss takes %d liars", plan.Unheard(), plan.LiarsToLose())
	}
	l.apply(plan)
	l.RunFor(time.Second)
	l.Restart(6)
	l.expectRecovered(1, 0, 2)
}

func TestEmptyDisksTakeAProvenCheckpointFromItsOnlyHolder(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, keepAll())
	l.appendMany(30, 2000)
	for l.status(3).Checkpoint < 2200 { // until the first blocks are gone
		l.appendMany(20, 1)
	}
	l.RunFor(time.Second)
	l.wipe(0, 1, 2)
	if height := l.status(0).Height; height > 0 {
		t.Fatalf("a wiped broker reached height %d by blocks alone", height)
	}
	plan := l.plan(3)
	if plan.LiarsToLose() != 0 {
		t.Errorf("three of four disks are lost, and the plan says that a loss takes %d liars", plan.LiarsToLose())
	}
	l.apply(plan)
	l.expectRecovered(1, 0, 2)
}

func expectRefusal(t *testing.T, refusal error, want string) {
	t.Helper()
	if refusal == nil || !strings.Contains(refusal.Error(), want) {
		t.Errorf("got the refusal %v, want one with %q", refusal, want)
	}
}

func TestAPlanNeedsAQuorumOfAdminsAndServesOnlyOnce(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, keepAll())
	l.appendMany(5, 2000)
	l.wipe(0, 1)
	expectRefusal(t, l.apply(l.plan(2))[0], "signatures of 2 members")

	plan := l.plan(3)
	l.wipe(0, 1)
	expectRefusal(t, l.apply(plan)[0], "not for this run")
	if l.RunFor(2 * time.Second); !l.status(0).MustRejoin || l.status(2).Height > plan.Statement.GetHeight() {
		t.Fatalf("a plan for other runs moved the cluster: %v", l.status(0))
	}

	second := l.plan(3)
	l.apply(second)
	l.expectRecovered(0, 1)
	l.wipe(0, 1)
	expectRefusal(t, l.apply(second)[1], "not for this run")
	l.apply(l.plan(3))
	l.expectRecovered(0, 1)
}

func TestAPlanIsRefusedByAClusterThatHasMovedOn(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, keepAll())
	l.Nodes[3].Kill()
	l.wipe(0)
	plan := l.plan(3)
	l.Restart(3)
	l.Await("every broker votes", 10*time.Second, l.AllVoting)
	l.RunFor(3 * time.Second)
	for _, refusal := range l.apply(plan)[:3] {
		expectRefusal(t, refusal, "has executed a request since")
	}
	l.appendMany(5, 10)
}

// The survivor's newest checkpoint is named in no block, and old bundles cannot be pulled.
func TestEmptyDisksTakeAnOlderCheckpointIfNothingProvesTheNewest(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, keepAll())
	l.appendMany(150, 2000)
	l.RunFor(time.Second)
	older := l.status(3).Checkpoint
	l.append(30_000, 0)
	l.acked++
	l.Await("the next checkpoint", 5*time.Second, func() bool { return l.status(3).Checkpoint > older })
	l.wipe(0, 1, 2)
	l.Nodes[3].Kill()
	l.Restart(3)
	l.RunFor(2 * time.Second)
	plan := l.plan(0)
	// As if a liar had offered the same one with a smaller size.
	misstated := proto.CloneOf(plan.Statement.GetCheckpoints()[0])
	misstated.Size--
	plan.Statement.Checkpoints = slices.Insert(plan.Statement.Checkpoints, 0, misstated)
	for member := range wire.Seat(3) {
		if err := plan.Sign(l.Keys.Credential(wire.MemberID(member), identity.Admin), l.Now()); err != nil {
			t.Fatal(err)
		}
	}
	l.apply(plan)
	l.expectRecovered(1, 0, 2)
}

type unstoppable struct{ loop.Loop }

func (unstoppable) Stop() {}

// loseAllButOne leaves broker 3 alone with a history whose first blocks are gone. Like a liar, it goes on where it should stop.
func loseAllButOne(t *testing.T, stopped *error) *loaded {
	l := startLoaded(t, 4, keepAll())
	l.Nodes[3].Kill()
	l.Restart(3, func(c *broker.Config) { c.Loop, c.Fatal = unstoppable{c.Loop}, func(err error) { *stopped = err } })
	for l.status(3).Checkpoint < 2200 {
		l.appendMany(20, 1)
	}
	l.RunFor(time.Second)
	l.wipe(0, 1, 2)
	return l
}

// Broker 3 stands for a liar that alone holds the old history. The admins sign one plan with it and one
// without. The one without takes effect, and any admin can then hand out the other.
func TestAnotherSignedPlanCannotBringBackAHistoryThatWasGivenUp(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ later, atOnce bool }{
		"an earlier one":                      {},
		"an earlier one before any new block": {atOnce: true},
		"a later one":                         {later: true},
		"a later one before any vote":         {later: true, atOnce: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var stopped error
			l := loseAllButOne(t, &stopped)
			with := l.plan(3)
			l.RunFor(2 * time.Second)
			without := l.plan(3, 3)
			if l.RunFor(2 * time.Second); c.later {
				with = l.plan(3)
			}
			l.Nodes[3].Machine.Latency = 100 * time.Millisecond
			for _, node := range l.Nodes[:3] {
				node.Machine.SyncTime = 50 * time.Millisecond
			}
			admin, _ := l.Client(0, identity.Admin)
			survey.Deliver(admin, without, time.Second, func([]error) {})
			if l.RunFor(20 * time.Millisecond); !c.atOnce {
				l.Await("the new history has blocks", 20*time.Second, func() bool { return l.status(0).Executed > 2 })
			}
			refusals := l.apply(with)
			l.RunFor(5 * time.Second)
			overtakes := c.later && c.atOnce // nobody had voted for an opening, so nothing was given up yet
			for id, refusal := range refusals[:3] {
				if s := l.status(id); (refusal == nil) != overtakes || s.Executed == 0 || (s.Executed > 2000) != overtakes {
					t.Errorf("broker %d gave the refusal %v, and has executed block %d", id, refusal, s.Executed)
				}
			}
			if errors.Is(stopped, order.ErrGivenUp) == overtakes {
				t.Errorf("the holder of the old history stopped with %v", stopped)
			}
		})
	}
}

// Voters execute from manifests, so having executed a block does not show that any store has kept its events.
func TestAPlanCountsNoBrokerAsCompleteWhoseStoresLostTheLatestEvents(t *testing.T) {
	t.Parallel()
	l := startLoadedWith(t, 4, identitytest.Stores(1))
	l.appendMany(3, 100)
	l.RunFor(100 * time.Millisecond)
	for id := range l.Nodes {
		l.swapStoreDisk(id, 0, simhost.Snapshot{})
	}
	l.RunFor(3 * time.Second)
	l.wipe(0, 1)
	if plan := l.plan(0); len(plan.Holders()) == 0 || len(plan.Complete()) > 0 {
		t.Errorf("every copy is lost, yet of %v that executed the last block, %v have all events", plan.Holders(), plan.Complete())
	}
}

// As above, but the later plan comes when brokers 1 and 2 have voted for the first new block, and only broker 0 has seen it decided.
func TestALaterPlanCannotGiveUpTheFirstBlockOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	l := loseAllButOne(t, new(error))
	without := l.plan(3, 3)
	l.RunFor(2 * time.Second)
	with := l.plan(3)
	l.Nodes[0].Machine.SyncTime = 20 * time.Millisecond
	l.apply(without)
	l.Await("broker 0 decides", 20*time.Second, func() bool { return l.status(0).Height > 0 })
	l.Partition(l.Nodes[0].Machine)
	l.apply(with)
	l.RunFor(5 * time.Second)
	for id := 1; id < 3; id++ {
		if height := l.status(id).Height; height > 1 {
			t.Fatalf("broker %d went on to block %d, without the one that it helped to decide", id, height)
		}
	}
	l.Nodes[3].Kill()
	l.Heal()
	l.Await("the new history goes on", 20*time.Second, func() bool { return l.status(1).Executed > 2 && l.status(2).Executed > 2 })
}

// judgedBesideBadStores is what status and safe-to-stop would say now.
func (l *loaded) judgedBesideBadStores() *health.Report {
	answers := make([]*wire.BrokerStatus, len(l.Nodes))
	for id, n := range l.Nodes {
		if answers[id] = (&wire.BrokerStatus{}); n.Alive() {
			answers[id] = l.status(id)
		}
	}
	return health.Judge(l.Keys.Cluster, answers, make([]bool, len(answers)), l.Now())
}

// The last member's voter is well, but none of its stores can take an event. The other three are
// then a bare quorum for appends, so none of them may stop.
func TestAMemberWhoseStoresTakeNothingIsNoSpareFault(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		spoil func(*simhost.Machine)
		spare int
	}{
		"control": {func(*simhost.Machine) {}, 1},
		"hung":    {func(m *simhost.Machine) { m.SyncTime = time.Hour }, 0},
		"full":    {func(m *simhost.Machine) { m.Disk.SetCapacity(20 << 20) }, 0},
	} {
		for _, stores := range []int{1, 2} {
			t.Run(fmt.Sprintf("%s, stores %d", name, stores), func(t *testing.T) {
				l := startLoadedWith(t, 4, func(c *wire.Cluster) {
					c.Settings = keepAll()
					c.Settings.RetentionBytes, c.Settings.CheckpointBytes = 1<<40, 256<<20 // the default
					identitytest.Stores(0, 0, 0, stores)(c)
				})
				l.appendMany(10, 100_000)
				for _, p := range l.Nodes[3].Stores {
					c.spoil(p.Machine)
				}
				for range 60 {
					l.appendMany(1, 600_000)
					l.RunFor(time.Second)
				}

				report := l.judgedBesideBadStores()
				if report.Spare != c.spare {
					t.Errorf("after a minute, status counts %d spare faults, want %d; its problems are %v", report.Spare, c.spare, report.Problems)
				}
				if report.SafeToStop(2, 0) != nil {
					return
				}
				l.Nodes[2].Kill()
				if !l.append(100_000, time.Minute) {
					t.Errorf("it was safe to stop broker 2, and then an append waited for a minute; status says %v", l.judgedBesideBadStores().Problems)
				}
			})
		}
	}
}

// The last member gets no bundles, but catches up at each checkpoint.
func TestAMemberWhoseStoreIsCutOffIsNeverASpareFault(t *testing.T) {
	t.Parallel()
	l := startLoadedWith(t, 4, identitytest.Stores(0, 0, 0, 1))
	l.Await("a fault is spare", 5*time.Second, func() bool { return l.judgedBesideBadStores().SafeToStop(1, 0) == nil })
	store := l.Nodes[3].Stores[0].Machine
	for _, n := range l.Nodes[:3] {
		l.Cut(n.Machine, store)
		l.Cut(store, n.Machine)
	}
	l.RunFor(5 * time.Second)
	for range 150 {
		if l.RunFor(time.Second); l.judgedBesideBadStores().SafeToStop(1, 0) == nil {
			t.Fatalf("after %v it is safe to stop another broker", l.Elapsed())
		}
	}
	l.Heal()
	l.Await("no problem is left", time.Minute, func() bool { return l.judgedBesideBadStores().Spare == 1 })
}
