package broker_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/broker/repair"
	"github.com/tallyway/tallylog/internal/broker/voter/execute"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// loaded is a cluster with one producer, and no group to hold data back.
type loaded struct {
	*brokertest.Cluster
	t        testing.TB
	producer *producer.Producer
	acked    int
	signed   []*wire.SignedRecovery // the admins' record
	filed    []*wire.Link           // in the cluster file of a plan's author
}

func startLoaded(t *testing.T, n int, settings *wire.Settings) *loaded {
	return startLoadedWith(t, n, func(c *wire.Cluster) { c.Settings = settings })
}

func startLoadedWith(t testing.TB, n int, edit func(*wire.Cluster)) *loaded {
	return startSeeded(t, n, 1, edit)
}

func startSeeded(t testing.TB, n int, seed uint64, edit func(*wire.Cluster)) *loaded {
	keys := identitytest.New(n, 1, func(c *wire.Cluster) { c.Groups = nil }, edit)
	l := &loaded{Cluster: brokertest.Start(t, keys.Cheap(), seed), t: t}
	core, _ := l.Client(0, identity.Producer)
	producer.Open(producer.Config{Client: core}, time.Minute, func(p *producer.Producer, _ error) { l.producer = p })
	l.Await("the producer opens", 5*time.Second, func() bool { return l.producer != nil })
	return l
}

// append sends one event, and reports whether it was acknowledged in time.
func (l *loaded) append(size int, limit time.Duration) bool {
	l.t.Helper()
	ticket, _, err := l.producer.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1}, Value: make([]byte, size)}})
	if err != nil {
		l.t.Fatal(err)
	}
	return l.RunUntil(limit, func() bool {
		select {
		case <-ticket.Done():
			_, _, err := ticket.Outcome()
			return err == nil
		default:
			return false
		}
	})
}

func (l *loaded) appendMany(count, size int) {
	l.t.Helper()
	for range count {
		if !l.append(size, 2*time.Second) {
			l.t.Fatalf("event %d was not acknowledged", l.acked)
		}
		l.acked++
	}
}

func (l *loaded) status(id int) *wire.BrokerStatus { return l.Nodes[id].Broker.Status() }

// expectWhole waits for a broker to fill its gaps and write a later checkpoint, and checks its disk.
func (l *loaded) expectWhole(id int) {
	l.t.Helper()
	height := l.status(0).Executed
	l.Await("the history is whole", 2*time.Minute, func() bool { return l.status(id).Checkpoint > height && l.status(id).MissingBlocks == 0 })
	// The disk says which bundles are loose only as of a checkpoint.
	height = l.status(id).Checkpoint
	l.Await("the next checkpoint", 2*time.Minute, func() bool { return l.status(id).Checkpoint > height && l.status(id).MissingBlocks == 0 })
	found, err := datadir.Inspect(l.Nodes[id].Disk, func(_, _ int) error { return nil })
	if err != nil || len(found.Problems) > 0 || found.Events != int64(l.acked) {
		l.t.Errorf("after %d events: %+v, %v", l.acked, found, err)
	}
	if leaked := l.leaked(id); len(leaked) > 0 {
		l.t.Errorf("these bundles are behind the checkpoint, and still loose: %v", leaked)
	}
}

// leaked returns the loose bundles on a broker's disk that no block after its checkpoint can order.
func (l *loaded) leaked(id int) []batch.Ref {
	l.t.Helper()
	scratch := simhost.NewDisk(0)
	scratch.Restore(l.Nodes[id].Machine.Disk.Snapshot())
	st, err := datadir.Open(scratch.Mount(), l.Keys.Cluster.ID, wire.MemberID(id))
	if err != nil {
		l.t.Fatal(err)
	}
	_, encoded, readErr := st.LatestCheckpoint()
	ordering, err := state.ControlOf(l.Keys.Cluster, encoded)
	if err := errors.Join(readErr, err); err != nil {
		l.t.Fatal(err)
	}
	return slices.DeleteFunc(st.Bundles.Loose(), func(ref batch.Ref) bool { return !ordering.Streams().Passed(ref) })
}

func keepAll() *wire.Settings {
	return &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 30, CheckpointBytes: 20_000}
}

