package chapter_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// withHoles returns the extract of a step of five bundles, each with two events of both lanes, that lacks the second and fourth.
func withHoles(t testing.TB) (*chapter.Summary, []byte, lost.Set) {
	l, draft := statetest.New(identitytest.New(4, 1).Cheap()), chapter.NewDraft(nil)
	var batches []extract.Appended
	var last *state.Outcome
	l.Executed = func(_ *control.Decided, o *state.Outcome) {
		draft.Add(chapter.Block{Height: o.Height, Time: o.Time, Bundles: o.Bundles, Grown: o.Grown, HeightHashed: o.HeightHashed, Digests: o.Digests, Seals: o.Seals})
		for _, bundle := range o.Bundles {
			batches = append(batches, extract.Appended{Batch: &bundle.Batches[0], Member: 2, Block: draft.Table.At(len(batches)).Block})
		}
		last = o
	}
	p := l.OpenProducer(2, "")
	for range 5 {
		l.Send(p.Next(statetest.Event(0, "a"), statetest.Event(1, "b"), statetest.Event(0, "c"), statetest.Event(1, "d")))
	}
	for !last.Checkpoint {
		l.Advance(time.Second)
		l.Execute(nil)
	}
	encoded, index := draft.Encode(proof.Hash{})
	whole, err := chapter.ParseSummary(encoded)
	must(t, err)
	part := func(s chapter.Span) []byte { return index[s.Offset:][:s.Length] }
	gone := whole.Stretches(whole.AllRows(), part(whole.AllRows()), func(bundle uint32) bool { return bundle%2 == 1 })
	x, voted := chapter.NewExtractor(last.Seals[0], whole), lost.Set{}
	for i, b := range batches {
		if events := gone[uint32(i)]; events == nil {
			x.AddBatch(b)
		} else {
			x.AddLost(b.Block, chapter.Digests(part(whole.Digests)).Of(uint32(i), 1), events)
			voted.Ranges = append(voted.Ranges, events[0].From(0), events[1].From(0))
		}
	}
	summary, body, err := x.Finish()
	must(t, err)
	return summary, body, lost.Union(voted)
}

func TestAnExtractsHolesMustHaveBeenVoted(t *testing.T) {
	summary, body, voted := withHoles(t)
	if _, got, err := chapter.CheckExtract(summary, body, nil, voted); !bytes.Equal(got, body) {
		t.Fatalf("a sound extract gives another, or %v", err)
	}
	for i := range voted.Ranges {
		for name, edit := range map[string]func(*lost.Range){
			"ends early":   func(r *lost.Range) { r.To-- },
			"begins late":  func(r *lost.Range) { r.From++ },
			"another hash": func(r *lost.Range) { r.Before[0] ^= 1 },
		} {
			other := lost.Set{Ranges: slices.Clone(voted.Ranges)}
			edit(&other.Ranges[i])
			if _, _, err := chapter.CheckExtract(summary, body, nil, other); !errors.Is(err, chapter.ErrUnsealed) {
				t.Errorf("range %d of the vote %s, and the check gives %v", i, name, err)
			}
		}
	}
}

// A peer may change any byte, and make the hashes of its pieces fit.
func TestNoChangeToAnExtractWithHolesPasses(t *testing.T) {
	sound, body, voted := withHoles(t)
	file := slices.Concat(sound.Bytes, body)
	for bit := range 8 * len(file) {
		changed := slices.Clone(file)
		changed[bit/8] ^= 1 << (bit % 8)
		summary, err := chapter.ParseExtractSummary(changed[:len(sound.Bytes)], 1, extract.Last(sound.Seals[0]))
		if err != nil {
			continue
		}
		if summary, body, err := chapter.CheckExtract(summary, changed[len(sound.Bytes):], nil, voted); err == nil && !bytes.Equal(slices.Concat(summary.Bytes, body), file) {
			t.Fatalf("a change to byte %d of %d is kept; the summary has %d", bit/8, len(file), len(sound.Bytes))
		}
	}
}

func TestAnExtractWithHolesCanBeCutBetweenAnyTwoEvents(t *testing.T) {
	whole, wholeBody, voted := withHoles(t)
	summary, body := whole, wholeBody
	for events := uint64(1); events <= 20; events++ {
		cut := &wire.Cut{Starts: []uint64{(events + 1) / 2, events / 2}}
		var err error
		summary, body, err = chapter.CutExtract(summary, body, cut)
		must(t, err)
		_, atOnce, err := chapter.CutExtract(whole, wholeBody, cut)
		must(t, err)
		_, checked, err := chapter.CheckExtract(summary, body, cut, voted)
		if must(t, err); !bytes.Equal(atOnce, body) || !bytes.Equal(checked, body) || summary.Events() != int64(20-events) {
			t.Fatalf("the cuts after %d events differ, and one has %d", events, summary.Events())
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func FuzzExtract(f *testing.F) {
	sound, soundBody, voted := withHoles(f)
	f.Add(sound.Bytes, soundBody)
	f.Fuzz(func(t *testing.T, encoded, body []byte) {
		summary, err := chapter.ParseExtractSummary(encoded, 1, extract.Last(sound.Seals[0]))
		if err != nil {
			return
		}
		if summary, body, err := chapter.CheckExtract(summary, body, nil, voted); err == nil && (!bytes.Equal(summary.Bytes, sound.Bytes) || !bytes.Equal(body, soundBody)) {
			t.Error("another extract passes under the same seal")
		}
	})
}
