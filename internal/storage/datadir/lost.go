package datadir

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// What the members have voted lost is no gap. Nothing is deleted for the vote: it only lets a folder do without what it lacks.

// ErrLost means that the index and ledger of some blocks went with their events, and that the members have voted so.
var ErrLost = errors.New("voted lost")

// ErrUndated is for a time that may lie before, among or after some lost events.
var ErrUndated = errors.New("events near that time are lost, as the members have voted, and nothing dates them: give an earlier or later time")

// Follow gives a folder that executes no blocks what its history has voted lost. It does not block.
func (h *History) Follow(voted lost.Set) { h.voted.Store(&voted) }

// Voted returns what the members have voted lost, as of the last block. It does not block.
func (h *History) Voted() lost.Set { return *cmp.Or(h.voted.Load(), &lost.Set{}) }

// followStored is Follow for a folder that is looked at by itself, and so has no cluster file to read its state by. m may be nil.
func (s *Dir) followStored(m *Manifest) error {
	_, encoded, err := s.LatestCheckpoint()
	var snapshot wire.StateSnapshot
	if err == nil && wire.Decode(encoded, &snapshot) == nil {
		voted, _ := identity.LostOf(snapshot.GetControl().GetCluster()) // it was valid when it was written
		s.History.Follow(voted)
		s.History.extracts.starts.Store(&laneStarts{floors: s.latest().floors, of: func(id lane.ID) uint64 {
			i, ok := identity.TopicIndex(snapshot.GetControl().GetCluster(), id.Topic)
			if !ok || i >= len(snapshot.Topics) {
				return math.MaxUint64
			}
			return lane.At(snapshot.Topics[i].Starts, id.Number)
		}})
	}
	if m != nil {
		s.History.Follow(m.Lost)
	}
	return err
}

// needsNoMore reports whether the chapter at a height lacks bundles in this folder, but no event that is kept and not voted lost.
func (s *Dir) needsNoMore(height uint64) bool {
	v, err := s.catalog.openAt(height)
	if err != nil {
		return false
	}
	places, err := s.Bundles.places.of(v.chapter())
	var absent []uint32
	for i := range v.table.Len() {
		if i >= len(places) || !places[i].Exists() {
			absent = append(absent, uint32(i))
		}
	}
	lacked, readErr := s.Lacked(height, absent)
	return err == nil && readErr == nil && len(absent) > 0 && lacked.Beyond(s.History.Voted()).Len() == 0
}

// Lacked returns the kept events of some bundles of the chapter at a height.
func (s *Dir) Lacked(height uint64, bundles []uint32) (lacked lost.Set, _ error) {
	f, err := s.filedAt(0, height)
	if err != nil || len(bundles) == 0 {
		return lacked, err
	}
	rows, err := f.readChecked(f.AllRows())
	if err != nil {
		return lacked, err
	}
	for _, events := range f.Stretches(f.AllRows(), rows, among(bundles)) {
		for _, e := range events {
			if height > s.History.FloorOf(e.Lane.Topic) {
				lacked.Ranges = append(lacked.Ranges, keptPart(e, s.History.extracts.floors.Load()))
			}
		}
	}
	return lost.Union(lacked), nil
}

// among takes a list in order.
func among(entries []uint32) func(uint32) bool {
	return func(entry uint32) bool {
		_, found := slices.BinarySearch(entries, entry)
		return found
	}
}

func keptPart(e chapter.Stretch, floors *wire.Floors) lost.Range {
	return e.From(chapter.StartOf(chapter.CutOf(floors, e.Lane.Topic), e.Lane))
}

// passLost adds a hole for the next bundle of an extract, if its events of the topic are all voted lost or expired.
func (s *Dir) passLost(f *filed, b *building, entry chapter.Bundle) (passed bool, err error) {
	topic, voted, floors := wire.TopicID(b.seal.Topic), s.History.Voted(), s.latest().floors
	if len(voted.Ranges) == 0 && chapter.CutOf(floors, topic) == nil {
		return false, nil
	}
	if b.events == nil {
		rows, err := f.readChecked(f.RowsOf(topic))
		if err == nil {
			b.digests, err = f.readChecked(f.Digests)
		}
		if err != nil {
			return false, err
		}
		b.events = f.Stretches(f.RowsOf(topic), rows, among(b.left))
	}
	// Without trees, the extract would be unsealed, which only a vote is worth.
	passed = extract.HasTrees(b.seal)
	for _, e := range b.events[b.left[0]] {
		r := keptPart(e, floors)
		if passed = passed || r.From < r.To; !voted.Covers(r) {
			return false, nil
		}
	}
	if passed {
		b.extractor.AddLost(entry.Block, b.digests.Of(b.left[0], topic), b.events[b.left[0]])
	}
	return passed, nil
}

