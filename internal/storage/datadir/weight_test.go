package datadir_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
)

func weigh(t *testing.T, w datadir.Weighing, stores ...*datadir.Store) (sum uint64) {
	for _, s := range stores {
		weight, err := s.Weigh(w.After, w.Height)
		for ; err == nil && weight.Pending; weight, err = s.Weigh(w.After, w.Height) { //nolint:revive // the clauses do the work
		}
		must(t, err)
		sum += weight.Sum
	}
	return sum
}

// Each store is in turn wiped, rolled back, robbed of a file, given bundles that its sibling has, or mended.
func TestWeightsMatchJustWhereEachBundleIsAtOneStore(t *testing.T) {
	const blocks = 60
	script, random, matches := newScript(blocks, 100), rand.New(rand.NewPCG(1, 1)), map[bool]int{}
	for range 20 {
		voter, disks := createVoter(t, simhost.NewDisk(0)), []*simhost.Disk{simhost.NewDisk(1), simhost.NewDisk(2)}
		stores, old := []*datadir.Store{openStore(t, disks[0]), openStore(t, disks[1])}, [2][]simhost.Snapshot{{{}}, {{}}}
		for part := range slices.Chunk(script.Blocks, 12) {
			_, err := playThrough(script, part, voter, stores...)
			must(t, err)
			old[0], old[1] = append(old[0], disks[0].Snapshot()), append(old[1], disks[1].Snapshot())
		}
		for range 6 {
			k := random.IntN(2)
			switch names := append(named(t, disks[k].Mount(), "places"), named(t, disks[k].Mount(), "bundles")...); {
			case random.IntN(2) == 0:
				o := script.Blocks[random.IntN(blocks)]
				must(t, stores[k].Mend(o.Bundles))
				_, err := offer(voter, (o.Height+4)/5*5, stores[k])
				must(t, err)
			case random.IntN(2) == 0 && len(names) > 0:
				must(t, disks[k].Mount().Remove(names[random.IntN(len(names))]))
				stores[k] = openStore(t, disks[k])
			default:
				disks[k].Restore(old[k][random.IntN(len(old[k]))])
				stores[k] = openStore(t, disks[k])
			}
			for range 10 {
				w := datadir.NewWeighing(voter, 5*(1+random.Uint64N(blocks/5)), 1+random.IntN(6))
				got := w.Note(weigh(t, w, stores...))
				if matches[got]++; got != eachOnce(t, voter, w, stores) {
					t.Fatalf("from %d to %d, a match is %v", w.After, w.Height, got)
				}
			}
		}
	}
	if min(matches[true], matches[false]) < 100 {
		t.Errorf("the outcomes were %v", matches)
	}
}

// eachOnce asks about each chapter by itself.
func eachOnce(t *testing.T, voter *datadir.Dir, w datadir.Weighing, stores []*datadir.Store) bool {
	for height := w.Height; height > w.After; height -= 5 {
		f, err := voter.Filing(height)
		must(t, err)
		absent := map[uint32]int{}
		for _, s := range stores {
			held, err := s.File(f.Chapter, nil)
			must(t, err)
			for _, name := range f.Lacking(held) {
				absent[name.Index]++
			}
		}
		for i := range uint32(f.Table.Len()) {
			if absent[i] != len(stores)-1 {
				return false
			}
		}
	}
	return true
}

func TestNoWeightCountsAfterDamageOrAChangeOfStores(t *testing.T) {
	script, d := newScript(20, 100), simhost.NewDisk(1)
	voter, store := createVoter(t, simhost.NewDisk(0)), openStore(t, d)
	_, err := playThrough(script, script.Blocks, voter, store)
	must(t, err)
	w := datadir.NewWeighing(voter, math.MaxUint64, 4)
	if voter.Doubt(0); w.Note(weigh(t, w, store)) {
		t.Error("an answer from before a change of stores counts")
	}
	if w = datadir.NewWeighing(voter, math.MaxUint64, 4); !w.Note(weigh(t, w, store)) || voter.Usage().MissingBlocks > 0 {
		t.Fatal("a sound store does not close the gaps")
	}
	sound := d.Snapshot()
	for _, kind := range []string{"places", "bundles"} {
		d.Restore(sound)
		store = openStore(t, d)
		weigh(t, w, store)
		d.FlipBit(named(t, d.Mount(), kind)[0], 60)
		_, err := store.Scrub(math.MaxInt32)
		if must(t, err); len(store.TakeDamaged()) == 0 || w.Note(weigh(t, w, store)) {
			t.Errorf("damage to %s does not show", kind)
		}
	}
}

// weighingAll returns the work of a store that has just started, to confirm so many chapters.
func weighingAll(t *testing.T, chapters int) work {
	script, d := datadirtest.NewScript(identitytest.New(4, 1).Cheap(), chapters, 1, 1), simhost.NewDisk(1)
	voter := createVoter(t, simhost.NewDisk(0))
	_, playErr := playThrough(script, script.Blocks, voter, openStore(t, d))
	folder := &counting{FS: d.Mount(), work: &work{}}
	store, err := datadir.OpenStore(folder, cluster, 0)
	must(t, errors.Join(playErr, err))
	return folder.of(func() { weigh(t, datadir.NewWeighing(voter, math.MaxUint64, chapters), store) })
}

func TestAStoreThatHasJustStartedConfirmsItsChaptersWithoutReadingEach(t *testing.T) {
	known.Bug(t)
	if young, old := weighingAll(t, 100), weighingAll(t, 400); old.opened > 2*young.opened {
		t.Errorf("it opened %d files for 100 chapters, and %d for 400", young.opened, old.opened)
	}
}
