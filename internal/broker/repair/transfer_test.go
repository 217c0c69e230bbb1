package repair_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestACheckpointComesFromALateHolderWhenTheQuickOnesFail(t *testing.T) {
	c := newCluster(t, 100)
	c.start(1, "forge-repairs")
	c.start(2, "forge-repairs")
	c.startAll(3, 5)
	names, err := c.machines[3].Disk.Mount().List()
	must(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "checkpoint-") {
			c.machines[3].Disk.FlipBit(name, 20)
		}
	}
	c.machines[4].Disk.Wipe()
	c.start(4) // it makes the quorum of answers, and holds nothing
	c.machines[5].Latency = 20 * time.Millisecond
	n := c.start(0)
	c.RunFor(time.Second)
	n.repair.Behind(1)
	if c.RunFor(3 * time.Second); n.store.Latest().Height != blocks {
		t.Errorf("after one attempt, at checkpoint %d", n.store.Latest().Height)
	}
}

func TestABrokerTakesACheckpointForStableOnlyOnTheWordOfMoreThanFPeers(t *testing.T) {
	for knowing, want := range map[wire.Seat]uint64{2: 0, 3: blocks} {
		c := newCluster(t, 100)
		for id := range wire.Seat(4) {
			if n := c.start(id + 1); id < knowing {
				n.store.NoteCopied(blocks)
			}
		}
		n := c.start(0)
		if c.expectWhole(n, 2*time.Second); n.store.Stable() != want {
			t.Errorf("on the word of %d peers, it takes %d for stable", knowing, n.store.Stable())
		}
	}
}

// Checkpoints and extracts come whole from one peer, which may answer each ask just in time.
func TestADownloadLeavesAPeerThatSlowsDownUnlessNoOtherHasIt(t *testing.T) {
	for othersDamaged, limit := range map[bool]time.Duration{false: 15 * time.Second, true: 2 * time.Minute} {
		c := newCluster(t, 100)
		c.script.States[5] = make([]byte, 10<<20)
		for id := wire.Seat(1); id <= 4; id++ {
			c.machines[id].Disk.Wipe()
			c.machines[id].Latency = time.Duration(id) * 5 * time.Millisecond
			must(t, c.script.Play(c.start(id).store, 0, 5))
			if othersDamaged && id > 1 {
				c.flip(id, "checkpoint-", 20)
			}
		}
		n := c.start(0)
		c.RunFor(time.Second)
		n.repair.Behind(1)
		c.RunFor(60 * time.Millisecond)
		for end := c.Elapsed() + limit; c.Elapsed() < end && n.store.Latest().Height == 0; c.RunFor(time.Second) {
			c.machines[1].Latency = min(c.machines[1].Latency+300*time.Millisecond, 2*time.Second)
		}
		if n.store.Latest().Height != 5 {
			t.Errorf("with the other copies damaged %v, one attempt has not ended after %v", othersDamaged, limit)
		}
	}
}
