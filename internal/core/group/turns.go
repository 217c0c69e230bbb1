package group

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The assignor gives a loose lane to the worker with the fewest, so members that time their joins
// can choose who gets it. So members take turns with an overdue lane, until it is on time again:
// none has a second turn while another waits for its first, and none can take it back by joining.

func (env Env) takesTurns() bool { return env.Cluster.Rules() >= identity.ThirdRules }

// reviewTurns begins a lane's turns when an owner with no patience would lose it, and ends them.
func (g *group) reviewTurns(env Env, l *wire.GroupLaneState, stallAge int64, excused bool) {
	switch {
	case len(l.Turns) > 0 && onTime(env, l, stallAge):
		l.Turns, g.unsettled = nil, true // the assignor may have been overruled
	case len(l.Turns) == 0 && env.takesTurns() && !excused && age(env, l) >= stallAge+reviewPeriod:
		l.Turns = []uint32{l.Member}
	}
}

// passTurn is for a lane that has just been granted.
func passTurn(l *wire.GroupLaneState) {
	if len(l.Turns) > 0 {
		l.Turns = append(slices.DeleteFunc(l.Turns, func(member uint32) bool { return member == l.Member }), l.Member)
	}
}

// patienceSpent has the first 2f-1 turns share one patience. They may be those of f hostile
// members, and of the honest ones that they took the lane from.
func patienceSpent(env Env, l *wire.GroupLaneState, stallAge int64) bool {
	return len(l.Turns) > 1 && len(l.Turns) < 2*env.Cluster.Faulty() && age(env, l) >= patience*stallAge
}

// keepTurns overrules a solved problem. before has the lanes as they were posed.
func (g *group) keepTurns(env Env, p *problem, before []planLane) {
	counts := make([]int, len(p.members))
	for _, l := range p.lanes {
		if l.worker != nobody {
			counts[l.worker]++
		}
	}
	for number, l := range g.Lanes {
		was, planned := before[number].worker, p.lanes[number].worker
		if len(l.Turns) == 0 || was == planned {
			continue
		}
		next := planned
		if was == nobody {
			next = g.nextInTurn(env, l, p, planned, counts)
		} else if !p.mayTake(planned, was, number) { // it was above its member's ceiling
			next = was
		}
		p.lanes[number].worker = next
		counts[planned]--
		counts[next]++
	}
}

// nextInTurn returns a worker of a member that has had no turn, or else the earliest.
// That is the planned one if it can be.
func (g *group) nextInTurn(env Env, l *wire.GroupLaneState, p *problem, planned int, counts []int) int {
	turn := func(worker int) int { return slices.Index(l.Turns, uint32(p.members[worker])) }
	burden := func(worker int) int {
		if g.heldBack(env, uint32(p.members[worker])) {
			return len(p.lanes) + counts[worker]
		}
		return counts[worker]
	}
	next := planned
	for worker := range p.members {
		if turn(worker) < turn(planned) && cmp.Or(turn(worker)-turn(next), burden(worker)-burden(next)) < 0 {
			next = worker
		}
	}
	return next
}
