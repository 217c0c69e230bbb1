package datadir_test

import (
	"bytes"
	"errors"
	"math"
	"syscall"
	"testing"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
)

// playAndTrim goes on until an error, and returns the last height whose bundles were synced.
func playAndTrim(script *datadirtest.Script, st *datadir.Dir) (synced uint64, err error) {
	for _, o := range script.Blocks[st.Latest().Height:] {
		if err := st.Bundles.Append(o.Bundles); err != nil {
			return synced, err
		}
		synced = o.Height
		if err := script.Execute(st, o); err != nil {
			return synced, err
		}
		if err := errors.Join(st.Trim(st.History.Floor(), st.Latest().Height), st.Tend()); err != nil {
			return synced, err
		}
	}
	return synced, nil
}

func TestPowerLossAtAnyOperationLosesNothingSynced(t *testing.T) {
	const blocks = 27
	script := newScript(blocks, 50_000)
	script.Blocks[14].Floor, script.Blocks[19].Floor = 10, 15
	for n := 1; ; n++ {
		d := simhost.NewDisk(uint64(n))
		st := create(t, d.Mount())
		d.PowerLossAt(n)
		synced, err := playAndTrim(script, st)
		if err == nil {
			return
		}
		written := st.Latest().Height
		d.PowerLossAt(1 + n%7) // and again during recovery
		_, _ = datadir.Open(d.Mount(), cluster, 0)
		d.PowerLoss()

		st = open(t, d.Mount())
		latest := st.Latest().Height
		if latest < written || st.Votes.MustRejoin() {
			t.Fatalf("operation %d: back at height %d from %d, marked %v", n, latest, written, st.Votes.MustRejoin())
		}
		must(t, script.Verify(st, st.History.Floor(), latest))
		for _, o := range script.Blocks[latest:max(latest, synced)] {
			for _, b := range o.Bundles {
				if got, err := st.Bundles.Read(b.Ref); err != nil || !bytes.Equal(got, b.Bytes) {
					t.Fatalf("operation %d: the bundle of height %d is lost: %v", n, o.Height, err)
				}
			}
		}
		_, err = playAndTrim(script, st)
		must(t, err)
		must(t, script.Verify(st, 15, blocks))
	}
}

// mendFrom fills every gap of st from a sound store, and returns how many there were.
func mendFrom(t *testing.T, st, sound *datadir.Dir) (gaps int) {
	t.Helper()
	for ; ; gaps++ {
		gap, found, err := st.NextGap(math.MaxUint64)
		must(t, err)
		switch {
		case !found:
			return gaps
		case gaps > 100:
			t.Fatalf("%+v stays open", gap)
		case gap.Absent:
			copyChapter(t, st, sound, gap)
		default:
			copyBundles(t, st, sound, gap.Height)
		}
	}
}

func copyChapter(t *testing.T, st, sound *datadir.Dir, gap datadir.Gap) {
	t.Helper()
	summary, err := sound.Summary(0, gap.Height)
	if err != nil || summary.Hash != gap.Hash {
		t.Fatalf("the gap at %d names another summary: %v", gap.Height, err)
	}
	body, err := sound.ReadPiece(0, gap.Height, 0)
	must(t, err)
	must(t, st.PutChapter(summary, body))
}

func copyBundles(t *testing.T, st, sound *datadir.Dir, height uint64) {
	t.Helper()
	f, err := st.Filing(height)
	if errors.Is(err, datadir.ErrDamaged) {
		return // it is another kind of gap now
	}
	must(t, err)
	held, err := st.Bundles.File(f.Chapter, f.Table)
	must(t, err)
	for _, name := range f.Lacking(held) {
		b, err := sound.Bundles.ReadBundle(name)
		must(t, err)
		bundle, err := batch.ParseBundle(b)
		must(t, err)
		must(t, st.Bundles.Mend([]*batch.Bundle{bundle}))
	}
	_, err = st.Bundles.File(f.Chapter, f.Table)
	must(t, err)
}

func TestFlippedBitsAreFoundAndMendedAndNeverServed(t *testing.T) {
	script, original := newScript(20, 1000), simhost.NewDisk(0)
	sound := create(t, original.Mount())
	must(t, script.Play(sound, 0, 20))
	mended := 0
	for seed := range uint64(400) {
		d := simhost.NewDisk(seed)
		d.Restore(original.Snapshot())
		name := d.Rot()
		st := open(t, d.Mount())
		latest := st.Latest().Height
		if seed%2 == 0 {
			_, err := st.Scrub(1 << 30)
			must(t, err)
		} else if err := script.Verify(st, 0, latest); errors.Is(err, datadirtest.ErrWrong) {
			t.Fatalf("%s: %v", name, err)
		}
		mended += min(mendFrom(t, st, sound), 1)
		must(t, script.Play(st, latest, 20))
		if err := script.Verify(st, 0, 20); err != nil {
			t.Fatalf("seed %d, %s: %v", seed, name, err)
		}
	}
	if mended < 100 {
		t.Errorf("only %d flips made a gap", mended)
	}
}

