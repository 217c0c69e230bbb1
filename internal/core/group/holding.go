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

// ReplayedFrom returns each lane's first offset that a group needs or that is kept. It is nil before the sixth rules,
// and unless some of those are only in archives.
func (gs *Groups) ReplayedFrom(env Env, topic wire.TopicID) []uint64 {
	offsets, replayed := make([]uint64, env.Cluster.Topic(topic).GetLanes()), false
	for number := range offsets {
		id := lane.ID{Topic: topic, Number: uint32(number)}
		offsets[number] = env.Lanes.Start(id)
		for _, g := range gs.groups {
			if g.needs(env, id, 0, offsets[number]) {
				offsets[number], replayed = g.Lanes[number].Committed, true
			}
		}
	}
	if !replayed || !env.sixthRules() {
		return nil
	}
	return offsets
}

// needs reports whether a group has yet to commit any of a lane's offsets [from, to).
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
