package state

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var errChanges = errors.New("the changes do not fit the lanes")

// ChangesSince returns what With needs to make this view of an older one. The zero view has no lanes.
func (v *LaneView) ChangesSince(old *LaneView) *wire.LaneChanges {
	changes := &wire.LaneChanges{Above: v.above}
	for i := range v.topics {
		t, was := &v.topics[i], old.topic(i)
		c := &wire.TopicChanges{Topic: uint32(topicID(i)), Lanes: t.changedSince(was)}
		c.Ends, c.Chains = make([]uint64, len(c.Lanes)), make([]byte, len(c.Lanes)*proof.Size)
		for j, number := range c.Lanes {
			c.Ends[j] = t.heads[number].End
			copy(c.Chains[j*proof.Size:], t.heads[number].Chain[:])
		}
		if !shared(t.starts, was.starts) {
			c.Starts = t.starts
		}
		if len(c.Lanes)+len(c.Starts) > 0 {
			changes.Topics = append(changes.Topics, c)
		}
	}
	return changes
}

// With returns the view after some changes.
func (v *LaneView) With(changes *wire.LaneChanges) (*LaneView, error) {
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
	next := newLaneView(topics)
	next.above = changes.GetAbove()
	return &next, nil
}

// topic has no lanes if the view lacks it.
func (v *LaneView) topic(index int) *topicView {
	if index >= len(v.topics) {
		return &topicView{}
	}
	return &v.topics[index]
}

func (t *topicView) changedSince(old *topicView) (lanes []uint32) {
	if shared(t.heads, old.heads) {
		return nil
	}
	for i := range t.heads {
		if i >= len(old.heads) || t.heads[i].End != old.heads[i].End {
			lanes = append(lanes, uint32(i))
		}
	}
	return lanes
}

// apply reports whether the changes fit. It writes to nothing that another view shares.
func (t *topicView) apply(c *wire.TopicChanges) bool {
	if len(c.Ends) != len(c.Lanes) || len(c.Chains) != len(c.Lanes)*proof.Size {
		return false
	}
	if len(c.Starts) > 0 {
		t.starts = c.Starts
	}
	t.heads = slices.Clone(t.heads)
	leaves := make([]proof.Change, len(c.Lanes))
	for i, number := range c.Lanes {
		if int64(number) >= int64(len(t.heads)) {
			return false
		}
		t.heads[number] = lane.Head{End: c.Ends[i], Chain: proof.Hash(c.Chains[i*proof.Size:])}
		leaves[i] = proof.Change{Index: int(number), Leaf: t.heads[number].Leaf(lane.ID{Topic: wire.TopicID(c.Topic), Number: number})}
	}
	t.tree = t.tree.With(leaves)
	return len(t.starts) == len(t.heads)
}

// shared reports whether two immutable lists are one.
func shared[T any](a, b []T) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }
