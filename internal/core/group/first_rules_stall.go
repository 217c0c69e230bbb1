package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// judgeUnderFirstRules gives no verdicts. It leaves suspicions, which reviewStandings follows up.
func judgeUnderFirstRules(g *group, env Env, f figures) []verdict {
	stallAge := g.config(env).StallAge
	c := g.takeCensus(env, stallAge)
	g.Healthy = c.healthy()
	pace, working := c.pace(lowerMedian), c.margin(f.advanced) > 0
	var stalled []*wire.GroupLaneState
	for _, l := range g.Lanes {
		if l.Owner == 0 || l.Moving == wire.Cause_CAUSE_STALL {
			continue
		}
		if !g.Healthy {
			excuse(env, l, yardstick{pace, working})
		}
		limit := stallAge << l.Stalls
		if g.Standings[l.Member].Strikes == 0 && c.late[l.Member] <= g.few() {
			limit *= patience
		}
		if stalledFor(env, l, stallAge, limit) {
			stalled = append(stalled, l)
		}
	}
	if len(stalled) > 0 {
		g.take(env, slices.DeleteFunc(stalled, g.overloaded()), c)
	}
	return nil
}

// overloaded returns a test for lanes that are late although their owner commits more
// than most and does not neglect them. Anyone who can write to a lane can make it so.
func (g *group) overloaded() func(*wire.GroupLaneState) bool {
	byOwner := map[uint64]uint64{}
	var lanes, owners []uint64
	for _, l := range g.Lanes {
		if l.Owner != 0 {
			byOwner[l.Owner] += l.Progress
			lanes = append(lanes, l.Progress)
		}
	}
	for _, progress := range byOwner {
		owners = append(owners, progress)
	}
	usualLane, usualOwner := lowerMedian(lanes), lowerMedian(owners)
	return func(l *wire.GroupLaneState) bool { return byOwner[l.Owner] > usualOwner && l.Progress > usualLane/2 }
}

// take asks for stalled lanes back, if some other member can have them.
func (g *group) take(env Env, stalled []*wire.GroupLaneState, c census) {
	for _, l := range stalled {
		if !g.hasOtherTaker(c, l.Member) {
			continue
		}
		g.askBack(env, l)
		g.Standings[l.Member].Suspected = true
	}
}

func (g *group) hasOtherTaker(c census, than uint32) bool {
	for member, workers := range c.workers {
		if workers > 0 && uint32(member) != than && goodStanding(g.Standings[member]) {
			return true
		}
	}
	return false
}

func lowerMedian(values []uint64) uint64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