func TestAnyLostFileIsMended(t *testing.T) {
	script, original := newScript(20, 100_000), simhost.NewDisk(0)
	sound := create(t, original.Mount())
	must(t, script.Play(sound, 0, 20))
	for _, name := range named(t, original.Mount(), "") {
		d := simhost.NewDisk(0)
		d.Restore(original.Snapshot())
		must(t, d.Mount().Remove(name))
		st := open(t, d.Mount())
		_, err := st.Scrub(1 << 30)
		must(t, err)
		mendFrom(t, st, sound)
		must(t, script.Play(st, st.Latest().Height, 20))
		if err := script.Verify(open(t, d.Mount()), 0, 20); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestDamageToALooseBundleSparesThoseAfterIt(t *testing.T) {
	script, d := newScript(12, 1000), simhost.NewDisk(1)
	st := create(t, d.Mount())
	var bundles []*batch.Bundle
	for _, o := range script.Blocks {
		bundles = append(bundles, o.Bundles...)
	}
	must(t, st.Bundles.Append(bundles))
	for _, offset := range []int64{0, 9, 100} { // its tag, its length and its body
		clone := simhost.NewDisk(1)
		clone.Restore(d.Snapshot())
		clone.FlipBit(named(t, d.Mount(), "bundles")[0], offset)
		if loose := open(t, clone.Mount()).Bundles.Loose(); len(loose) != len(bundles)-1 || loose[0] != bundles[1].Ref {
			t.Errorf("byte %d: %d of %d bundles are left", offset, len(loose), len(bundles))
		}
	}
}

func TestAReplayTakesEachBundleFromMemoryOnceAndThenFromTheDisk(t *testing.T) {
	bundles, d := []*batch.Bundle{{Ref: batch.Ref{Stream: 1}, Bytes: make([]byte, 1000)}}, simhost.NewDisk(1)
	must(t, create(t, d.Mount()).Bundles.Append(bundles))
	st := open(t, d.Mount())
	d.FlipBit(named(t, d.Mount(), "bundles")[0], 100)
	if got, err := st.Bundles.Read(bundles[0].Ref); err != nil || !bytes.Equal(got, bundles[0].Bytes) {
		t.Errorf("the first read went to the disk: %v", err)
	}
	if _, err := st.Bundles.Read(bundles[0].Ref); !errors.Is(err, datadir.ErrDamaged) {
		t.Errorf("the second read gave %v, not the damage", err)
	}
}

func TestAnInstalledCheckpointProvesAllHistory(t *testing.T) {
	script, sound := newScript(32, 1000), create(t, simhost.NewDisk(0).Mount())
	must(t, script.Play(sound, 0, 32))
	folder := simhost.NewDisk(1).Mount()
	st := open(t, folder)
	must(t, script.Play(st, 0, 7))
	theirs, err := sound.ReadCheckpoint(25)
	must(t, err)
	snapshot, err := datadir.ParseSnapshot(theirs.Bytes(), theirs.Hash)
	must(t, err)
	must(t, st.Install(snapshot))
	st = open(t, folder)
	must(t, script.Play(st, 25, 32))
	must(t, errors.Join(script.Verify(st, 0, 5), script.Verify(st, 25, 32)))
	if err := script.Verify(st, 10, 15); !errors.Is(err, datadir.ErrMissing) || st.Latest() != sound.Latest() {
		t.Fatalf("a read in the gap gave %v, at checkpoint %v", err, st.Latest())
	}
	mendFrom(t, st, sound)
	must(t, script.Verify(st, 0, 32))
	if loose := st.Bundles.Loose(); len(loose) != 2 {
		t.Errorf("%d bundles are loose, want those of the last two blocks", len(loose))
	}
}

func TestAFullDiskRefusesBundlesAndKeepsVotesAndCheckpointsGoing(t *testing.T) {
	script, d := newScript(100, 100_000), simhost.NewDisk(1)
	d.SetCapacity(16 << 20)
	st := create(t, d.Mount())
	var stored uint64
	for _, o := range script.Blocks[:90] {
		if err := st.Bundles.Append(o.Bundles); err == nil && stored == o.Height-1 {
			stored++
		} else if err != nil && !errors.Is(err, datadir.ErrFull) {
			t.Fatal(err)
		}
		must(t, errors.Join(script.Execute(st, o), st.Votes.Append([]datadir.VoteRecord{{Height: o.Height, Data: make([]byte, 5000)}}), st.Tend()))
	}
	if stored < 20 || stored > 50 {
		t.Fatalf("%d blocks of 300 KB fitted in 16 MB", stored)
	}
	must(t, script.Verify(st, 0, stored))
	must(t, st.Trim(90, 90))
	must(t, script.Play(st, 90, 100))
	must(t, script.Verify(st, 90, 100))
}

func TestABrokerThatLeavesOutAChapterOffersOnlyStableCheckpoints(t *testing.T) {
	script, d := newScript(15, 100), simhost.NewDisk(1)
	st := create(t, d.Mount())
	must(t, script.Play(st, 0, 10))
	free, total, err := d.Mount().Space()
	must(t, err)
	d.SetCapacity(total - free + 100_000)
	for _, o := range script.Blocks[10:] {
		must(t, script.Execute(st, o))
	}
	must(t, st.Trim(0, 10))
	if offers := st.Offers(); st.Latest().Height != 15 || len(offers) != 2 || offers[0].Height != 10 {
		t.Errorf("at checkpoint %d, it offers %v", st.Latest().Height, offers)
	}
}

func TestTheBallastMakesRoomWhenAnotherProgramFillsTheDisk(t *testing.T) {
	script, d := newScript(10, 100), simhost.NewDisk(1)
	d.SetCapacity(32 << 20)
	st := create(t, d.Mount())
	must(t, st.Tend())
	free, _, err := d.Mount().Space()
	must(t, err)
	must(t, disk.Publish(d.Mount(), "other", func(f disk.File) error { return f.Allocate(free) }))
	must(t, script.Play(st, 0, 10))
}

func TestAFailedSyncFailsEveryLaterAppend(t *testing.T) {
	script, d := newScript(6, 100), simhost.NewDisk(1)
	st := create(t, d.Mount())
	must(t, st.Tend())
	d.FailSyncAt(1)
	for _, o := range script.Blocks[4:] {
		if err := st.Bundles.Append(o.Bundles); err == nil || errors.Is(err, datadir.ErrFull) || len(st.Bundles.Loose()) > 0 {
			t.Errorf("height %d: %v", o.Height, err)
		}
	}
}

func TestWhatRecoveryFindsAfterAFailedSyncIsDurable(t *testing.T) {
	script, d := newScript(4, 10_000), simhost.NewDisk(1)
	st := create(t, d.Mount())
	must(t, st.Tend())
	d.FailSyncAt(1)
	bundlesErr := st.Bundles.Append(script.Blocks[3].Bundles)
	d.FailSyncAt(1)
	if st.Votes.Append([]datadir.VoteRecord{{Height: 1, Data: make([]byte, 10_000)}}) == nil || bundlesErr == nil {
		t.Fatal("a failed sync went unnoticed")
	}
	for _, when := range []string{"a restart", "a power loss"} {
		st = open(t, d.Mount())
		votes := 0
		for _, err := range st.Votes.Scan(1) {
			must(t, err)
			votes++
		}
		if loose := len(st.Bundles.Loose()); loose != 1 || votes != 1 || st.Votes.MustRejoin() {
			t.Errorf("after %s: %d bundles, %d votes, marked %v", when, loose, votes, st.Votes.MustRejoin())
		}
		d.PowerLoss()
	}
}

// copying is a file system that copies on write, and so can be too full to write within a file.
type copying struct {
	disk.FS
	full *bool
}

type copyingFile struct {
	disk.File
	full *bool
}

func (c copying) Open(name string, mode disk.Mode) (disk.File, error) {
	f, err := c.FS.Open(name, mode)
	return copyingFile{f, c.full}, err
}

func (f copyingFile) WriteAt(b []byte, offset int64) (int, error) {
	if *f.full {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(b, offset)
}

func TestABundleThatIsSyncedAfterManyRefusedWritesSurvivesARestart(t *testing.T) {
	d, full := simhost.NewDisk(1), false
	s, err := datadir.OpenStore(copying{d.Mount(), &full}, cluster, 0)
	must(t, err)
	write := func(number uint64, size int) error {
		return s.Append([]*batch.Bundle{{Ref: batch.Ref{Number: number}, Bytes: make([]byte, size)}})
	}
	// Segments grow with what is kept.
	for number, used := uint64(1), int64(0); s.Usage().Bundles-used < 64<<20; number++ {
		used = s.Usage().Bundles
		must(t, write(number, 1<<20-1<<10))
	}
	full = true
	for range 40 {
		if err := write(0, 1<<20); !errors.Is(err, datadir.ErrFull) {
			t.Fatal(err)
		}
	}
	full = false
	must(t, write(0, 1))
	if d.PowerLoss(); !openStore(t, d).Has(batch.Ref{}) {
		t.Error("it is gone")
	}
}
