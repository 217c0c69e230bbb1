package broker_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// startAging ends a chapter with each event, and gives each member one store.
func startAging(t *testing.T) *loaded {
	return startLoadedWith(t, 4, func(c *wire.Cluster) {
		c.Settings = keepAll()
		c.Settings.CheckpointBytes = 1
		identitytest.Stores(1)(c)
	})
}

func TestAStoreConfirmsALongHistoryInFewRoundTrips(t *testing.T) {
	t.Parallel()
	const id, latency = 3, 50 * time.Millisecond
	l := startAging(t)
	l.appendMany(640, 100) // twenty surveys
	l.awaitWhole()
	l.Nodes[id].Stores[0].Machine.Latency = latency
	l.Nodes[id].Kill()
	l.Restart(id)
	l.Await("the store serves", 10*time.Second, func() bool { return len(l.status(id).Stores) == 1 && l.status(id).Stores[0].Id != 0 })
	since := l.Elapsed()
	l.Await("the history is whole", time.Minute, func() bool { return l.status(id).MissingBlocks == 0 })
	if trips := int((l.Elapsed() - since) / (2 * latency)); trips > 14 {
		t.Errorf("it took %d round trips", trips)
	}
}

// The first loss is of one old chapter, below a survey that finds all whole.
func TestALongHistoryIsNotWholeUntilWhatAStoreLostIsBack(t *testing.T) {
	t.Parallel()
	const id = 3
	l := startAging(t)
	l.appendMany(60, 100)
	old, store := l.status(id).Checkpoint, l.storeDisk(id, 0)
	l.appendMany(140, 100)
	l.awaitWhole()
	l.Nodes[id].Stores[0].Kill()
	names, err := store.Mount().List()
	if err != nil {
		t.Fatal(err)
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, "places") || name > fmt.Sprintf("places-%016d", old)
	})
	if err := store.Mount().Remove(slices.Max(names)); err != nil {
		t.Fatal(err)
	}
	l.RestartStore(id, 0)
	l.expectStored(0)
	l.swapStoreDisk(id, 0, simhost.Snapshot{})
	l.expectStored(0)
}
