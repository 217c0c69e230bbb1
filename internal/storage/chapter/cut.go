package chapter

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A cut extract has only the end of its step. Its seal still proves it: the hashes of batches and of lanes
// only grow, so values from which the rest leads to the seal are true, whoever supplies them.

// skipped stands for the batches and events that a cut extract lacks. It is immutable.
type skipped struct {
	batches []byte // as in an open seal
	count   uint64
	places  extract.Places // of the events that the first batch here lacks
}

// Skipped returns the peaks over the batches that a cut extract lacks, their number, and the places that its first one lacks.
func (s *Summary) Skipped() (proof.Peaks, uint64, extract.Places) {
	return s.skipped.batches, s.skipped.count, slices.Clip(s.skipped.places)
}

// resume starts after what a summary, which may be a peer's, says is skipped.
func (x *Extractor) resume(s skipped) {
	switch trees := extract.HasTrees(x.got); {
	case trees && !proof.Peaks(s.batches).Fit(s.count):
		s, x.broken = skipped{}, true
	case !trees && len(s.batches) == proof.Size:
		s = skipped{batches: s.batches}
	case !trees:
		s = skipped{}
	}
	x.draft.cut, x.draft.skipped = true, skipped{batches: s.batches, count: s.count}
	x.got.Batches, x.got.BatchCount, x.places = slices.Clone(s.batches), s.count, slices.Clone(s.places)
}

// CutIn returns the floor that lies inside an extract's step, or nil.
func (s *Summary) CutIn(floors *wire.Floors) *wire.Cut {
	if cut := CutOf(floors, s.Topic); cut != nil && s.After < cut.Height && cut.Height <= s.Height {
		return cut
	}
	return nil
}

// CutOf returns a topic's floor if that lies inside a step, or nil.
func CutOf(floors *wire.Floors, topic wire.TopicID) *wire.Cut {
	for _, cut := range floors.GetCuts() {
		if wire.TopicID(cut.Topic) == topic {
			return cut
		}
	}
	return nil
}

// HasBelow reports whether an extract has events below a cut, which may be nil.
func (s *Summary) HasBelow(cut *wire.Cut) bool {
	return slices.ContainsFunc(s.lanes, func(l laneSummary) bool { return l.start.End < min(StartOf(cut, l.id), l.end.End) })
}

func (s *Summary) hasAllAbove(cut *wire.Cut) bool {
	if cut == nil {
		return !s.Cut && uint64(s.Events()) >= s.Seals[0].Events
	}
	return !slices.ContainsFunc(s.lanes, func(l laneSummary) bool { return l.start.End > StartOf(cut, l.id) })
}

// StartOf returns a lane's first offset above a cut, or 0 if that is nil.
func StartOf(cut *wire.Cut, id lane.ID) uint64 { return lane.At(cut.GetStarts(), id.Number) }

// CutAt returns the number of a topic's events that come before a cut extract, or 0 for a whole one.
func (s *Summary) CutAt() (events uint64) {
	if s.Cut {
		for _, l := range s.lanes {
			events += l.start.End
		}
	}
	return events
}

// CutExtract returns an extract without its events below a cut. Those that share a batch with a kept one leave their leaves.
func CutExtract(s *Summary, body []byte, cut *wire.Cut) (*Summary, []byte, error) {
	x := NewExtractor(s.Seals[0], s)
	x.draft.cut = true
	return x.rebuild(s, body, func(b extract.Appended) {
		origin, needed := b.Origin(b.Member, b.Session), x.draft.Table.Len() > 0
		for i := range b.Events {
			item := &b.Events[i]
			if item.Event == nil {
				continue
			}
			if l := x.draft.lane(item.Lane); l.count() == 0 && l.end.End < StartOf(cut, item.Lane) {
				x.places, l.end = x.places.With(i, l.end.End), l.end.Next(origin, &item.Leaf)
				l.start, item.Lane = l.end, lane.ID{}
			} else {
				needed = true
			}
		}
		if needed {
			x.AddBatch(b)
		} else {
			x.seal(b)
			x.noteSkipped()
		}
	}, func(h hole) { x.cutHole(h, cut) })
}

func (x *Extractor) noteSkipped() {
	x.draft.skipped = skipped{batches: slices.Clone(x.got.Batches), count: x.got.BatchCount}
}

func (x *Extractor) cutHole(h hole, cut *wire.Cut) {
	var kept []Stretch
	for _, s := range h.events {
		if l, below := x.draft.lane(s.Lane), int(s.From(StartOf(cut, s.Lane)).From-s.Before.End); l.count() == 0 && below > 0 {
			l.end = lane.Head{End: l.end.End + uint64(below), Chain: s.Rows.At(below - 1).Chain}
			l.start, s.Rows = l.end, s.Rows[below*RowSize:]
		}
		if len(s.Rows) > 0 {
			kept = append(kept, s)
		}
	}
	if h.events = kept; len(kept) > 0 || x.draft.Table.Len() > 0 {
		x.addHole(h)
	} else {
		x.sealHole(h)
		x.noteSkipped()
	}
}
