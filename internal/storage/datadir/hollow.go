package datadir

import (
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

// A seal from before the fourth rules proves where lanes end, and not where they start. So a peer can supply
// a hollow extract, which lacks its first events. That shows only beside the extract before it, which repair
// fetches later, or for a topic's oldest, beside the state. It is then taken for damaged, and fetched again.

// hollowStep bounds the extracts that repair checks at once, since after a start that is all of them.
const hollowStep = 64

// laneStarts is where the kept history began as of one block. Later blocks leave it true.
type laneStarts struct {
	floors *wire.Floors
	of     func(lane.ID) uint64
	marks  []*wire.RetentionMark // of the topics' floors, if they are known
}

// removed reports whether a goal is met within what retention has taken from a lane.
func (l *laneStarts) removed(id lane.ID, met Goal) bool {
	if l == nil {
		return false
	}
	i, ok := l.floors.Find(id.Topic)
	if !ok || i >= len(l.marks) {
		return l.floors.Forgot(id.Topic)
	}
	floor := l.marks[i]
	return !met.Holds(chapter.Extent{
		Bounds: chapter.Bounds{After: max(floor.GetHeight(), floor.GetInside()), Since: floor.GetBlockTime()}, Start: lane.Head{End: l.of(id)},
	})
}

// follows reports whether a topic had nothing to keep at or below a height.
func (l *laneStarts) follows(topic wire.TopicID, height uint64) bool {
	if l == nil {
		return false
	}
	floor, ok := floorIn(l.floors, topic)
	return ok && height <= floor
}

// beginning is what is known of where an extract must start. Either part may be nil.
type beginning struct {
	kept  *laneStarts
	below *chapter.Summary // the nearest extract below it
}

// isHollow reports whether an extract that fits its seal is sure to lack events that are kept.
func (b beginning) isHollow(s *chapter.Summary) bool {
	var first func(lane.ID) uint64
	switch {
	case s.Cut: // it was checked against its cut
		return false
	case b.kept.follows(s.Topic, s.After):
		first = b.kept.of
	case b.below != nil && extract.Last(b.below.Seals[0]) == extract.Before(s.Seals[0]):
		first = func(id lane.ID) uint64 {
			extent, _ := b.below.Lane(id)
			return extent.End.End
		}
	default:
		return false
	}
	for number := range s.Seals[0].Lanes {
		id := lane.ID{Topic: s.Topic, Number: number}
		if extent, _ := s.Lane(id); extent.Start.End > first(id) {
			return true
		}
	}
	return false
}

// beginningOf is for a topic's extract that ends at a height.
func (x *extracts) beginningOf(topic wire.TopicID, height uint64) (beginning, error) {
	b, kept := beginning{kept: x.starts.Load()}, x.kept(topic)
	if k, ok := kept.upTo(height - 1).last(); ok {
		f, err := x.catalog(topic).summary(k)
		if err != nil {
			return b, err
		}
		b.below = f.Summary
	}
	return b, nil
}

// dropHollow makes gaps of the hollow ones among the unchecked extracts above a height. It reads
// only so many, and leaves those that cannot be checked yet. It needs the lock for writing extracts.
func (x *extracts) dropHollow(above uint64, left int) error {
	for _, topic := range x.topics() {
		present := x.catalog(topic).present()
		oldest, _ := present.first()
		x.unchecked[topic] = x.unchecked[topic].beyond(oldest.after)
		for k := range x.unchecked[topic].beyond(above).all() {
			checked, err := !present.has(k), error(nil)
			if left == 0 {
				break
			} else if _, ok := x.kept(topic).at(k.after); !checked && (ok || x.starts.Load().follows(topic, k.after)) {
				left--
				checked, err = x.checkStart(k)
			}
			if checked {
				x.unchecked[topic] = x.unchecked[topic].without(k.height)
			} else if err != nil && !IsAbsent(err) { // else this one or the one below is a gap now
				return err
			}
		}
	}
	return nil
}

// checkStart reports whether an extract is sure to start where it must, and notes a hollow one as damaged.
func (x *extracts) checkStart(k key) (bool, error) {
	b, err := x.beginningOf(k.topic, k.height)
	if err != nil {
		return false, err
	}
	f, err := x.catalog(k.topic).summary(k)
	if err != nil {
		return false, err
	}
	if b.isHollow(f.Summary) {
		return false, f.catalog.noteChapter(k, ErrDamaged)
	}
	return b.kept.follows(k.topic, k.after) || b.below != nil && b.below.Height == k.after, nil
}