func TestAWipedBrokerVotesAndRefillsWhileCheckpointsTurnOver(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 7, keepAll())
	l.appendMany(100, 2000)
	l.Nodes[6].Kill()
	l.Nodes[5].Machine.Disk.Wipe()
	l.Restart(5)
	for start := l.Elapsed(); l.status(5).State != wire.BrokerStatus_VOTING; l.appendMany(1, 2000) {
		if l.Elapsed()-start > 2*time.Second {
			t.Fatalf("still %v", l.status(5))
		}
	}
	l.Nodes[4].Kill() // so nothing is acknowledged without it
	l.appendMany(20, 2000)
	l.expectWhole(5)
}

func TestABrokerCutOffForManyCheckpointsIsEnoughForAQuorum(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, keepAll())
	l.appendMany(15, 2000)
	l.Partition(l.Nodes[3].Machine)
	l.appendMany(200, 2000)
	l.Nodes[2].Kill()
	l.Heal()
	if l.acked++; !l.append(2000, 10*time.Second) {
		t.Fatalf("no acknowledgement: %v", l.status(3))
	}
	l.expectWhole(3)
}

func TestAFullBrokerKeepsVotingAndFillsItsGapLater(t *testing.T) {
	t.Parallel()
	settings := keepAll()
	settings.CheckpointBytes = 1 << 20
	l := startLoaded(t, 4, settings)
	l.Nodes[3].Machine.Disk.SetCapacity(12 << 20)
	l.appendMany(60, 200_000)
	l.RunFor(time.Second)
	if s := l.status(3); s.State != wire.BrokerStatus_VOTING || !s.DiskLow || s.MissingBlocks == 0 || s.Checkpoint != l.status(0).Checkpoint {
		t.Fatalf("the full broker is %v", s)
	}
	l.Nodes[3].Machine.Disk.SetCapacity(1 << 30)
	l.expectWhole(3)
}

func TestABrokerWithNoRoomEvenForVotesWaitsForSome(t *testing.T) {
	l := startLoaded(t, 4, keepAll())
	l.Nodes[3].Machine.Disk.SetCapacity(0)
	l.appendMany(400, 10)
	l.Nodes[2].Kill()
	if l.append(10, 2*time.Second) {
		t.Fatal("the broker voted with no room for its vote")
	}
	l.Nodes[3].Machine.Disk.SetCapacity(1 << 30)
	if !l.append(10, 15*time.Second) {
		t.Errorf("there is room again, and the broker is %v", l.status(3))
	}
}

func TestRetentionFreesAClusterWhoseDisksAreAllFull(t *testing.T) {
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(8 * time.Second), RetentionBytes: 1 << 30})
	for _, n := range l.Nodes {
		n.Machine.Disk.SetCapacity(12 << 20)
	}
	for l.append(200_000, time.Second) {
		if l.acked++; l.acked > 60 {
			t.Fatal("more was acknowledged than fits")
		}
	}
	if height := l.status(0).Executed; !l.RunUntil(time.Second, func() bool { return l.status(0).Executed > height }) {
		t.Error("a full cluster executes nothing")
	}
	if !l.append(200_000, 15*time.Second) {
		t.Errorf("the data has aged out, and appends still wait: %v", l.status(0))
	}
}

func TestABrokerWithAnotherStateStopsAndSaysSo(t *testing.T) {
	// The same keys and a different history stand in for a fault in execution.
	l, other := startLoaded(t, 4, keepAll()), startLoaded(t, 4, keepAll())
	l.appendMany(100, 2000)
	other.appendMany(100, 2001)
	if l.status(3).Checkpoint != other.status(3).Checkpoint {
		t.Fatalf("checkpoints at %d and %d", l.status(3).Checkpoint, other.status(3).Checkpoint)
	}
	l.Nodes[3].Machine.Disk.Restore(other.Nodes[3].Machine.Disk.Snapshot())
	var stopped error
	l.Restart(3, func(cfg *broker.Config) { cfg.Fatal = func(err error) { stopped = err } })
	l.RunFor(2 * time.Second)
	if !errors.Is(stopped, execute.ErrDiverged) {
		t.Errorf("the broker stopped with %v", stopped)
	}
	l.appendMany(1, 10)
}

