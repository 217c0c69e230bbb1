package datadir_test

import (
	"errors"
	"math"
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
)

// overlaid is a store that was backed up at height 15, and restored over its own files at 20.
// The bundles up to height 25 then went where the places of the chapter at 20 point.
type overlaid struct {
	script *datadirtest.Script
	disk   *simhost.Disk
	voter  *datadir.Dir
	store  *datadir.Store
}

func newOverlaid(t *testing.T) *overlaid {
	o := &overlaid{script: newScript(30, 1000), disk: simhost.NewDisk(0), voter: createVoter(t, simhost.NewDisk(1))}
	play := func(above, upTo int) {
		o.store = openStore(t, o.disk)
		_, err := playThrough(o.script, o.script.Blocks[above:upTo], o.voter, o.store)
		must(t, err)
	}
	play(0, 15)
	backup := simhost.NewDisk(2)
	backup.Restore(o.disk.Snapshot())
	play(15, 20)
	for _, name := range named(t, backup.Mount(), "") {
		data, err := disk.ReadFile(backup.Mount(), name)
		must(t, errors.Join(err, disk.WriteFile(o.disk.Mount(), name, data)))
	}
	play(20, 25)
	return o
}

func TestAStoreThatWasRestoredOverItsOwnFilesFindsWhatItLacks(t *testing.T) {
	o := newOverlaid(t)
	if found := inspect(t, o.disk); len(found.Problems) != 1 {
		t.Errorf("inspect found %q", found.Problems)
	}
	_, err := o.store.Scrub(math.MaxInt64)
	must(t, err)
	if damaged := o.store.TakeDamaged(); len(damaged) != 1 || damaged[0].Height != 20 {
		t.Fatalf("the scrub found %v", damaged)
	}
	// The later chapter's bundles are sound, though they lie where the lost ones did.
	if lacking, err := offer(o.voter, 25, o.store); err != nil || len(lacking) > 0 {
		t.Errorf("the later chapter lacks %d bundles: %v", len(lacking), err)
	}
	if lacking, err := offer(o.voter, 20, o.store); err != nil || len(lacking) != 5 {
		t.Fatalf("the overwritten chapter lacks %d bundles: %v", len(lacking), err)
	}
	for _, block := range o.script.Blocks[15:20] {
		must(t, o.store.Mend(block.Bundles))
	}
	_, err = offer(o.voter, 20, o.store)
	o.voter.Attach(o.store)
	must(t, errors.Join(err, o.script.Verify(o.voter, 0, 25)))
	if found := inspect(t, o.disk); len(found.Problems) > 0 {
		t.Errorf("once it was mended, inspect found %q", found.Problems)
	}
}

func TestAStalePlaceDoesNotGiveTheBundleThatAStartFoundThere(t *testing.T) {
	o := newOverlaid(t)
	must(t, disk.Discard(o.disk.Mount(), "restart")) // so that the start reads every bundle
	f, err := o.voter.Filing(20)
	must(t, err)
	name := f.Lacking(nil)[0]
	if got, err := openStore(t, o.disk).ReadBundle(name); !errors.Is(err, datadir.ErrDamaged) {
		t.Errorf("it gave %d bytes, and %v", len(got), err)
	}
}
