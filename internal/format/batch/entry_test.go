package batch_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/format/batch"
)

func TestAnEntryHoldsTheLastRunsWhateverTheirNumbers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var entry batch.Entry
		var want []batch.KeptRun
		for range rapid.IntRange(1, 9).Draw(t, "runs") {
			r := batch.KeptRun{
				Epoch: rapid.Uint16().Draw(t, "epoch"), First: rapid.Uint32Max(batch.Sequences-1).Draw(t, "first"),
				Events: rapid.Uint32Range(1, batch.MaxEvents).Draw(t, "events"), Offset: rapid.Uint64().Draw(t, "offset"),
				Note: batch.Note{rapid.Byte().Draw(t, "note"), 7: 1},
			}
			entry, want = entry.With(r), append(want, r)
			if got := entry.Runs(nil); !slices.Equal(got, want[max(len(want)-batch.KeptRuns, 0):]) {
				t.Fatalf("got %v of %v", got, want)
			}
			if entry.Stamp() != batch.StampOf(r.Epoch, batch.Next(r.First, r.Events)) {
				t.Fatalf("stamp %x after %v", entry.Stamp(), r)
			}
		}
	})
}

func TestAnEntryKeepsEveryRivalWithinItsBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var entry batch.Entry
		var all []batch.KeptRun
		var first uint32
		for n := range uint64(40) {
			first += min(rapid.Uint32Max(3).Draw(t, "step"), 1)
			all = append(all, batch.KeptRun{First: first, Events: 1, Offset: n})
			entry = entry.WithRivals(all[n])
			got, want := batch.Rivals(entry.Runs(nil)), batch.Rivals(all)
			if len(want) <= batch.MaxRivals && !slices.Equal(got, want) || len(entry.Runs(nil)) > batch.KeptRuns+batch.MaxRivals {
				t.Fatalf("got %v of %v", got, want)
			}
		}
	})
}

func FuzzEntry(f *testing.F) {
	run := batch.KeptRun{Epoch: 1, First: 7, Events: 2, Offset: 300}
	f.Add([]byte(batch.Entry{}.With(run).With(run)))
	f.Fuzz(func(t *testing.T, input []byte) {
		if runs := batch.Entry(input).With(run).Runs(nil); len(runs) > batch.KeptRuns || runs[len(runs)-1] != run {
			t.Errorf("got %v", runs)
		}
	})
}