// Every voter's disk is lost, and each starts on a marked backup. The stores' folders are left
// as they are, so they have every bundle that the backups' blocks order. That must do as well as older folders.
func TestVotersBackupsAreRecoveredFromBesideStoresThatWentOn(t *testing.T) {
	t.Parallel()
	for _, storesToo := range []bool{true, false} {
		t.Run(fmt.Sprint("stores restored too: ", storesToo), func(t *testing.T) {
			l := startStored(t)
			l.appendMany(25, 2000)
			l.RunFor(time.Second)
			backups := map[*simhost.Disk]simhost.Snapshot{}
			for _, n := range l.Nodes {
				backups[n.Machine.Disk] = n.Machine.Disk.Snapshot()
				for _, s := range n.Stores {
					backups[s.Machine.Disk] = s.Machine.Disk.Snapshot()
				}
			}
			l.appendMany(40, 2000)
			l.RunFor(time.Second)

			for _, n := range l.Nodes {
				n.Kill()
			}
			for id := range wire.Seat(len(l.Nodes)) {
				disk := l.Nodes[id].Machine.Disk
				disk.Restore(backups[disk])
				folder, err := datadir.Open(disk.Mount(), l.Keys.Cluster.ID, wire.MemberID(id))
				if err != nil || folder.Votes.SetMustRejoin(true) != nil {
					t.Fatal("cannot mark the folder: ", err)
				}
				for k := range l.Nodes[id].Stores {
					if storesToo {
						l.swapStoreDisk(int(id), k, backups[l.storeDisk(int(id), k)])
					}
				}
			}
			for id := range wire.Seat(len(l.Nodes)) {
				l.Restart(id)
			}
			l.RunFor(time.Minute)
			l.apply(l.plan(3))
			if !l.RunUntil(2*time.Minute, l.AllVoting) {
				t.Fatalf("two minutes after the plan, broker 0 is still %s", l.status(0).Problem)
			}
		})
	}
}

// The producer has lost no event, but would write to a topic whose id the cluster may now give to another.
func TestAClientLeavesAConfigurationThatARecoveryGaveUp(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, keepAll())
	core, _ := l.Client(3, identity.Producer)
	var p *producer.Producer
	producer.Open(producer.Config{Client: core}, time.Minute, func(opened *producer.Producer, _ error) { p = opened })
	l.Await("the producer opens", 5*time.Second, func() bool { return p != nil })
	l.RunFor(time.Second)
	l.Nodes[3].Kill()
	next, all := control.Unchanged(l.Keys.Cluster), l.Keys.Cluster.Topic(1).Writers
	next.Topics = append(next.Topics, &wire.Topic{Id: 2, Name: "given-up", Lanes: 1, Writers: all, Readers: all})
	l.Carry(next, 0, 1, 2)
	l.Await("the client has the topic", 10*time.Second, func() bool { return core.Trust.Cluster().Topic(2) != nil })

	l.Restart(3)
	l.wipe(0, 1, 2)
	l.apply(l.plan(3))
	l.Await("the client drops the topic", 30*time.Second, func() bool { return core.Trust.Cluster().Topic(2) == nil })
	closed, err := false, error(nil)
	p.Drain(func(e error) { closed, err = true, e })
	if l.Await("the producer closes", 10*time.Second, func() bool { return closed }); !errors.Is(err, client.ErrHistoryLost) {
		t.Errorf("the producer ended with %v", err)
	}
}

// noRepair is a network on which a broker can fetch no checkpoint.
type noRepair struct{ transport.Network }

func (n noRepair) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	if ch.Name != repair.Channel.Name {
		n.Network.Dial(l, ch, to, open, failed)
	}
}

// Only broker 3 can execute, so an era would rest on its one disk. All then restart, and forget the plan.
func TestNoEraOpensUntilAQuorumCanExecuteUpToIt(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(4 * time.Second), RetentionBytes: 1 << 30, CheckpointBytes: 20_000})
	l.appendMany(30, 2000)
	l.RunFor(8 * time.Second) // until the first bundles are gone
	for id := range wire.Seat(3) {
		l.Nodes[id].Machine.Disk.Wipe()
	}
	for id := range wire.Seat(3) {
		l.Restart(id, func(cfg *broker.Config) { cfg.Network = noRepair{cfg.Network} })
	}
	l.RunFor(2 * time.Second)
	l.apply(l.plan(3))
	if l.RunFor(10 * time.Second); l.status(3).Era != 0 || !l.status(3).Sealed {
		t.Fatalf("the survivor is %v", l.status(3))
	}
	for id := range wire.Seat(4) {
		l.Nodes[id].Kill()
		l.Restart(id)
	}
	l.RunFor(2 * time.Second)
	l.apply(l.plan(3))
	l.Await("every broker votes", 30*time.Second, l.AllVoting)
	l.Reopen()
	if !l.append(2000, 20*time.Second) {
		t.Fatal("nothing is acknowledged after the recovery")
	}
}

