package state

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var errChanges = errors.New("the changes do not fit the lanes")

// ChangesSince returns what With needs to follow the lanes' ends and starts from an older view. The zero view has no lanes.
func (v *LaneView) ChangesSince(old *LaneView) *wire.LaneChanges {
	changes := &wire.LaneChanges{Above: v.above}
	for i := range v.topics {
		t, was := &v.topics[i], old.topic(i)
		c := &wire.TopicChanges{Topic: uint32(topicID(i))}
		c.Lanes, c.Grown = t.grownSince(was)
		if !shared(t.starts, was.starts) {
			c.Starts = t.starts
		}
		if len(c.Lanes)+len(c.Starts) > 0 {
			changes.Topics = append(changes.Topics, c)
		}
	}
	return changes
}

// PathsSince returns what With needs to follow the paths of some sorted lanes from an older view.
func (v *LaneView) PathsSince(old *LaneView, lanes []lane.ID) (paths []*wire.TopicNodes) {
	numbers := make([]uint32, 0, len(lanes))
	for i := range v.topics {
		for numbers = numbers[:0]; len(lanes) > 0 && lanes[0].Topic <= topicID(i); lanes = lanes[1:] {
			numbers = append(numbers, lanes[0].Number)
		}
		if places, hashes := v.topics[i].tree.PathsSince(old.topic(i).tree, numbers); len(places) > 0 {
			paths = append(paths, &wire.TopicNodes{Topic: uint32(topicID(i)), Places: places, Hashes: hashes})
		}
	}
	return paths
}

// With returns the view after some changes, which may be nil. Its heads have no running hashes,
// and only the paths hold that have been followed.
func (v *LaneView) With(changes *wire.LaneChanges, paths []*wire.TopicNodes) (*LaneView, error) {
	topics := slices.Clone(v.topics)
	for _, c := range changes.GetTopics() {
		i := int(c.Topic) - 1
		if i == len(topics) {
			topics = append(topics, newTopicView(topicID(i), make([]lane.Head, len(c.Lanes)), make([]uint64, len(c.Lanes))))
		}
		if i < 0 || i >= len(topics) || !topics[i].apply(c) {
			return nil, errChanges
		}
	}
	for _, p := range paths {
		i := int(p.Topic) - 1
		fits := i >= 0 && i < len(topics)
		if fits {
			topics[i].tree, fits = topics[i].tree.WithPaths(p.Places, p.Hashes)
		}
		if !fits {
			return nil, errChanges
		}
	}
	next := newLaneView(topics)
	next.above = cmp.Or(changes.GetAbove(), v.above)
	return &next, nil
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

// apply reports whether the changes fit. It writes to nothing that another view shares.
func (t *topicView) apply(c *wire.TopicChanges) bool {
	if len(c.Grown) != len(c.Lanes) {
		return false
	}
	if len(c.Starts) > 0 {
		t.starts = c.Starts
	}
	t.heads = slices.Clone(t.heads)
	for i, number := range c.Lanes {
		if int64(number) >= int64(len(t.heads)) {
			return false
		}
		t.heads[number].End += c.Grown[i]
	}
	return len(t.starts) == len(t.heads)
}

// shared reports whether two immutable lists are one.
func shared[T any](a, b []T) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }
