package datadir_test

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
)

// work is what grows if anything walks, copies or reads all of history.
type work struct{ keys, allocated, opened, read, listed, diskSyncs int }

// counting is a folder that adds to some work. It can sync its whole disk.
type counting struct {
	disk.FS
	*work
	syncErr error
}

type countingFile struct {
	disk.File
	*work
}

func (c *counting) Open(name string, mode disk.Mode) (disk.File, error) {
	c.opened++
	f, err := c.FS.Open(name, mode)
	return countingFile{f, c.work}, err
}

func (c *counting) List() ([]string, error) {
	c.listed++
	return c.FS.List()
}

func (c *counting) SyncDisk() error {
	c.diskSyncs++
	return c.syncErr
}

func (f countingFile) ReadAt(p []byte, offset int64) (int, error) {
	f.read += len(p)
	return f.File.ReadAt(p, offset)
}

func (w *work) of(do func()) work {
	var before, after runtime.MemStats
	*w = work{}
	runtime.ReadMemStats(&before)
	w.keys = datadir.CountKeys(do)
	runtime.ReadMemStats(&after)
	w.allocated = int(after.TotalAlloc - before.TotalAlloc)
	return *w
}

// callEverything calls each method that takes no argument, so that a new one is counted too, but for those that are spared.
func callEverything(of any, spared ...string) {
	for method, call := range reflect.ValueOf(of).Methods() {
		if method.Type.NumIn() == 1 && !slices.Contains(spared, method.Name) {
			call.Call(nil)
		}
	}
}

// idleSecond is what a voter and its store do to their folders while nothing happens. Incomplete is left
// out, since it lists what is missing, and so are the calls that only a start or an export makes.
func idleSecond(t *testing.T, script *datadirtest.Script, voter *datadir.Dir, store *datadir.Store) {
	era := script.Keys.Cluster.Era()
	for range 10 {
		callEverything(voter, "Incomplete", "CheckPieces", "GivenUp", "GivenUpVotes")
		callEverything(voter.History, "Cut", "CutLater")
		callEverything(store)
		_, _, gapErr := voter.NextGap(math.MaxUint64)
		_, voterErr := voter.Scrub(64 << 10)
		_, storeErr := store.Scrub(64 << 10)
		_, spareErr := store.SpareGivenUp(era, 0)
		must(t, errors.Join(gapErr, voterErr, storeErr, spareErr, voter.Trim(0, voter.Latest().Height), store.Trim(0)))
	}
}

func TestNoRegularWorkGrowsWithHistory(t *testing.T) {
	const young, old = 200, 2400
	script := datadirtest.NewScript(identitytest.New(4, 1).Cheap(), old+1, 1, 1)
	clear(script.States) // which grow for a while, with the results that a producer may ask for again
	measure := func(chapters int, withStore bool) map[string]work {
		w := &work{}
		voter := create(t, &counting{FS: simhost.NewDisk(0).Mount(), work: w})
		store, err := datadir.OpenStore(&counting{FS: simhost.NewDisk(1).Mount(), work: w}, cluster, 0)
		must(t, err)
		play := func(above, upTo int) { must(t, script.Play(voter, uint64(above), uint64(upTo))) }
		if withStore {
			voter.NoteStores([]*wire.StoreCondition{{State: wire.StoreCondition_SERVING}})
			play = func(above, upTo int) {
				_, err := playThrough(script, script.Blocks[above:upTo], voter, store)
				must(t, err)
			}
		}
		for i := range chapters {
			play(i, i+1)
			must(t, errors.Join(voter.Trim(0, voter.Latest().Height), voter.Tend()))
		}
		idle := func() { idleSecond(t, script, voter, store) }
		all := map[string]work{"an idle second": w.of(idle), "a checkpoint": w.of(func() { play(chapters, chapters+1) })}
		voter.Doubt(0)
		all["an idle second after a change of stores"] = w.of(idle)
		return all
	}
	for _, withStore := range []bool{false, true} {
		before := measure(young, withStore)
		for what, after := range measure(old, withStore) {
			if b := before[what]; after.keys > 2*b.keys || after.allocated > b.allocated*5/4+32<<10 || after.opened > 2*b.opened || after.listed > 0 {
				t.Errorf("%s, with a store %v: %+v for %d chapters, and %+v for %d", what, withStore, b, young, after, old)
			}
		}
	}
}

