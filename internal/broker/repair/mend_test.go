package repair_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

func TestDamageThatIsFoundWhileAChapterIsMendedIsNotBlamedOnTheDisksRoom(t *testing.T) {
	c := newCluster(t, 1000)
	var log strings.Builder
	c.Log = &log
	c.start(2)
	n := c.start(1)
	c.RunFor(time.Second) // the scrub now rests
	f, err := n.store.Filing(5)
	must(t, err)
	findDamage := func(index int) {
		c.flip(1, "bundles", int64(index)*disk.Align+1000)
		if _, err := n.store.Bundles.ReadBundle(f.Lacking(nil)[index]); !errors.Is(err, datadir.ErrDamaged) {
			t.Fatalf("the read gave %v", err)
		}
	}
	findDamage(0)
	if !c.RunUntil(time.Second, func() bool { return strings.Contains(log.String(), "filling in history") }) {
		t.Fatal("it did not begin to mend")
	}
	findDamage(1)
	c.RunFor(2 * time.Second)
	must(t, c.script.Verify(n.store, 0, blocks))
	if strings.Contains(log.String(), "no room") {
		t.Error(log.String())
	}
}

// No honest peer has the first bundle, so every round asks the liars for it.
func TestSilentLiarsHoldUpNoMendingForLong(t *testing.T) {
	c := newCluster(t, 1000)
	c.flip(1, "bundles", 1000)
	c.flip(2, "bundles", 1000)
	c.start(2)
	c.start(3, "stall-repairs")
	c.start(4, "stall-repairs")
	n := c.start(1)
	c.RunFor(2 * time.Minute)
	f, err := n.store.Filing(5)
	must(t, err)
	for index := 1; index < f.Table.Len(); index++ {
		c.flip(1, "bundles", int64(index)*disk.Align+1000)
		sound := func() bool {
			_, err := n.store.Bundles.ReadBundle(f.Lacking(nil)[index])
			return err == nil
		}
		if sound() {
			t.Fatalf("bundle %d is not damaged", index)
		} else if !c.RunUntil(13*time.Second, sound) { // the longest pause between rounds is 8 s
			t.Fatalf("bundle %d was not mended", index)
		}
	}
	if c.lies.Counts()["stall-repairs"] == 0 {
		t.Error("no lie was told")
	}
}

func TestTheOnlyHolderIsWaitedForThoughItIsSlow(t *testing.T) {
	c := newCluster(t, 1000)
	c.start(2)
	n := c.start(1)
	c.RunFor(time.Second)
	c.machines[2].Latency = 1500 * time.Millisecond
	c.flip(1, "bundles", 1000)
	c.RunFor(40 * time.Second)
	must(t, c.script.Verify(n.store, 0, blocks))
}
