package state

import (
	"cmp"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Figures sums up the state for operators. No root covers it. It is immutable.
type Figures struct {
	Time int64 // steady
	// Bytes counts all the history that brokers were ever given to keep.
	Bytes uint64
	// Events counts all that were ever appended, by the topic's name.
	Events map[string]uint64
	Groups []group.Figures
	// Topics has topic 1 first. It is empty under the first rules, which keep all as one.
	Topics   []TopicFigures
	Archives []*wire.ArchiveStanding
}

// TopicFigures is one topic's part of Figures.
type TopicFigures struct {
	Bytes  uint64
	Age    int64 // for which its events are kept
	Groups []group.Figures
}

func (m *Machine) figures(env group.Env) *Figures {
	f := &Figures{Time: env.Steady, Bytes: cmp.Or(m.retention.disk, m.retention.bytes), Events: map[string]uint64{}}
	for i, topic := range env.Cluster.Config.GetTopics() {
		var events uint64
		for _, head := range m.lanes.topics[i].heads {
			events += head.End
		}
		f.Events[topic.GetName()] = events
	}
	expired := m.retention.expiredEnds(env)
	f.Groups = m.groups.Figures(env, func(id lane.ID) uint64 { return lane.At(expired[id.Topic-1], id.Number) })
	for i := range m.retention.topics {
		f.Topics = append(f.Topics, TopicFigures{Bytes: m.retention.topics[i].disk, Age: env.Cluster.RetentionAge(topicID(i))})
		for _, s := range m.retention.standings(env, topicID(i)) {
			f.Archives = append(f.Archives, &wire.ArchiveStanding{Topic: uint32(topicID(i)), Member: s.Member, Behind: s.Behind, Holds: s.Holds})
		}
	}
	for _, g := range f.Groups {
		if i := int(env.Cluster.Group(g.Name).GetTopic()) - 1; i >= 0 && i < len(f.Topics) {
			f.Topics[i].Groups = append(f.Topics[i].Groups, g)
		}
	}
	return f
}
