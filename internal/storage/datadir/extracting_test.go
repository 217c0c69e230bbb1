package datadir_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
)

// leave has another program take all but so many free bytes.
func leave(t *testing.T, st *datadir.Dir, d *simhost.Disk, bytes int64) {
	t.Helper()
	free, _, err := d.Mount().Space()
	must(t, errors.Join(err, disk.Publish(d.Mount(), "other", func(f disk.File) error { return f.Allocate(free - bytes) }), st.Tend()))
}

func extractAll(t *testing.T, st *datadir.Dir) {
	t.Helper()
	for range 100 {
		_, err := st.Extract()
		must(t, err)
	}
}

func lastCheckpoint(script *datadirtest.Script) *state.Outcome {
	for _, o := range slices.Backward(script.Blocks) {
		if o.Checkpoint {
			return o
		}
	}
	return nil
}

func TestAFewKeptEventsDoNotHoldExpiredChaptersOnADiskWithoutItsReserve(t *testing.T) {
	script, times := twoTopics()
	d, last := simhost.NewDisk(1), lastCheckpoint(script)
	d.SetCapacity(256 << 20)
	st := create(t, d.Mount())
	must(t, errors.Join(script.Play(st, 0, last.Height), st.Tend()))
	leave(t, st, d, 0)
	if extractAll(t, st); st.History.Floor() != last.Floors.Chapters {
		t.Fatalf("chapters are kept from %d, and have expired up to %d", st.History.Floor(), last.Floors.Chapters)
	}
	must(t, st.Trim(st.History.Floor(), last.Height))
	expectHeld(t, st, times)
}

// The broker stored every bundle, and jumped over all chapters but the last. Its bundles may
// be the only honest copies, for as long as no peer has made the extracts.
func TestALowDiskGivesUpSkippedBundlesOnlyOnceAPeerHasTheirExtracts(t *testing.T) {
	script, _ := twoTopics()
	d, last, peer := simhost.NewDisk(1), lastCheckpoint(script), create(t, simhost.NewDisk(2).Mount())
	d.SetCapacity(256 << 20)
	st := create(t, d.Mount())
	for _, o := range script.Blocks {
		must(t, st.Bundles.Append(o.Bundles))
	}
	must(t, playAndExtract(script, peer))
	snapshot, err := peer.ReadCheckpoint(last.Height)
	must(t, errors.Join(err, st.Install(snapshot)))
	for gap, _, _ := st.NextGap(last.Height + 1); gap.Height > last.Floors.Chapters; gap, _, _ = st.NextGap(gap.Height) {
		if gap.Absent {
			copyChapter(t, st, peer, gap)
			gap.Height++
		}
	}
	leave(t, st, d, 0)
	if extractAll(t, st); !st.IsLow() || st.History.Floor() > last.Floors.All {
		t.Fatalf("the floor has risen from %d to %d, with %+v", last.Floors.All, st.History.Floor(), st.Usage())
	}

	gaps, err := st.ExtractGaps()
	must(t, err)
	summary, summaryErr := peer.Summary(gaps[0].Topic, gaps[0].Height)
	body, bodyErr := peer.ReadPiece(gaps[0].Topic, gaps[0].Height, 0)
	must(t, errors.Join(summaryErr, bodyErr))
	if err := st.PutExtract(summary, body); !errors.Is(err, datadir.ErrFull) {
		t.Fatalf("storing a peer's extract gave %v", err)
	}
	if extractAll(t, st); st.History.Floor() != last.Floors.Chapters {
		t.Errorf("with no room for the extracts, the floor stays at %d of %d", st.History.Floor(), last.Floors.Chapters)
	}
}

func TestTheScrubReachesExtractsWhileHistoryGrowsFasterThanItReads(t *testing.T) {
	script, _ := twoTopicsFor(400)
	d := simhost.NewDisk(1)
	st, damaged := create(t, d.Mount()), false
	for _, o := range script.Blocks {
		must(t, script.Play(st, o.Height-1, o.Height))
		extractAll(t, st)
		if names := named(t, d.Mount(), "extract-2-"); len(names) > 2 {
			damaged = damaged || d.FlipBit(names[0], 20)
			if _, err := st.Scrub(1); err != nil || st.Usage().MissingBlocks > 0 {
				must(t, err)
				return
			}
		}
	}
	t.Errorf("damage to an extract was not found in %d blocks: %+v", len(script.Blocks), st.Usage())
}