func TestAStartListsManyFilesOnceAndSyncsThemTogether(t *testing.T) {
	const chapters = 5000
	folder := &counting{FS: simhost.NewDisk(0).Mount(), work: &work{}}
	create(t, folder)
	for i := range chapters {
		must(t, disk.WriteFile(disk.Unsynced(folder.FS), fmt.Sprintf("chapter-%016d-%016d", i, i+1)))
	}
	start := func() {
		votes, birth := open(t, folder).Votes, func(string) (uint64, error) { return 1, nil }
		_, originalErr := votes.IsOriginal(birth)
		_, anchorErr := votes.Anchor(datadir.Anchor{Folder: simhost.NewDisk(1).Mount(), Name: "voted", Birth: birth, OuterBirth: birth})
		_, pledgeErr := votes.Pledge()
		_, enrolmentErr := votes.Enrolment()
		must(t, errors.Join(originalErr, anchorErr, pledgeErr, enrolmentErr))
	}
	if w := folder.of(start); w.listed != 1 || w.diskSyncs != 1 || w.opened > chapters/50 {
		t.Errorf("a start took %+v", w)
	}
	if folder.syncErr = errors.ErrUnsupported; folder.of(start).opened < chapters {
		t.Error("the files were not synced, on a disk that cannot sync all at once")
	}
	folder.syncErr = errors.New("broken")
	if _, err := datadir.Open(folder, cluster, 0); !errors.Is(err, folder.syncErr) {
		t.Errorf("a failed sync gave %v", err)
	}
}

func TestASearchByTimeReadsAChapterOnceForAllLanes(t *testing.T) {
	folder := &counting{FS: simhost.NewDisk(0).Mount(), work: &work{}}
	dir, log := create(t, folder), statetest.New(identitytest.New(4, 1).Cheap())
	log.Executed = func(_ *control.Decided, o *state.Outcome) { dir.History.Add(o) }
	const blocks, each = 10, 200
	events := make([]lane.Fields, each*identitytest.Lanes)
	for i := range events {
		events[i] = statetest.Event(uint32(i%identitytest.Lanes), "")
	}
	var times []int64
	for range blocks {
		log.Advance(1e6)
		times = append(times, log.Append(events...).Time)
	}
	checkpoint, err := dir.WriteCheckpoint(dir.History.Cut(), nil)
	must(t, err)
	summary, err := dir.Summary(0, checkpoint.Height)
	must(t, err)
	w := folder.of(func() {
		for number := range identitytest.Lanes {
			if got, err := dir.History.OffsetAt(datadirtest.Lane(number), times[3]); got != 3*each || err != nil {
				t.Errorf("lane %d is at offset %d: %v", number, got, err)
			}
		}
	})
	if int64(w.read) > 2*summary.BodySize {
		t.Errorf("it read %d bytes of a chapter of %d", w.read, summary.BodySize)
	}
}

func TestOnlyTheChaptersSinceSomeBundlesAreSearchedForThem(t *testing.T) {
	script, folder := newScript(200, 1), &counting{FS: simhost.NewDisk(0).Mount(), work: &work{}}
	dir := create(t, folder)
	must(t, script.Play(dir, 0, 200))
	kept, givenUp := script.Blocks[187].Bundles[0].Ref, script.Blocks[197].Bundles[0].Ref
	rival := batch.Ref{Stream: kept.Stream, Number: kept.Number + 1}
	var ordered map[batch.Ref]bool
	w := folder.of(func() { ordered = dir.Ordered([]batch.Ref{givenUp, kept, rival}, 195) })
	if want := map[batch.Ref]bool{kept: true, givenUp: false, rival: false}; !reflect.DeepEqual(ordered, want) || w.opened > 4 {
		t.Errorf("it gives %v after %+v", ordered, w)
	}
}

func TestNoRowsAreReadToFindThatNothingIsLacking(t *testing.T) {
	folder := &counting{FS: simhost.NewDisk(0).Mount(), work: &work{}}
	dir := create(t, folder)
	must(t, newScript(5, 1).Play(dir, 0, 5))
	_, err := dir.Summary(0, 5)
	w := folder.of(func() {
		_, lackedErr := dir.Lacked(5, nil)
		must(t, errors.Join(err, lackedErr))
	})
	if w.read > 0 {
		t.Errorf("it read %d bytes", w.read)
	}
}

// wholeSync can sync a simulated disk all at once.
type wholeSync struct{ *counting }

func (c wholeSync) SyncDisk() error {
	c.diskSyncs++
	names, err := c.FS.List()
	for _, name := range names {
		f, err := c.FS.Open(name, disk.Cached)
		if err != nil {
			return err
		} else if err := errors.Join(f.Sync(), f.Close()); err != nil {
			return err
		}
	}
	return err
}

func TestAMovedFolderOfManyFilesSurvivesAPowerLossOnceItIsOpen(t *testing.T) {
	const chapters = 2100
	script, original := datadirtest.NewScript(identitytest.New(4, 1).Cheap(), chapters, 1, 1), simhost.NewDisk(0)
	clear(script.States)
	dir := create(t, original.Mount())
	for i := range uint64(chapters) {
		must(t, errors.Join(script.Play(dir, i, i+1), dir.Trim(0, i+1)))
	}
	d := copied(t, original)
	folder := wholeSync{&counting{FS: d.Mount(), work: &work{}}}
	if open(t, folder); folder.diskSyncs != 1 {
		t.Fatalf("the start took %+v", folder.work)
	}
	d.Restore(d.Synced())
	must(t, script.Verify(open(t, d.Mount()), 0, chapters))
}
