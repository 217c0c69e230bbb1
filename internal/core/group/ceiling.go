package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/group/assign"
	"github.com/tallyway/tallylog/internal/format/quorum"
)

const (
	// A small member may be honest too, so the ceiling yields before it would give a worker
	// more than one lane in fewestWorkers. Each step of easing halves that bound.
	fewestWorkers = 32
	// Beside more than f other members it is one in fewestOfMany, since their overload eases the ceiling.
	fewestOfMany = 8
	// A step of easing is taken back after easingAges stall ages.
	easingAges = 60
	// All are taken back once the load has been a third below the one that won them for calmAges.
	calmAges = 12
)

// spread returns over how many workers the lanes are spread at least, whatever the ceiling.
func (g *group) spread(env Env) int {
	members := map[uint32]bool{}
	for _, w := range g.Workers {
		if !w.Leaving {
			members[w.Peer.Member] = true
		}
		if env.thirdRules() && len(members) > g.mayStall(env)+1 {
			return fewestOfMany << g.Easing
		}
	}
	return fewestWorkers << g.Easing
}

// reviewCeiling eases the ceiling while it makes the group fall behind, and later tries without.
func (g *group) reviewCeiling(env Env, c census, advanced []bool) {
	stallAge := g.config(env).StallAge
	var load uint64
	for _, l := range g.open {
		load += l.Load
	}
	if env.fourthRules() && g.Easing > 0 && 3*load >= 2*g.EasedLoad {
		g.LoadedAt = env.Elapsed
	}
	switch since := env.Elapsed - g.EasedAt; {
	case since >= stallAge && g.spread(env) < len(g.Workers) && g.strained(env, c, advanced):
		before := assign.Ceiling(len(g.open), c.workers, g.spread(env))
		if g.Easing++; env.fourthRules() {
			g.EasedLoad, g.LoadedAt = max(g.EasedLoad, load), env.Elapsed
		}
		for env.thirdRules() && g.spread(env) < len(g.Workers) && assign.Ceiling(len(g.open), c.workers, g.spread(env)) == before {
			g.Easing++ // a step that changes nothing would only prolong the overload
		}
	case env.fourthRules() && g.Easing > 0 && env.Elapsed-g.LoadedAt >= calmAges*stallAge:
		g.Easing = 0
	case since >= easingAges*stallAge && g.Easing > 0 && !g.keepsStep(env, c):
		g.Easing--
	default:
		return
	}
	if g.Easing == 0 {
		g.EasedLoad, g.LoadedAt = 0, 0
	}
	g.EasedAt, g.unsettled = env.Elapsed, true
}

// keepsStep reports whether a small group still uses its last step of easing. Such groups are often
// lopsided with nobody hostile, and trying without the step would make them late every few minutes.
func (g *group) keepsStep(env Env, c census) bool {
	without := assign.Ceiling(len(g.open), c.workers, g.spread(env)/2)
	return env.thirdRules() && len(g.Workers) <= fewestWorkers && slices.Max(c.lanes) > without && (!env.sixthRules() || !g.othersHaveRoom(c, without))
}

// othersHaveRoom reports whether most members below a ceiling state speeds that would do for the lanes which it gives them.
func (g *group) othersHaveRoom(c census, ceiling int) bool {
	speeds, lanes, workers, load := make([]uint64, len(c.lanes)), len(g.open), 0, uint64(0)
	for _, w := range g.Workers {
		if !w.Leaving && !Behind(w.Pace) {
			speeds[w.Peer.Member] += w.Pace.GetSpeed()
		}
	}
	var takers []int
	for member, held := range c.lanes {
		if load += sumRate(c.load[member]); held >= ceiling {
			lanes -= ceiling
		} else if c.workers[member] > 0 {
			takers, workers = append(takers, member), workers+c.workers[member]
		}
	}
	each := load / uint64(max(len(g.open), 1)) * uint64(divideUp(max(lanes, 0), max(workers, 1)))
	return 2*quorum.Count(takers, func(member int) bool { return speeds[member]*leastFill/whole > each*uint64(c.workers[member]) }) > len(takers)
}

// strained reports whether a member at the ceiling keeps up while most members cannot. One that
// commits nothing does not count, since fewer lanes would not help it.
func (g *group) strained(env Env, c census, advanced []bool) bool {
	most := assign.Ceiling(len(g.open), c.workers, g.spread(env))
	overloaded, heldBack, room := 0, 0, false
	for member, lanes := range c.lanes {
		switch {
		case c.workers[member] == 0:
		case advanced[member] && 2*c.behind[member] > lanes:
			overloaded++
		case g.heldBack(env, uint32(member)):
			heldBack++
		case lanes >= most && 2*c.late[member] < lanes:
			room = true
		}
	}
	return room && overloaded > 0 && 2*(overloaded+heldBack) > assign.Present(c.workers)
}

func divideUp(a, b int) int { return (a + b - 1) / b }
