package datadir

import (
	"cmp"
	"errors"

	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// Without a chapter, nothing says which of its bundles' events were appended, or when. The summaries on either side
// still tell which offsets and steps it had, so the members can vote those lost with it.

// pastLost returns the newest chapter, from one on down, that is here or is not voted lost. It does not block.
func (h *History) pastLost(gap Gap) Gap {
	for {
		run, voted := h.lostAround(gap.Height)
		if _, here := h.catalog.present().at(gap.Height); !voted || here {
			return gap
		}
		gap.Height, gap.Hash = run.After, run.Previous
	}
}

// lostAround returns the run of chapters that is voted lost, and that has a block. It does not block.
func (h *History) lostAround(height uint64) (lost.Steps, bool) {
	return h.Voted().StepsAround(lost.Chapters, height)
}

// hadSteps reports whether a topic lost anything above a height with some chapters.
func (h *History) hadSteps(topic wire.TopicID, above uint64, run lost.Steps) bool {
	steps, ok := h.Voted().StepsAround(topic, above+1)
	return ok && steps.Height <= run.Height
}

// spanOver is find for a goal that is met in lost chapters, given the span that follows them.
func (h *History) spanOver(run lost.Steps, id lane.ID, met Goal, next laneSpan, floor uint64) (laneSpan, error) {
	if p, err := h.extracts.find(id, met, next, floor); err == nil || !IsAbsent(err) {
		return p, err
	}
	p := laneSpan{Extent: chapter.Extent{Bounds: chapter.Bounds{After: h.FloorOf(id.Topic), Height: next.After}, Start: next.Start, End: next.Start}, payloadIndex: &payloadIndex{}}
	older, err := h.summaryBelow(id.Topic, max(h.pastLost(Gap{Height: next.After}).Height, h.extracts.kept(id.Topic).top()), floor)
	if err != nil {
		return p, err
	}
	if older != nil {
		before, _ := older.Lane(id)
		if p.After, p.Start = older.Height, before.End; met(before.End, before.Height, before.Time) {
			return laneSpan{}, ErrMissing
		}
	} else if starts := h.extracts.starts.Load(); starts != nil && starts.of(id) < p.End.End {
		p.Start = lane.Head{End: starts.of(id)}
	}
	switch {
	case !h.Voted().Covers(lost.Range{Lane: id, From: p.Start.End, To: p.End.End}): // earlier history is absent too
		return laneSpan{}, ErrMissing
	case h.hadSteps(id.Topic, p.After, run):
		return p, ErrLost
	case older == nil:
		return p, ErrTrimmed
	}
	return p, nil
}

// summaryBelow returns that of the kept chapter at a height, or else of the topic's last extract up to there, or nil.
func (h *History) summaryBelow(topic wire.TopicID, height, floor uint64) (*filed, error) {
	if k, ok := h.catalog.present().at(height); ok && height > floor {
		return h.catalog.summary(k)
	}
	if k, ok := h.extracts.kept(topic).upTo(height).last(); ok {
		return h.extracts.catalog(topic).summary(k)
	}
	return nil, nil
}

// LackedChapters returns each run of absent ones that a later one follows, with the steps and events that topics keep of it.
// Those stay in the answer for as long as a vote on the run leaves any out.
func (s *Dir) LackedChapters() (lacked lost.Set, err error) {
	h := s.History
	if c := h.cluster.Load(); c == nil || c.Rules() < identity.SixthRules || h.extracts.starts.Load() == nil {
		return lacked, nil
	}
	floor := h.Floor()
	s.catalog.visitGaps(floor, s.latest().chapter.Height, lacksNothing, func(top, bottom uint64, _ bool, newer *key) bool {
		if newer == nil || !h.Wanted(top) {
			return true
		}
		var run lost.Set
		if run, err = s.lackedBelow(*newer, bottom, floor); run.Beyond(h.Voted()).Len() > 0 {
			lacked = lost.Union(lacked, run)
		} else if errors.Is(err, ErrDamaged) { // the run is longer by now
			err = nil
		}
		return err == nil
	})
	return lacked, err
}

func (s *Dir) lackedBelow(k key, bottom, floor uint64) (lost.Set, error) {
	h := s.History
	newer, newerErr := s.catalog.summary(k)
	older, err := h.summaryBelow(lost.Chapters, bottom, floor)
	if err = cmp.Or(newerErr, err); err != nil {
		return lost.Set{}, err
	}
	run := lost.Steps{Topic: lost.Chapters, Height: h.pastLost(Gap{Height: k.after}).Height}
	if older != nil {
		run.After, run.Previous = bottom, older.Hash
	}
	var lacked lost.Set
	if run.Height > bottom {
		lacked.Steps = append(lacked.Steps, run)
	}
	for _, seal := range newer.Seals {
		topic := wire.TopicID(seal.Topic)
		// A topic may have its extracts of the first few already.
		from := max(bottom, h.extracts.kept(topic).upTo(k.after).top())
		if seal.After <= max(from, h.FloorOf(topic)) {
			continue
		} else if older, err = h.summaryBelow(topic, from, floor); err != nil {
			return lost.Set{}, err
		}
		before, starts := &chapter.Summary{}, h.extracts.starts.Load()
		if older != nil {
			before = older.Summary
		}
		steps := lost.Steps{Topic: topic, Height: h.extracts.pastLost(topic, extract.Before(seal)).Height}
		for _, earlier := range before.Seals {
			if link := extract.Last(earlier); earlier.Topic == seal.Topic && link.Height > h.FloorOf(topic) {
				steps.After, steps.Previous = link.Height, link.Hash
			}
		}
		if steps.Height > from {
			lacked.Steps = append(lacked.Steps, steps)
		}
		for number := range h.cluster.Load().Topic(topic).GetLanes() {
			id := lane.ID{Topic: topic, Number: number}
			first, _ := before.Lane(id)
			last, _ := newer.Lane(id)
			if start := starts.of(id); first.End.End <= start {
				first.End = lane.Head{End: start}
			}
			lacked.Ranges = append(lacked.Ranges, lost.Range{Lane: id, From: first.End.End, To: last.Start.End, Before: first.End.Chain})
		}
	}
	return lost.Union(lacked), nil
}
