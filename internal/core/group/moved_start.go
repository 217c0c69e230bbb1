package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// movedStart refuses a group which earlier rules began elsewhere than at its start, and which has yet to grant a lane.
// It goes by the clock that a grant starts, since a group inherits epochs with its name.
func (g *group) movedStart(env Env) *wire.Refusal {
	start := g.config(env).GetStart()
	if len(start) == 0 || slices.ContainsFunc(g.Lanes, func(l *wire.GroupLaneState) bool { return l.MemberSince != 0 }) {
		return nil
	}
	for number, l := range g.Lanes[:len(start)] {
		if l.Committed != start[number] {
			return StartMoved(g.Name, number, start[number], l.Committed)
		}
	}
	return nil
}

// StartMoved is the refusal of a group that would begin a lane at another offset than was approved.
func StartMoved(name string, lane int, approved, actual uint64) *wire.Refusal {
	return wire.Refuse(wire.Refusal_NOT_FOUND,
		"the start of group %q was not found: it was to begin at offset %d of lane %d, and would at %d: delete it, and create it with another", name, approved, lane, actual)
}
