package state

import (
	"github.com/tallyway/tallylog/internal/group"
	"github.com/tallyway/tallylog/internal/lane"
)

// Figures sums up the state for operators. No root covers it. It is immutable.
type Figures struct {
	Time int64
	// Bytes counts all the bundles and requests that were ever ordered.
	Bytes uint64
	// Events counts all that were ever appended, by the topic's name.
	Events map[string]uint64
	Groups []group.Figures
}

func (m *Machine) figures(env group.Env) *Figures {
	f := &Figures{Time: env.Time, Bytes: m.retention.bytes, Events: map[string]uint64{}}
	for i, topic := range env.Cluster.Config.GetTopics() {
		var events uint64
		for _, head := range m.lanes.topics[i].heads {
			events += head.End
		}
		f.Events[topic.GetName()] = events
	}
	expired := m.retention.oldestExpired(env).GetTopics()
	f.Groups = m.groups.Figures(env, func(id lane.ID) uint64 {
		if int(id.Topic) > len(expired) {
			return 0
		}
		return expired[id.Topic-1].GetEnds()[id.Number]
	})
	return f
}
