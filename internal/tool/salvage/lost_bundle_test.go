package salvage_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/tool/salvage"
)

// The next test takes the first steps with the bundle kept, so its loss alone stops the cluster.
func TestAClusterGoesOnAfterEveryCopyOfOneBundleIsLost(t *testing.T) {
	t.Parallel()
	for _, applied := range []bool{false, true} {
		s := start(t, uint32(identity.NewestRules))
		s.stopAfterTwoEvents(true)
		if applied {
			s.recoverFromLast()
			s.RunFor(time.Minute)
		} else {
			s.restartAroundLast()
		}
		s.rewindAndGoOn()
		s.stop()
		s.expectAll(s.disk(0))
		s.expectAll(s.disk(3))
	}
}

func TestAClusterWithStoresGoesOnAfterEveryCopyOfOneBundleIsLost(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.NewestRules), identitytest.Stores(1))
	add := s.produce("a", firstLane)
	add(1)
	s.RunFor(300 * time.Millisecond)
	backup := s.Nodes[3].Stores[0].Machine.Disk.Snapshot()
	add(1)
	s.RunFor(time.Second)
	s.stop()
	for id, n := range s.Nodes {
		n.Stores[0].Kill()
		if n.Stores[0].Machine.Disk.Wipe(); id == 3 {
			n.Stores[0].Machine.Disk.Restore(backup)
		}
		s.RestartStore(wire.MemberID(id), 0)
	}
	s.restartAroundLast()
	s.RunFor(time.Minute)
	s.rewindAndGoOn()
	s.stop()
	s.expectAll(s.disk(0), s.Nodes[0].Stores[0].Machine.Disk)
}

// rewindAndGoOn keeps the first event, and appends another.
func (s *stopped) rewindAndGoOn() {
	plan := s.plan()
	s.stop()
	for id := range wire.MemberID(len(s.Nodes)) {
		height, err := plan.LastExecuted(id)
		if err := errors.Join(err, s.checkStuck(int(id), height), s.rewind(s.disk(int(id)), id, height)); err != nil {
			s.t.Fatal(err)
		}
	}
	for id := range wire.MemberID(len(s.Nodes)) {
		s.Restart(id)
	}
	s.RunFor(2 * time.Second)
	if plan = s.apply(s.plan()); plan.LiarsToLose() > 0 {
		s.t.Error("the plan does not warn that acknowledged events may be lost")
	}
	s.Await("every broker votes", time.Minute, s.AllVoting)
	s.values = s.values[:1]
	s.produce("b", firstLane)(1)
	s.RunFor(time.Second)
}

func TestAClusterGoesOnIfOneCopyOfItsLastBundleIsLeft(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.NewestRules))
	s.stopAfterTwoEvents(false)
	s.recoverFromLast()
	s.RunFor(time.Minute)
	s.produce("b", firstLane)(1)
}

func TestNoBlockThatCanBeExecutedIsGivenUp(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.NewestRules))
	s.stopAfterTwoEvents(false)
	s.restartAroundLast()
	plan := s.plan()
	s.stop()
	if height, err := plan.LastExecuted(3); err == nil {
		t.Errorf("a broker has executed the last block, and the plan goes back to %d", height)
	}
	if s.checkStuck(3, plan.Statement.GetHeight()-1) == nil {
		t.Error("an early plan gives up a block that the folder can execute")
	}
}

func TestARewindThatThePowerCutsCanBeDoneAgain(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.NewestRules))
	s.stopAfterTwoEvents(true)
	s.restartAroundLast()
	height, err := s.plan().LastExecuted(3)
	if s.stop(); err != nil {
		t.Fatal(err)
	}
	s.values = s.values[:1]
	for n, cut := 1, true; cut; n++ {
		d := simhost.NewDisk(uint64(n))
		d.Restore(s.disk(3).Snapshot())
		d.PowerLossAt(n)
		cut = s.rewind(d, 3, height) != nil
		d.PowerLossAt(0)
		if d.PowerLoss(); cut {
			if err := s.rewind(d, 3, height); err != nil {
				t.Fatalf("operation %d: %v", n, err)
			}
		}
		// The only doubt is the mark, and no longer the lost bundle.
		if values, doubts := s.export(d); !slices.Equal(values, s.values) || len(doubts) != 1 || !strings.Contains(doubts[0], fmt.Sprint("after block ", height, " ")) {
			t.Fatalf("operation %d: got %q and the doubts %q", n, values, doubts)
		}
	}
}

func (s *stopped) checkStuck(id int, height uint64) error {
	view, err := datadir.OpenView(s.disk(id).Mount())
	if err != nil {
		s.t.Fatal(err)
	}
	return salvage.CheckStuck(s.Keys.Cluster, s.Keys.Cluster, view, height)
}

func (s *stopped) rewind(d *simhost.Disk, id wire.MemberID, height uint64) error {
	store, err := datadir.Open(d.Mount(), s.Keys.Cluster.ID, id)
	if err != nil {
		return err
	}
	return order.Rewind(store, height)
}
