package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/wire"
)

const (
	// From outside, a slow handler and a hostile one look alike, but a hostile member
	// gains little from a few lanes. So a member with no strike, and with at most one
	// late lane for each fewLanes of the group's, has patience times the stall age.
	fewLanes = 64
	patience = 8
	// maxStalls bounds the doubling of a lane's age limit.
	maxStalls = 10
	// A group that commits one event in slowPace is only slow. A lane that is as much slower
	// than most lanes, and commits half that share of its own events, is neglected.
	slowPace = 8
)

// onTime leaves a margin below the stall age, so that when every worker stops at once
// most lanes are late before the first is stalled.
func onTime(env Env, l *wire.GroupLaneState, stallAge int64) bool { return age(env, l) < stallAge/2 }

// census counts, for each member, its lanes and those of them that are late.
type census struct {
	present        []bool
	lanes, late    []int
	load, progress []uint64 // of all its lanes
}

func (g *group) takeCensus(env Env, stallAge int64) census {
	n := len(g.Standings)
	c := census{make([]bool, n), make([]int, n), make([]int, n), make([]uint64, n), make([]uint64, n)}
	for _, w := range g.Workers {
		c.present[w.Peer.Member] = c.present[w.Peer.Member] || !w.Leaving
	}
	for _, l := range g.Lanes {
		if l.Owner != 0 {
			c.lanes[l.Member]++
			c.load[l.Member] += l.Load
			c.progress[l.Member] += l.Progress
			if !onTime(env, l, stallAge) {
				c.late[l.Member]++
			}
		}
	}
	return c
}

// healthy reports whether lateness is the exception, by lanes or by members. Members
// count too because a few of them, with many workers, can hold most lanes.
func (c census) healthy() bool {
	laneMargin, memberMargin := 0, 0
	for member, present := range c.present {
		margin := c.lanes[member] - 2*c.late[member]
		laneMargin += margin
		if margin < 0 {
			memberMargin--
		} else if present {
			memberMargin++
		}
	}
	return laneMargin > 0 || memberMargin > 0
}

// pace is the progress of a lane at a typical member. It is 0 if most members have all but stopped.
func (c census) pace() uint64 {
	var paces []uint64
	for member, lanes := range c.lanes {
		switch {
		case lanes == 0:
		case c.progress[member] < c.load[member]/slowPace:
			paces = append(paces, 0)
		default:
			paces = append(paces, c.progress[member]/uint64(lanes))
		}
	}
	if len(paces) == 0 {
		return 0
	}
	return median(paces)
}

// most reports whether something is true of over half the members that have lanes.
func (c census) most(holds []bool) bool {
	margin := 0
	for member, lanes := range c.lanes {
		if lanes > 0 && holds[member] {
			margin++
		} else if lanes > 0 {
			margin--
		}
	}
	return margin > 0
}

// takeStalledLanes starts handoffs of the lanes that their owners let fall behind.
// advanced says which members have committed anything since the last review.
func (g *group) takeStalledLanes(env Env, advanced []bool) {
	stallAge := g.config(env).StallAge
	c := g.takeCensus(env, stallAge)
	g.Healthy = c.healthy()
	pace, working := c.pace(), c.most(advanced)
	var stalled []*wire.GroupLaneState
	for _, l := range g.Lanes {
		if l.Owner == 0 || l.Moving == wire.Cause_CAUSE_STALL {
			continue
		}
		// Trouble that all share is nobody's fault, and each gets time to recover from it.
		// But it is no cover for one who does next to nothing while the others work.
		switch neglected := l.Progress < min(l.Load/2, pace)/slowPace; {
		case g.Healthy:
		case !neglected:
			l.MemberSince = env.Elapsed
		case !working: // the pace shows an outage only seconds later, so the lane's clock stands still
			l.MemberSince = min(max(l.MemberSince, env.Elapsed-age(env, l))+reviewPeriod, env.Elapsed)
		}
		limit := stallAge << l.Stalls
		if g.Standings[l.Member].Strikes == 0 && c.late[l.Member] <= max(1, len(g.Lanes)/fewLanes) {
			limit *= patience
		}
		if fallingBehind(env, l, stallAge) && min(age(env, l), env.Elapsed-l.MemberSince) >= limit {
			stalled = append(stalled, l)
		}
	}
	if len(stalled) > 0 {
		g.take(env, slices.DeleteFunc(stalled, g.overloaded()), c)
	}
}

// fallingBehind reports whether a lane has been late, and got no younger, for half the
// stall age. It moves the lane's baseline when that is not so.
func fallingBehind(env Env, l *wire.GroupLaneState, stallAge int64) bool {
	if now := age(env, l); onTime(env, l, stallAge) || now < l.BaselineAge-reviewPeriod {
		l.BaselineAt, l.BaselineAge = env.Elapsed, now
	}
	return env.Elapsed-l.BaselineAt >= stallAge/2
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
	usualLane, usualOwner := median(lanes), median(owners)
	return func(l *wire.GroupLaneState) bool { return byOwner[l.Owner] > usualOwner && l.Progress > usualLane/2 }
}

func median(values []uint64) uint64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// take asks for stalled lanes back, if some other member can have them.
func (g *group) take(env Env, stalled []*wire.GroupLaneState, c census) {
	for _, l := range stalled {
		if !g.hasOtherTaker(c, l.Member) {
			continue
		}
		g.askToGiveUp(env, l, wire.Cause_CAUSE_STALL)
		g.Standings[l.Member].Suspected = true
		l.Target = 0
		// If the lane is slow for everyone, someone must be left to finish it.
		l.Stalls = min(l.Stalls+1, maxStalls)
	}
}

func (g *group) hasOtherTaker(c census, than uint32) bool {
	for member, present := range c.present {
		if present && uint32(member) != than && goodStanding(g.Standings[member]) {
			return true
		}
	}
	return false
}