// pastLost returns the newest of a topic's extracts, from one on down, that is not voted lost.
func (x *extracts) pastLost(topic wire.TopicID, link extract.Link) extract.Link {
	for {
		steps, voted := x.voted().StepsAt(topic, link.Height)
		if _, here := x.kept(topic).at(link.Height); !voted || here {
			return link
		}
		link = extract.Link{Height: steps.After, Hash: steps.Previous}
	}
}

// absent is the error for what lies in the extracts just below a height, which are not here. With ErrLost
// comes the lane's end before them.
func (x *extracts) absent(id lane.ID, below uint64) (p laneSpan, err error) {
	if newest := x.newest.Load(); newest != nil {
		if link, ok := newest.links[id.Topic]; ok {
			below = min(below, link.Height)
		}
	}
	older := x.pastLost(id.Topic, extract.Link{Height: below}).Height
	if older == below {
		return p, ErrMissing
	}
	if p.Start, err = x.endAt(id, older); err == nil {
		p.After, err = older, ErrLost
	}
	return p, err
}

// endAt returns a lane's head after the extract at a height, or only its first offset if that extract has expired.
func (x *extracts) endAt(id lane.ID, height uint64) (lane.Head, error) {
	if starts := x.starts.Load(); starts.follows(id.Topic, height) {
		return lane.Head{End: starts.of(id)}, nil
	}
	f, err := x.filedAt(id.Topic, height)
	if err != nil {
		return lane.Head{}, err
	}
	extent, _ := f.Lane(id)
	return extent.End, nil
}

// LackedExtracts returns the absent extracts whose chapters have gone, and their events, if they were sought in vain.
// Nobody seeks an extract that is voted lost, so its events are returned for as long as the vote leaves any out.
func (s *Dir) LackedExtracts(inVain bool) (lacked lost.Set, err error) {
	if s.History.cluster.Load() == nil { // only an executed block tells the topics' lanes, and what is voted
		return lacked, nil
	}
	s.History.extracts.visitAbsent(func(topic wire.TopicID, top, bottom uint64) {
		if err == nil && top <= s.chaptersGone() && (inVain || top == bottom) {
			var run lost.Set
			if run, err = s.lackedBetween(topic, bottom, top); IsAbsent(err) || errors.Is(err, ErrTrimmed) || errors.Is(err, ErrLost) {
				run, err = lost.Set{}, nil // a neighbour is absent too, or the floor has just moved
			}
			if top == bottom {
				run.Steps = nil
			}
			if run.Beyond(s.History.Voted()).Len() > 0 {
				lacked = lost.Union(lacked, run)
			}
		}
	})
	return lacked, err
}

// chaptersGone returns the height up to which only extracts are kept. A folder that never had those chapters keeps its floor lower until it has every extract.
func (s *Dir) chaptersGone() uint64 {
	floor, present := s.History.Floor(), s.catalog.present()
	if k, ok := present.beyond(floor).first(); ok && k.after <= s.History.extracts.floors.Load().GetChapters() {
		return max(floor, k.after)
	}
	return floor
}

func (s *Dir) lackedBetween(topic wire.TopicID, bottom, top uint64) (lost.Set, error) {
	h, x := s.History, s.History.extracts
	steps, next := lost.Steps{Topic: topic, Height: top}, s.chaptersGone()
	if bottom > h.FloorOf(topic) {
		older, err := x.filedAt(topic, bottom)
		if err != nil {
			return lost.Set{}, err
		}
		steps.After, steps.Previous = bottom, extract.Last(older.Seals[0]).Hash
	}
	if k, ok := x.kept(topic).beyond(top).first(); ok {
		next = k.after
	}
	lacked := lost.Set{Steps: []lost.Steps{steps}}
	for number := range h.cluster.Load().Topic(topic).GetLanes() {
		id := lane.ID{Topic: topic, Number: number}
		from, fromErr := x.endAt(id, bottom)
		newer, err := h.findAmongAll(id, Reaching(func(height uint64, _ int64) bool { return height > next }), h.openWhole)
		if err = errors.Join(fromErr, err); err != nil {
			return lost.Set{}, err
		}
		lacked.Ranges = append(lacked.Ranges, lost.Range{Lane: id, From: from.End, To: newer.Start.End, Before: from.Chain})
	}
	return lost.Union(lacked), nil
}

// StillVoted returns the entries of Voted that retention has not passed. It does not block.
func (h *History) StillVoted() lost.Set {
	voted, starts := h.Voted(), h.extracts.starts.Load()
	return lost.Set{
		Ranges: slices.DeleteFunc(slices.Clone(voted.Ranges), func(r lost.Range) bool { return starts != nil && r.To <= starts.of(r.Lane) }),
		Steps: slices.DeleteFunc(slices.Clone(voted.Steps), func(s lost.Steps) bool {
			return starts.follows(s.Topic, s.Height) || s.Topic == lost.Chapters && s.Height <= h.Floor()
		}),
	}
}
