package state

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var errChanges = errors.New("the changes do not fit the lanes")

// ChangesSince returns what Bounds.With needs to follow the lanes from an older view. The zero view has no lanes.
func (v *LaneView) ChangesSince(old *LaneView) (changes []*wire.TopicChanges) {
	for i := range v.topics {
		t, was := &v.topics[i], old.topic(i)
		c := &wire.TopicChanges{Topic: uint32(topicID(i))}
		c.Lanes, c.Grown = t.grownSince(was)
		if !shared(t.starts, was.starts) {
			c.Starts = t.starts
		}
		if len(c.Lanes)+len(c.Starts) > 0 {
			changes = append(changes, c)
		}
	}
	return changes
}

// Bounds is where every lane starts and ends, topic 1 first. It is immutable.
type Bounds []topicBounds

type topicBounds struct{ starts, ends []uint64 }

// Start returns a lane's oldest kept offset.
func (b Bounds) Start(id lane.ID) uint64 {
	start, _ := b.of(id)
	return start
}

// End returns the offset that a lane's next event will get.
func (b Bounds) End(id lane.ID) uint64 {
	_, end := b.of(id)
	return end
}

func (b Bounds) of(id lane.ID) (start, end uint64) {
	if i := uint32(id.Topic) - 1; i < uint32(len(b)) && id.Number < uint32(len(b[i].ends)) {
		return b[i].starts[id.Number], b[i].ends[id.Number]
	}
	return 0, 0
}

// With returns the bounds after some changes.
func (b Bounds) With(changes []*wire.TopicChanges) (Bounds, error) {
	b = slices.Clone(b)
	for _, c := range changes {
		i := int(c.Topic) - 1
		if i == len(b) {
			b = append(b, topicBounds{make([]uint64, len(c.Lanes)), make([]uint64, len(c.Lanes))})
		}
		if i < 0 || i >= len(b) || !b[i].apply(c) {
			return nil, errChanges
		}
	}
	return b, nil
}

// topic has no lanes if the view lacks it.
func (v *LaneView) topic(index int) *topicView {
	if index >= len(v.topics) {
		return &topicView{}
	}
	return &v.topics[index]
}

func (t *topicView) grownSince(old *topicView) (lanes []uint32, grown []uint64) {
	if shared(t.heads, old.heads) {
		return nil, nil
	}
	lanes, grown = make([]uint32, 0, len(t.heads)), make([]uint64, 0, len(t.heads))
	for i := range t.heads {
		if i >= len(old.heads) {
			lanes, grown = append(lanes, uint32(i)), append(grown, t.heads[i].End)
		} else if events := t.heads[i].End - old.heads[i].End; events != 0 {
			lanes, grown = append(lanes, uint32(i)), append(grown, events)
		}
	}
	return lanes, grown
}

// apply reports whether the changes fit. It writes to nothing that other bounds share.
func (t *topicBounds) apply(c *wire.TopicChanges) bool {
	if len(c.Grown) != len(c.Lanes) {
		return false
	}
	if len(c.Starts) > 0 {
		t.starts = c.Starts
	}
	t.ends = slices.Concat(t.ends, make([]uint64, max(len(t.starts)-len(t.ends), 0))) // a split adds to the starts
	for i, number := range c.Lanes {
		if int64(number) >= int64(len(t.ends)) {
			return false
		}
		t.ends[number] += c.Grown[i]
	}
	return len(t.starts) == len(t.ends)
}

// shared reports whether two immutable lists are one.
func shared[T any](a, b []T) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }
