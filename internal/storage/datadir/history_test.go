package datadir_test

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
)

func TestEveryOffsetCanBeReadAndFoundByTime(t *testing.T) {
	script, st := newScript(43, 100), create(t, simhost.NewDisk(1).Mount())
	must(t, script.Play(st, 0, 43))
	for number, events := range script.Events {
		id := datadirtest.Lane(number)
		for offset, want := range events {
			run, err := st.History.ReadLane(id, uint64(offset), 1)
			if err != nil || len(run.Entries) != 1 || run.Entries[0].Chain != want.Chain {
				t.Fatalf("lane %d, offset %d: %d entries, %v", number, offset, len(run.Entries), err)
			}
			if head, err := st.History.HeadAt(id, uint64(offset+1)); err != nil || head != run.After() {
				t.Fatalf("lane %d, after offset %d: %+v, %v", number, offset, head, err)
			}
			for _, at := range []int64{want.Origin.Time, want.Origin.Time + 1} {
				first, _ := slices.BinarySearchFunc(events, at, func(e lane.Entry, at int64) int { return int(e.Origin.Time - at) })
				if got, err := st.History.OffsetAt(id, at); err != nil || got != uint64(first) {
					t.Fatalf("lane %d: offset %d at time %d, %v; want %d", number, got, at, err, first)
				}
			}
			source, err := st.History.SourceOf(id, uint64(offset))
			if err != nil || source.Batch.Events[source.Index].Digest != want.Digest || script.Blocks[source.Height-1].Time != want.Origin.Time {
				t.Fatalf("lane %d, offset %d: wrong source, %v", number, offset, err)
			}
			before, beforeErr := st.History.EndAt(id, source.Height-1)
			after, err := st.History.EndAt(id, source.Height)
			if err != nil || beforeErr != nil || before > uint64(offset) || after <= uint64(offset) {
				t.Fatalf("lane %d, offset %d: its block runs from %d to %d, %v, %v", number, offset, before, after, beforeErr, err)
			}
		}
		end := uint64(len(events))
		if run, err := st.History.ReadLane(id, end, 1); err != nil || len(run.Entries) > 0 || run.Before.Chain != events[end-1].Chain {
			t.Errorf("at the end of lane %d: %+v, %v", number, run, err)
		}
		if _, err := st.History.ReadLane(id, end+1, 1); !errors.Is(err, datadir.ErrMissing) {
			t.Errorf("past the end of lane %d: %v", number, err)
		}
	}
}

func TestRecordsComeOnceAndInOrder(t *testing.T) {
	script, st := newScript(23, 10), create(t, simhost.NewDisk(1).Mount())
	must(t, script.Play(st, 0, 23))
	start, err := st.History.HeightBefore(1, script.Blocks[7].Time)
	if err != nil || start != 5 {
		t.Fatalf("height 8 is in the chapter after %d, %v; want 5", start, err)
	}
	next := uint64(8)
	for above := uint64(7); above < 23; {
		records, through, err := st.History.Records(1, above)
		must(t, err)
		for _, r := range records {
			if r.Height != next {
				t.Fatalf("got the record of height %d, want %d", r.Height, next)
			}
			next++
		}
		if above = through; next != through+1 {
			t.Fatalf("a page through %d ended at %d", through, next-1)
		}
	}
}

func TestBrokersAgreeOnACheckpointHoweverBundlesArrived(t *testing.T) {
	script := newScript(20, 100)
	a, b := create(t, simhost.NewDisk(1).Mount()), create(t, simhost.NewDisk(2).Mount())
	must(t, script.Play(a, 0, 20))
	for _, o := range slices.Backward(script.Blocks[:12]) {
		must(t, b.Bundles.Append(o.Bundles))
	}
	for _, o := range script.Blocks {
		must(t, script.Execute(b, o))
	}
	if a.Latest() != b.Latest() {
		t.Errorf("checkpoints differ: %v and %v", a.Latest(), b.Latest())
	}
	must(t, script.Verify(b, 0, 12))
	if err := script.Verify(b, 12, 13); !errors.Is(err, datadir.ErrMissing) {
		t.Errorf("a read in a gap gave %v", err)
	}
}

