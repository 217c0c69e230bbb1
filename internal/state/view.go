package state

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/lane"
	"github.com/tallyway/tallylog/internal/proof"
	"github.com/tallyway/tallylog/internal/wire"
)

// LaneView is every lane as of one block. It is immutable.
type LaneView struct {
	topics []topicView // by rising id
	tree   proof.Tree  // over the topics' trees
	above  *wire.Path  // from that tree's root to the block's
}

type topicView struct {
	id     wire.TopicID
	heads  []lane.Head
	starts []uint64
	tree   proof.Tree // over the heads
}

func (v *LaneView) topicIndex(id wire.TopicID) (int, bool) {
	return slices.BinarySearchFunc(v.topics, id, func(t topicView, id wire.TopicID) int { return cmp.Compare(t.id, id) })
}

// find returns the index of a lane's topic, if the lane exists.
func (v *LaneView) find(id lane.ID) (int, bool) {
	i, ok := v.topicIndex(id.Topic)
	return i, ok && int64(id.Number) < int64(len(v.topics[i].heads))
}

// Head returns a lane's head, or false if there is no such lane.
func (v *LaneView) Head(id lane.ID) (lane.Head, bool) {
	i, ok := v.find(id)
	if !ok {
		return lane.Head{}, false
	}
	return v.topics[i].heads[id.Number], true
}

// End returns the offset that a lane's next event will get.
func (v *LaneView) End(id lane.ID) uint64 {
	head, _ := v.Head(id)
	return head.End
}

// Start returns a lane's oldest kept offset.
func (v *LaneView) Start(id lane.ID) uint64 {
	i, ok := v.find(id)
	if !ok {
		return 0
	}
	return v.topics[i].starts[id.Number]
}

// Path leads from the leaf of a lane's head to the block's root. It is nil if there
// is no such lane.
func (v *LaneView) Path(id lane.ID) *wire.Path {
	i, ok := v.find(id)
	if !ok {
		return nil
	}
	return proof.Join(v.topics[i].tree.Path(int(id.Number)), proof.Join(v.tree.Path(i), v.above))
}

func (t *topicView) ends() []uint64 {
	ends := make([]uint64, len(t.heads))
	for i, head := range t.heads {
		ends[i] = head.End
	}
	return ends
}
