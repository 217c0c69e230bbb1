package broker_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/broker/voter/execute"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// loaded is a cluster with one producer, and no group to hold data back.
type loaded struct {
	*brokertest.Cluster
	t        *testing.T
	producer *producer.Producer
	acked    int
}

func startLoaded(t *testing.T, n int, settings *wire.Settings) *loaded {
	return startLoadedWith(t, n, func(c *wire.Cluster) { c.Settings = settings })
}

func startLoadedWith(t *testing.T, n int, edit func(*wire.Cluster)) *loaded {
	keys := identitytest.New(n, 1, func(c *wire.Cluster) { c.Groups = nil }, edit)
	l := &loaded{Cluster: brokertest.Start(t, keys.Cheap(), 1), t: t}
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
