package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// earliest returns the lowest offset at which a group may be. The state does not know how far back archives go.
func (env Env) earliest(id lane.ID) uint64 {
	if env.Cluster.Archived(id.Topic) {
		return 0
	}
	return env.Lanes.Start(id)
}

// WithinKept returns, for Committed alone, those of a topic's groups that need no archive.
func (gs *Groups) WithinKept(env Env, topic wire.TopicID) *Groups {
	return &Groups{groups: slices.DeleteFunc(slices.Clone(gs.groups), func(g *group) bool {
		for number, l := range g.Lanes {
			if wire.TopicID(g.Topic) != topic || l.Committed < env.Lanes.Start(g.laneID(number)) && !finished(l) {
				return true
			}
		}
		return false
	})}
}
