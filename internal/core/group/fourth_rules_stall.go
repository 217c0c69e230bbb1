package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// The fourth to sixth rules judge lanes by this file.
//
// An owner answers only for how much older a lane gets in its hands, counted from the lane's baseline.
// That moves on when the lane comes from another member, is on time, or shares the trouble of fourth_rules_trouble.go.

const (
	// From outside, a slow handler and a hostile one look alike, but a hostile member
	// gains little from a few lanes. So a member with at most one late lane for each
	// fewLanes of the group's has patience times the stall age.
	fewLanes = 64
	patience = 8
	// floodPatience is for a few late lanes whose owner commits more than a usual lane gets, and
	// many such have patience. Anyone who can write to a lane can make it so, its owner too.
	floodPatience = 16
	// A lane is catching up if it will be through its backlog in catchUpAges times its age.
	catchUpAges = 4
	// Marks are thinned, so a lane that is getting younger can seem to age by one part in markError.
	markError = 8
	// maxStalls bounds the doubling of a lane's age limit.
	maxStalls = 10
	// A group that commits one event in slowPace is only slow. A lane that is as much slower
	// than most lanes, and commits half that share of its own events, is neglected.
	slowPace = 8
)

func judgeUnderFourthRules(g *group, env Env, f figures) []verdict {
	stallAge := g.config(env).StallAge
	c := g.takeCensus(env, stallAge)
	t := g.surveyTrouble(env, c, f.turnover)
	g.reviewCeiling(env, c, f.advanced)
	verdicts := make([]verdict, len(g.Standings))
	for _, l := range g.Lanes {
		l.Busier = env.sixthRules() && (t.busier(l) || l.Busier && !onTime(env, l, stallAge))
		if l.Owner == 0 || l.Moving == wire.Cause_CAUSE_STALL {
			continue
		}
		excused := t.excuse(env, l)
		g.reviewTurns(env, l, stallAge, excused)
		if excused || onTime(env, l, stallAge) {
			setBaseline(env, l)
			if !excused {
				l.BaselineAge = 0
			}
			continue
		}
		l.BaselineAge = min(l.BaselineAge, age(env, l))
		v := &verdicts[l.Member]
		limit, innocent := g.limit(env, l, t)
		if !innocent && !t.shared && gained(l) <= 0 {
			v.late, v.overdue = true, v.overdue+oneIf(age(env, l) >= stallAge<<l.Stalls)
		}
		if past := overstay(env, l, stallAge, limit); past >= 0 && !c.othersPresent(l.Member) {
			g.passToColleague(env, l, c.holdings[l.Owner])
		} else if past >= 0 {
			// A member's next worker gets a moment to catch up, out of the time that it has to give the lane up.
			heir, grace := env.Elapsed-l.OwnerSince, min(stallAge, g.config(env).HandoffDeadline)/2
			if heir < grace && past < grace {
				continue
			}
			g.askBack(env, l)
			if heir < grace+reviewPeriod {
				l.MovingSince = min(l.MovingSince, env.Elapsed-min(past, grace))
			}
			// A busy lane goes only after many stall ages, so holding its member back would slow no hostile one.
			v.lost, v.blamed = v.lost || !l.TurnOver || !t.toils(env, l), v.blamed || !innocent
		}
	}
	return verdicts
}

// limit returns by how much a late lane may age with its member, and whether that member may be blameless.
func (g *group) limit(env Env, l *wire.GroupLaneState, t *trouble) (limit int64, innocent bool) {
	// Lanes that a member has only just been left, or is gaining on, take no patience from its others.
	few := t.late[l.Member] <= g.few() || t.slipping[l.Member] <= g.few() && t.slips(env, l)
	// Nor do those that are late only by trouble that all share.
	few = few || t.fewUnexcused(env, l, g.few())
	// A lane beside a flooded one is spared blame but gets no time, since an owner can flood its own.
	busy, beside := t.toils(env, l), t.swamped[l.Owner] && !t.neglected(l)
	ages := int64(1)
	switch {
	case busy && few && (l.Busier || !env.sixthRules()): // while no events come, any lane that advances is busy
		ages = floodPatience
	case busy, few && !g.heldBack(env, l.Member):
		ages = patience
	}
	// A lone lane that the last member could not advance either may be stuck for all.
	innocent = busy || beside || few && l.Stalls > 0
	if ages > 1 && g.patienceSpent(env, l, t.stallAge) {
		ages, innocent = 1, true // others used up its time
	}
	return ages * t.stallAge << l.Stalls, innocent
}

// overstay returns for how long a lane has been stalled, which is negative if it is not. A lane
// may age by its limit, and may stay as late as it came for as long as its member has patience.
func overstay(env Env, l *wire.GroupLaneState, stallAge, limit int64) int64 {
	// It takes a second review, so that a worker that commits once a stall age may be a little late.
	past := age(env, l) - limit - reviewPeriod
	if catchingUp(env, l) {
		return past - l.BaselineAge - l.BaselineAge/markError
	}
	return max(past-l.BaselineAge, min(past, env.Elapsed-l.BaselineAt-max(limit, patience*stallAge)))
}

func setBaseline(env Env, l *wire.GroupLaneState) {
	l.BaselineAt, l.BaselineAge = env.Elapsed, age(env, l)
	l.BaselineEnd, l.BaselineCommitted = l.ReviewedEnd, l.ReviewedCommitted
}

// gained is by how many events a lane's backlog has shrunk since its baseline.
func gained(l *wire.GroupLaneState) int64 {
	return int64(l.ReviewedCommitted-l.BaselineCommitted) - int64(l.ReviewedEnd-l.BaselineEnd)
}

// reviewsSince is at least 1.
func reviewsSince(env Env, at int64) int64 { return max(1, (env.Elapsed-at)/reviewPeriod) }

func catchingUp(env Env, l *wire.GroupLaneState) bool {
	backlog := int64(l.ReviewedEnd - l.ReviewedCommitted)
	return gained(l) > 0 && sumScale*gained(l)/reviewsSince(env, l.BaselineAt) >= sumScale*backlog/max(1, catchUpAges*age(env, l)/reviewPeriod)
}

// passToColleague has the workers of a group's only member take turns with a lane that stands
// still, since a call may hang. That member can harm only itself, so it gets no blame.
func (g *group) passToColleague(env Env, l *wire.GroupLaneState, owner holding) {
	stallAge := g.config(env).StallAge
	if !env.fifthRules() || l.Progress > 0 || env.Elapsed-l.OwnerSince < stallAge<<l.Stalls {
		return
	}
	if l.Moving == wire.Cause_CAUSE_LOAD {
		colleague := l.Target
		g.askBack(env, l)
		l.Target = colleague
		return
	}
	// The owner gets a sound lane in exchange, so it must be keeping up with most of its others.
	if 2*(owner.late-1) > owner.lanes-1 {
		return
	}
	place := slices.IndexFunc(g.Workers, func(w *wire.GroupWorkerState) bool { return w.Id == l.Owner })
	for _, w := range slices.Concat(g.Workers[place+1:], g.Workers[:place]) {
		if !w.Leaving && !w.Unheard {
			g.askBack(env, l)
			l.Target = w.Id
			return
		}
	}
}
