package group

import (
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The second and third rules judge lanes by this file, and the first by parts of it.

func judgeUnderEarlierRules(g *group, env Env, f figures) []verdict {
	stallAge := g.config(env).StallAge
	c := g.takeCensus(env, stallAge)
	pace, others := c.pace(upperMedian), c.yardstick(env, f.advanced)
	flooded := func(l *wire.GroupLaneState) bool { return pace > 0 && l.Progress > pace && !onTime(env, l, stallAge) }
	healthy := c.healthy() && !g.widelyBehind(env, stallAge, pace, flooded)
	swamped := map[uint64]bool{} // the owners of flooded lanes, whose other lanes may suffer too
	for _, l := range g.Lanes {
		if flooded(l) {
			swamped[l.Owner] = true
		}
	}
	g.reviewCeiling(env, c, f.advanced)
	verdicts := make([]verdict, len(g.Standings))
	for _, l := range g.Lanes {
		if l.Owner == 0 || l.Moving == wire.Cause_CAUSE_STALL {
			continue
		}
		g.reviewTurns(env, l, stallAge, !healthy && excuse(env, l, others))
		v, limit, few := &verdicts[l.Member], stallAge<<l.Stalls, c.late[l.Member] <= g.few()
		// A lone lane that the last member could not advance either may be stuck for all.
		innocent := swamped[l.Owner] && l.Progress > pace/2 || few && l.Stalls > 0
		if healthy && !innocent && age(env, l) >= limit && age(env, l) >= l.BaselineAge {
			v.overdue++
		}
		switch patient := few && !g.heldBack(env, l.Member); {
		case flooded(l):
			limit *= floodPatience
		case patient && g.patienceSpent(env, l, stallAge):
			innocent = true // others used up its time
		case patient:
			limit *= patience
		}
		// It takes a second review, so that a worker that commits once a stall age may be a little late.
		if stalledFor(env, l, stallAge, limit+reviewPeriod) && c.othersPresent(l.Member) {
			g.askBack(env, l)
			v.lost, v.blamed = true, v.blamed || !innocent
		}
	}
	return verdicts
}

// widelyBehind reports whether n-f members each have more than a few lanes past the stall age, as when
// brokers serve a backlog unevenly. Lanes that came to a member late do not count, since anyone can pass those on,
// and nor do flooded ones, or the others of a worker that a flood keeps busy.
func (g *group) widelyBehind(env Env, stallAge int64, pace uint64, flooded func(*wire.GroupLaneState) bool) bool {
	overfed := map[uint64]bool{}
	for _, l := range g.Lanes {
		// A lane that is only catching up looks flooded too, but gets no more events than others do.
		overfed[l.Owner] = overfed[l.Owner] || flooded(l) && l.Load > 2*pace
	}
	slipped := make([]int, len(g.Standings))
	for _, l := range g.Lanes {
		if l.Owner != 0 && age(env, l) >= stallAge && l.BaselineAge < stallAge/2 && !flooded(l) && !overfed[l.Owner] {
			slipped[l.Member]++
		}
	}
	return env.thirdRules() && quorum.Count(slipped, func(lanes int) bool { return lanes > g.few() }) >= env.Cluster.Quorum()
}

// excuse restarts a lane's clock while most are behind, since trouble that all share is nobody's
// fault. But that is no cover for one who does next to nothing while the others work.
func excuse(env Env, l *wire.GroupLaneState, others yardstick) (excused bool) {
	still := env.thirdRules() && l.Progress == 0 && others.pace > 0 // even if it gets no more events
	neglected := still || l.Progress < min(l.Load/2, others.pace)/slowPace
	if !neglected {
		l.MemberSince = env.Elapsed
	} else if !others.working { // the pace shows an outage only seconds later, so the clock stands still
		l.MemberSince = min(max(l.MemberSince, env.Elapsed-age(env, l))+reviewPeriod, env.Elapsed)
	}
	return !neglected
}

// stalledFor reports whether a lane has waited for limit at its present member, and has been late
// and got no younger for half the stall age. It moves the lane's baseline when that is not so.
func stalledFor(env Env, l *wire.GroupLaneState, stallAge, limit int64) bool {
	now := age(env, l)
	if onTime(env, l, stallAge) || now < l.BaselineAge-reviewPeriod {
		l.BaselineAt, l.BaselineAge = env.Elapsed, now
	}
	return env.Elapsed-l.BaselineAt >= stallAge/2 && min(now, env.Elapsed-l.MemberSince) >= limit
}

// healthy reports whether lateness is the exception, by lanes or by members. Members
// count too because a few of them, with many workers, can hold most lanes.
func (c census) healthy() bool {
	laneMargin, memberMargin := 0, 0
	for member, workers := range c.workers {
		margin := c.lanes[member] - 2*c.late[member]
		laneMargin += margin
		if margin < 0 {
			memberMargin--
		} else if workers > 0 && !c.benched[member] {
			memberMargin++
		}
	}
	return laneMargin > 0 || memberMargin > 0
}

// pace is the progress of a lane at a typical member. It is 0 if most members have all but stopped.
func (c census) pace(median func([]uint64) uint64) uint64 {
	if paces := c.paces(); len(paces) > 0 {
		return median(paces)
	}
	return 0
}

func upperMedian(values []uint64) uint64 {
	slices.Sort(values)
	return values[len(values)/2]
}

// margin is by how many the members with lanes of which something is true outnumber the rest.
func (c census) margin(holds []bool) (margin int) {
	for member, lanes := range c.lanes {
		if lanes > 0 && holds[member] {
			margin++
		} else if lanes > 0 {
			margin--
		}
	}
	return margin
}

// yardstick is what a lane is compared with while most are behind.
type yardstick struct {
	pace    uint64
	working bool // since the last review
}

// yardstick goes by most members, unless those that have stopped may all be hostile. Then their
// stopping shows no outage, and a lane is compared with its own events alone.
func (c census) yardstick(env Env, advanced []bool) yardstick {
	y := yardstick{c.pace(upperMedian), c.margin(advanced) >= 0}
	if !env.thirdRules() {
		return y
	}
	faulty := env.Cluster.Faulty()
	if y.pace == 0 && c.fewLate(faulty, func(member int) bool { return c.progress[member] <= c.load[member]/slowPace }) {
		y.pace = math.MaxUint64
	}
	y.working = y.working || c.fewLate(faulty, func(member int) bool { return !advanced[member] })
	return y
}

// fewLate reports whether at most f members have a late lane and have stopped, while another has workers.
func (c census) fewLate(faulty int, stopped func(member int) bool) bool {
	count, another := 0, false
	for member, workers := range c.workers {
		if c.late[member] > 0 && stopped(member) {
			count++
		} else if workers > 0 {
			another = true
		}
	}
	return count <= faulty && another
}
