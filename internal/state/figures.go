package state

import (
	"cmp"

	"github.com/tallyway/tallylog/internal/group"
	"github.com/tallyway/tallylog/internal/lane"
)

// Figures sums up the state for operators. No root covers it. It is immutable.
type Figures struct {
	Time int64
	// Bytes counts all the history that brokers were ever given to keep.
	Bytes uint64
	// Events counts all that were ever appended, by the topic's name.
	Events map[string]uint64
	Groups []group.Figures
}

func (m *Machine) figures(env group.Env) *Figures {
	f := &Figures{Time: env.Time, Bytes: cmp.Or(m.retention.disk, m.retention.bytes), Events: map[string]uint64{}}
	for i, topic := range env.Cluster.Config.GetTopics() {
		var events uint64
		for _, head := range m.lanes.topics[i].heads {
			events += head.End
		}
		f.Events[topic.GetName()] = events
	}
	expired := m.retention.expiredEnds(env)
	f.Groups = m.groups.Figures(env, func(id lane.ID) uint64 {
		if expired[id.Topic-1] == nil {
			return 0
		}
		return expired[id.Topic-1][id.Number]
	})
	return f
}
