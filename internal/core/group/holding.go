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
			if s, held := g.held(id); held && s.needs(env, 0, offsets[number]) {
				offsets[number], replayed = s.Committed, true
			}
		}
	}
	if !replayed || !env.sixthRules() {
		return nil
	}
	return offsets
}

// needs reports whether its group has yet to commit any of a strand's offsets [from, to).
func (s strand) needs(env Env, from, to uint64) bool {
	return max(from, s.Committed) < min(to, s.end(env))
}

// holdsBelow reports whether a group keeps retention from reaching an offset.
func (g *group) holdsBelow(env Env, id lane.ID, end uint64) bool {
	s, held := g.held(id)
	if env.sixthRules() {
		return held && s.needs(env, env.Lanes.Start(id), end)
	}
	return held && s.Committed < end
}

// held returns a lane's strand, if retention waits for that.
func (g *group) held(id lane.ID) (strand, bool) {
	s, exists := strandIn(g, id)
	return s, exists && !g.own() && !s.finished()
}

// WithinKept returns, for HeldLane alone, those of a topic's groups that need no archive. The fifth rules wait only for those.
func (gs *Groups) WithinKept(env Env, topic wire.TopicID) *Groups {
	return &Groups{groups: slices.DeleteFunc(slices.Clone(gs.groups), func(g *group) bool {
		for s := range strands(g) {
			if s.id.Topic != topic || s.Committed < env.Lanes.Start(s.id) && !s.finished() {
				return true
			}
		}
		return false
	})}
}
