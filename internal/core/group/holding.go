package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Retention waits for every group but members' own.

// HeldLane returns the first of a topic's lanes in which a group needs a kept event below that lane's end, if any.
func (gs *Groups) HeldLane(env Env, topic wire.TopicID, ends []uint64) *uint32 {
	for number, end := range ends {
		id := lane.ID{Topic: topic, Number: uint32(number)}
		if slices.ContainsFunc(gs.groups, func(g *group) bool { return g.holdsBelow(env, id, end) }) {
			return new(id.Number)
		}
	}
	return nil
}

// Replays reports, from the sixth rules, whether a group needs events of a topic that only archives have.
func (gs *Groups) Replays(env Env, topic wire.TopicID) bool {
	for number := range env.Cluster.Topic(topic).GetLanes() {
		if id := (lane.ID{Topic: topic, Number: number}); env.sixthRules() && gs.need(env, id, 0, env.Lanes.Start(id)) {
			return true
		}
	}
	return false
}

// need reports whether a group has yet to commit any of a lane's offsets [from, to).
func (gs *Groups) need(env Env, id lane.ID, from, to uint64) bool {
	return slices.ContainsFunc(gs.groups, func(g *group) bool { return g.needs(env, id, from, to) })
}

func (g *group) needs(env Env, id lane.ID, from, to uint64) bool {
	return g.holds(id) && max(from, g.Lanes[id.Number].Committed) < min(to, g.laneEnd(env, int(id.Number)))
}

// holdsBelow reports whether a group keeps retention from reaching an offset.
func (g *group) holdsBelow(env Env, id lane.ID, end uint64) bool {
	if env.sixthRules() {
		return g.needs(env, id, env.Lanes.Start(id), end)
	}
	return g.holds(id) && g.Lanes[id.Number].Committed < end
}

func (g *group) holds(id lane.ID) bool {
	return wire.TopicID(g.Topic) == id.Topic && !g.own() && int(id.Number) < len(g.Lanes) && !finished(g.Lanes[id.Number])
}

// WithinKept returns, for HeldLane alone, those of a topic's groups that need no archive. The fifth rules wait only for those.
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
