package group

import (
	"math"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Commits is where a group would go on in each lane of one of its topics.
type Commits struct {
	Topic wire.TopicID
	// From has math.MaxUint64 for a lane that the group has finished. It leaves out events that only archives have.
	From []uint64
	// Idle is set while it has no worker, and so will be late with whatever comes.
	Idle bool
}

// Commits returns those of every group that retention waits for.
func (gs *Groups) Commits(env Env) (all []Commits) {
	for _, g := range gs.groups {
		for place, topic := range g.topics {
			if g.own() || env.Cluster.Topic(topic).GetDeleted() {
				continue
			}
			from := make([]uint64, len(g.Lanes))
			for number := range g.Lanes {
				s := strandAt(g, place, number)
				if from[number] = max(s.Committed, env.Lanes.Start(s.id)); s.finished() {
					from[number] = math.MaxUint64
				}
			}
			all = append(all, Commits{topic, from, len(g.Workers) == 0})
		}
	}
	return all
}