// firstHeldReports returns the reports of the first block past a height, in a broker's vote log, in which a quorum hold a bundle.
func (l *loaded) firstHeldReports(id int, past uint64) []*wire.Signed {
	l.t.Helper()
	folder, err := datadir.OpenView(l.Nodes[id].Machine.Disk.Mount())
	if err != nil {
		l.t.Fatal(err)
	}
	for record, err := range order.Certified(folder.Votes, past+1) {
		var block wire.Block
		if claim, _ := agree.Peek(record); err != nil || claim.Kind != agree.Accept || wire.Decode(record.GetBlock(), &block) != nil {
			continue
		}
		holders := 0
		for _, signed := range block.GetReports() {
			if report := new(wire.Report); wire.Decode(signed.GetBody(), report) == nil && len(report.GetHoldings()) > 0 {
				holders++
			}
		}
		if holders >= l.Keys.Cluster.Quorum() {
			return block.GetReports()
		}
	}
	l.t.Fatal("no block orders a bundle")
	return nil
}

// Six brokers are put back on marked backups, and recovered. Broker 6 is the only liar, and neither leads nor is heard
// for the plan. It offers the reports of a block that was given up as evidence of what is due. Nobody holds their bundle.
func TestReportsOfAGivenUpHistoryOrderNoBundle(t *testing.T) {
	t.Parallel()
	for name, replayed := range map[string]bool{"withheld": false, "replayed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startLoaded(t, 7, keepAll())
			l.appendMany(3, 100)
			l.RunFor(time.Second)
			height := l.status(0).Height
			var backups []simhost.Snapshot
			for _, n := range l.Nodes[:6] {
				backups = append(backups, n.Machine.Disk.Snapshot())
			}
			l.appendMany(3, 100)
			l.RunFor(time.Second)
			for _, n := range l.Nodes {
				n.Kill()
			}
			reports := l.firstHeldReports(6, height)
			for id := range wire.Seat(6) {
				disk := l.Nodes[id].Machine.Disk
				disk.Restore(backups[id])
				folder, err := datadir.Open(disk.Mount(), l.Keys.Cluster.ID, wire.MemberID(id))
				if err != nil || folder.Votes.SetMustRejoin(true) != nil {
					t.Fatal("cannot mark the folder: ", err)
				}
				l.Restart(id)
			}
			liar := l.Nodes[6].Machine.Start(identity.NewTrust(l.Keys.Cluster), l.Keys.Credential(6, identity.Broker))
			for id := range wire.Seat(6) {
				target := func() transport.Target { return transport.BrokerOf(l.Keys.Cluster, wire.MemberID(id)) }
				transport.Keep(liar.Loop, liar.Network, order.Channel, target, func(conn transport.Conn) transport.Handler {
					if replayed {
						transport.Send(conn, &wire.OrderFrame{Content: &wire.OrderFrame_Due{Due: &wire.OrderDue{Reports: reports}}})
					}
					return transport.Handler{}
				})
			}
			l.RunFor(2 * time.Second)
			plan := l.plan(5, 6)
			if len(plan.Holders()) == 0 {
				t.Fatal("the plan warns that no broker has executed its block")
			}
			l.apply(plan)

			above := plan.Statement.GetHeight()
			if !l.RunUntil(2*time.Minute, func() bool { return l.status(0).Executed > above+2 }) {
				t.Errorf("two minutes after a recovery above block %d, %d are decided and %d executed", above, l.status(0).Height, l.status(0).Executed)
			}
		})
	}
}

