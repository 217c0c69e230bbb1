package datadir_test

import (
	"errors"
	"math"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
)

func extractOf(t *testing.T, st *datadir.Dir, height uint64) (*chapter.Summary, []byte) {
	t.Helper()
	summary, summaryErr := st.Summary(heldLane.Topic, height)
	body, bodyErr := st.ReadPiece(heldLane.Topic, height, 0)
	must(t, errors.Join(summaryErr, bodyErr))
	return summary, body
}

// repairBesideALiar fills the gaps in extracts, each with a hollow copy if that passes, and else with a peer's.
func repairBesideALiar(t *testing.T, st, peer *datadir.Dir) {
	t.Helper()
	for range 100 {
		extractAll(t, st)
		gaps, err := st.ExtractGaps()
		if must(t, err); len(gaps) == 0 {
			return
		}
		for _, gap := range gaps {
			sound, soundBody := extractOf(t, peer, gap.Height)
			if _, _, err := gap.Check(sound, soundBody); err != nil {
				t.Fatalf("an honest peer's extract at %d gives %v", gap.Height, err)
			}
			summary, body, err := gap.Check(hollowOut(t, sound, soundBody))
			if err != nil {
				summary, body = sound, soundBody
			}
			must(t, st.PutExtract(summary, body))
		}
	}
	t.Fatal("repair does not end")
}

// executeTheRest adds the blocks that follow a folder's checkpoint.
func executeTheRest(t *testing.T, script *datadirtest.Script, st *datadir.Dir) {
	t.Helper()
	if st.Latest().Height == uint64(len(script.Blocks)) {
		t.Fatal("no block follows the checkpoint")
	}
	must(t, script.Play(st, st.Latest().Height, uint64(len(script.Blocks))))
}

func TestAnExtractOfEarlierRulesWithoutItsEventsIsRefused(t *testing.T) {
	for _, rules := range []identity.Rules{2, identity.ThirdRules} {
		script, times := twoTopicsUnder(rules, 41)
		st, peer, last := create(t, simhost.NewDisk(1).Mount()), create(t, simhost.NewDisk(2).Mount()), lastCheckpoint(script)
		must(t, playAndExtract(script, peer))
		snapshot, err := peer.ReadCheckpoint(last.Height)
		must(t, errors.Join(err, st.Install(snapshot)))
		executeTheRest(t, script, st)
		for gap, _, _ := st.NextGap(last.Height + 1); gap.Height > last.Floors.Chapters; gap, _, _ = st.NextGap(last.Height + 1) {
			if gap.Absent {
				copyChapter(t, st, peer, gap)
			} else {
				copyBundles(t, st, peer, gap.Height)
			}
		}
		repairBesideALiar(t, st, peer)
		expectHeld(t, st, times)
	}
}

func TestHollowExtractsOnDiskBecomeGapsAfterAStart(t *testing.T) {
	script, times := twoTopicsUnder(identity.ThirdRules, 41)
	d, peer := simhost.NewDisk(1), create(t, simhost.NewDisk(2).Mount())
	st := create(t, d.Mount())
	must(t, errors.Join(playAndExtract(script, st), playAndExtract(script, peer)))
	for _, o := range script.Blocks[:st.History.Floor()] {
		if len(o.Seals) > 0 && o.Seals[1].Disk > 0 {
			sound, body := extractOf(t, peer, o.Height)
			must(t, st.PutExtract(hollowOut(t, sound, body)))
		}
	}
	st = open(t, d.Mount())
	executeTheRest(t, script, st)
	repairBesideALiar(t, st, peer)
	expectHeld(t, st, times)
}

func TestInspectFindsHollowExtracts(t *testing.T) { inspectHollow(t, math.MaxInt) }

// Only the state says where a topic's oldest extract must start.
func TestAHollowExtractNeverCountsAsPresent(t *testing.T) {
	inspectHollow(t, 1)
}

// inspectHollow expects a problem in a folder whose first so many extracts are hollow.
func inspectHollow(t *testing.T, count int) {
	script, _ := twoTopicsUnder(identity.ThirdRules, 41)
	d := simhost.NewDisk(1)
	st := create(t, d.Mount())
	must(t, playAndExtract(script, st))
	for _, o := range script.Blocks[:st.History.Floor()] {
		if len(o.Seals) > 0 && o.Seals[1].Disk > 0 && count > 0 {
			count--
			sound, body := extractOf(t, st, o.Height)
			must(t, st.PutExtract(hollowOut(t, sound, body)))
		}
	}
	if found, err := datadir.Inspect(d.Mount(), func(_, _ int) error { return nil }); err != nil || len(found.Problems) == 0 {
		t.Errorf("a folder of hollow extracts has %+v: %v", found, err)
	}
}