func TestRetentionBoundsTheDiskAndNeverJumps(t *testing.T) {
	script, folder := newScript(400, 40_000), simhost.NewDisk(1).Mount()
	st := create(t, folder)
	held := script.Blocks[399].Bundles
	must(t, st.Bundles.Append(held))
	for height := uint64(10); height < 400; height += 10 {
		script.Blocks[height-1].Floor = max(height, 20) - 20
		must(t, script.Play(st, height-10, height))
		must(t, st.Trim(st.History.Floor(), height))
		for range 10 {
			must(t, st.Tend())
		}
	}
	st = open(t, folder)
	if free, total, _ := folder.Space(); total-free-ballastBytes(t, folder) > 10<<20 || len(named(t, folder, "")) > 24 {
		t.Errorf("2.4 MB of history takes %d bytes, in %v", total-free, named(t, folder, ""))
	}
	must(t, script.Verify(st, 370, 390))
	start := script.End(0, 370)
	if _, err := st.History.ReadLane(datadirtest.Lane(0), start-1, 1); !errors.Is(err, datadir.ErrTrimmed) {
		t.Errorf("a read below the start gave %v", err)
	}
	if _, _, err := st.History.Records(1, 369); !errors.Is(err, datadir.ErrTrimmed) {
		t.Errorf("records below the floor gave %v", err)
	}
	if got, err := st.History.OffsetAt(datadirtest.Lane(0), 0); err != nil || got != start {
		t.Errorf("the earliest offset is %d, %v; want %d", got, err, start)
	}
	if got, err := st.Bundles.Read(held[0].Ref); err != nil || !bytes.Equal(got, held[0].Bytes) {
		t.Errorf("retention took an unordered bundle: %v", err)
	}
}

func TestNothingAboveTheStableCheckpointIsTrimmed(t *testing.T) {
	script, st := newScript(30, 100_000), create(t, simhost.NewDisk(1).Mount())
	must(t, script.Play(st, 0, 30))
	must(t, st.Trim(25, 10))
	must(t, script.Verify(st, 10, 30))
	if _, err := st.ReadCheckpoint(10); err != nil {
		t.Errorf("the stable checkpoint is gone: %v", err)
	}
}

func TestReadersSeeNoGapWhileChaptersMoveToDisk(t *testing.T) {
	script, st := newScript(200, 10), create(t, simhost.NewDisk(1).Mount())
	played := make(chan uint64, 8)
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for height := range played {
				if err := script.Verify(st, max(height, 8)-8, height); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for height := range uint64(200) {
		must(t, script.Play(st, height, height+1))
		played <- height + 1
	}
	close(played)
	readers.Wait()
}

func TestOneReadOfAQuietLaneSpansChapters(t *testing.T) {
	script, st := newScript(23, 10), create(t, simhost.NewDisk(1).Mount())
	must(t, script.Play(st, 0, 23))
	events := script.Events[0]
	run, err := st.History.ReadLane(datadirtest.Lane(0), 0, 1<<20)
	if err != nil || run.After().Chain != events[len(events)-1].Chain {
		t.Fatalf("it gave %d events of %d, %v", len(run.Entries), len(events), err)
	}
	// Still no more than was asked for.
	count := int(script.End(0, 17))
	maxBytes := 0
	for _, e := range events[:count] {
		maxBytes += len(e.Event)
	}
	if run, err = st.History.ReadLane(datadirtest.Lane(0), 0, maxBytes); err != nil || len(run.Entries) < count/2 || len(run.Entries) > count {
		t.Fatalf("it gave %d events for the bytes of %d, %v", len(run.Entries), count, err)
	}
}

// A reader pays only for what a read gives.
func TestAReadFetchesNoEventThatItLeavesOut(t *testing.T) {
	const large = 100_000
	folder := &countedReads{FS: simhost.NewDisk(1).Mount()}
	script, st := newScript(7, large), create(t, folder)
	must(t, script.Play(st, 0, 7))
	folder.bytes = 0
	// The event after this empty one is large.
	if run, err := st.History.ReadLane(datadirtest.Lane(1), 1, 1000); err != nil || len(run.Entries) != 1 || folder.bytes >= large {
		t.Errorf("it read %d bytes for %d events, %v", folder.bytes, len(run.Entries), err)
	}
}

type countedReads struct {
	disk.FS
	bytes int
}

func (c *countedReads) Open(name string, mode disk.Mode) (disk.File, error) {
	f, err := c.FS.Open(name, mode)
	return countedFile{f, c}, err
}

func (c *countedReads) Create(name string, mode disk.Mode) (disk.File, error) {
	f, err := c.FS.Create(name, mode)
	return countedFile{f, c}, err
}

type countedFile struct {
	disk.File
	folder *countedReads
}

func (f countedFile) ReadAt(b []byte, offset int64) (int, error) {
	f.folder.bytes += len(b)
	return f.File.ReadAt(b, offset)
}

// Any member can pull a bundle that nobody has, and pays little for it.
func TestASecondSearchForAnUnknownBundleReadsNoChapter(t *testing.T) {
	const blocks = 150 // in more chapters than are cached for readers
	folder := &countedReads{FS: simhost.NewDisk(1).Mount()}
	st := create(t, folder)
	must(t, newScript(blocks, 1).Play(st, 0, blocks))
	for range 2 {
		folder.bytes = 0
		_, err := st.Bundles.Name(batch.Ref{Stream: 1 << 40})
		must(t, err)
	}
	if folder.bytes > 0 {
		t.Errorf("it read %d bytes", folder.bytes)
	}
}