// Three voters lose their disks, and a recovery gives up the last change of the configuration. The stores
// are left as they are, as the manual says.
func TestStoresFollowTheConfigurationThatARecoveryKept(t *testing.T) {
	for name, restart := range map[string]bool{"stores restarted": true, "stores left running": false} {
		t.Run(name, func(t *testing.T) {
			l := startLoadedWith(t, 4, func(c *wire.Cluster) {
				c.Settings = keepAll()
				identitytest.Stores(1)(c)
			})
			base := l.Keys.Cluster
			withTopic := func(name string) *wire.Cluster {
				next, all := control.Unchanged(base), l.Keys.Cluster.Topic(1).Writers
				next.Topics = append(next.Topics, &wire.Topic{Id: 2, Name: name, Lanes: 1, Writers: all, Readers: all})
				return next
			}
			l.appendMany(3, 100)
			l.RunFor(time.Second)
			l.Nodes[3].Kill()
			l.Carry(withTopic("given-up"), 0, 1, 2)
			l.RunFor(3 * time.Second)
			for id := range 3 {
				l.Nodes[id].Machine.Disk.Wipe()
			}
			for id := range wire.Seat(4) {
				l.Restart(id)
				if restart {
					l.Nodes[id].Stores[0].Kill()
					l.RestartStore(id, 0)
				}
			}
			l.RunFor(2 * time.Second)
			l.apply(l.plan(3))
			l.Await("every broker votes", 20*time.Second, l.AllVoting)
			l.Reopen()
			l.RunFor(3 * time.Second)

			thief, _ := l.Client(1, identity.Reader)
			reads := func() bool {
				read := false
				fetch.NewReader(thief, 1, []fetch.Span{{To: 1}}).Next(func(batches []fetch.Batch, _ error) { read = len(batches) > 0 })
				return l.RunUntil(10*time.Second, func() bool { return read })
			}
			if !reads() {
				t.Fatal("the stores have not taken the reopening, which has the number of the version that was given up")
			}
			admin, _ := l.Client(1, identity.Admin)
			revoke := &wire.Revoke{Serials: [][]byte{thief.Credential.Peer.Serial[:]}}
			if l.request(admin, &wire.Request{Op: &wire.Request_Revoke{Revoke: revoke}}, 5*time.Second) == nil {
				t.Fatal("the revocation is not acknowledged")
			}
			if l.RunFor(5 * time.Second); reads() {
				t.Error("a revoked key reads events")
			}

			// An error that stops a store fails the test.
			base = l.inForce()
			next := withTopic("kept")
			l.Carry(next, 0, 1, 2)
			next = withTopic("kept")
			next.Version++
			l.Carry(next, 0, 1, 2)
			l.RunFor(3 * time.Second)
		})
	}
}

// Broker 3 meets no peer before two of them lose their disks. Its log then looks like a second one, so it is
// marked. It has never voted, and so broker 2 was in every quorum.
func TestARecoveryLosesNothingThoughOneSurvivorWasNeverEnrolled(t *testing.T) {
	t.Parallel()
	for stores := range 2 {
		t.Run(fmt.Sprint(stores, " stores"), func(t *testing.T) {
			t.Parallel()
			keys := identitytest.New(4, 1, func(c *wire.Cluster) { c.Groups, c.Settings = nil, keepAll() }, identitytest.Stores(stores))
			l := &loaded{t: t, Cluster: brokertest.Start(t, keys.Cheap(), 1, func(c *brokertest.Cluster) {
				c.Partition(c.Nodes[3].Machine)
				c.After(100*time.Millisecond, func() { c.Nodes[3].Kill() })
			})}
			core, _ := l.Client(0, identity.Producer)
			producer.Open(producer.Config{Client: core}, time.Minute, func(p *producer.Producer, _ error) { l.producer = p })
			l.Await("the producer opens", 10*time.Second, func() bool { return l.producer != nil })
			l.appendMany(20, 2000)
			if names, _ := l.Nodes[3].Machine.Disk.Mount().List(); !slices.Contains(names, "unenrolled") {
				t.Fatalf("broker 3 has the files %v", names)
			}

			l.wipe(0, 1)
			l.Heal()
			l.Restart(3)
			l.RunFor(2 * time.Second)
			plan := l.plan(3)
			if !slices.Equal(plan.Whole(), []wire.Seat{2}) || len(plan.Unheard()) > 0 {
				t.Fatalf("the plan has %v as whole, and %v as unheard", plan.Whole(), plan.Unheard())
			}
			l.apply(plan)
			l.expectRecovered(3, 0, 1)
		})
	}
}

func TestASendThatALostBlockMayHaveAppendedIsNotCalledRefused(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, keepAll())
	l.appendMany(1, 100)
	l.RunFor(time.Second)
	l.Nodes[3].Kill()
	l.appendMany(1, 100)
	l.RunFor(time.Second)
	ticket, _, _ := l.producer.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1}}})
	l.RunFor(100 * time.Microsecond) // it is sent, and not yet answered
	for _, node := range l.Nodes[:3] {
		node.Kill()
	}
	l.Restart(3)
	l.wipe(0, 1, 2)
	l.apply(l.plan(3))
	l.RunFor(30 * time.Second)
	select {
	case <-ticket.Done():
	default:
		t.Fatal("the send has no outcome")
	}
	if _, _, err := ticket.Outcome(); !errors.Is(err, client.ErrUnknown) || !errors.Is(err, client.ErrHistoryLost) || errors.Is(err, client.ErrRefused) {
		t.Errorf("got %v", err)
	}
}
