package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// All lists of topics here are in the configuration's order, and lack at most its newest. A topic that a vote
// forgets leaves them all in that block, with any history that it has left. Its part of the chapters becomes waste.

// forgetTopics reports whether a configuration lacks any topic that the last one had.
func (m *Machine) forgetTopics(c *identity.Cluster) (forgot bool) {
	r := &m.retention
	for i, id := range slices.Backward(r.ids) {
		if c.Topic(id) != nil {
			continue
		}
		r.ids, r.topics, m.heldBack, forgot = without(r.ids, i), without(r.topics, i), without(m.heldBack, i), true
		delete(m.leads.topics, id)
		r.latest, r.chapters.floor = markWithout(r.latest, i), markWithout(r.chapters.floor, i)
		for _, all := range [][]*wire.RetentionMark{r.chapters.above, r.firstRulesMarks} {
			for j := range all {
				all[j] = markWithout(all[j], i)
			}
		}
	}
	if forgot {
		m.lanes, m.appender.topics = m.lanes.only(r.ids), nil
	}
	return forgot
}

// without leaves the list as it is, since others may share it.
func without[List ~[]T, T any](list List, index int) List {
	if index >= len(list) {
		return list
	}
	return slices.Concat(list[:index], list[index+1:])
}

// markWithout takes one of all topics.
func markWithout(mark *wire.RetentionMark, index int) *wire.RetentionMark {
	if mark = proto.CloneOf(mark); mark != nil {
		mark.Topics, mark.TopicDisks, mark.TopicLeaves = without(mark.Topics, index), without(mark.TopicDisks, index), without(mark.TopicLeaves, index)
	}
	return mark
}

// only returns the view with just some of its topics.
func (v LaneView) only(ids wire.TopicIDs) LaneView {
	return newLaneView(slices.DeleteFunc(slices.Clone(v.topics), func(t topicView) bool { return !ids.Has(t.id) }))
}
