package group

import (
	"time"

	"github.com/tallyway/tallylog/internal/core/group/assign"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// A penalty lasts penaltySteps steps, each of stepAges stall ages: time enough for a lane to stall.
	penaltySteps = 6
	stepAges     = 2
	// The first step is worth one lane for each stepLanes of the group's, and each doubles the last.
	stepLanes = 256

	// A session that ends within shortSession is a flap. Those of one second count as one,
	// since a member that is cut off loses all its sessions at once.
	shortSession   = int64(20 * time.Second)
	flapsPerMinute = 6
)

func (g *group) penalise(env Env, member uint32, v verdict) {
	s, config := g.Standings[member], g.config(env)
	// Each member gets a fresh stall age with a lane, so two could pass lanes to and fro
	// for ever if their time with them were not added up.
	if v.overdue > g.few() {
		s.Overdue = min(s.Overdue+reviewPeriod, config.StallAge)
	} else {
		s.Overdue = max(s.Overdue-reviewPeriod/(penaltySteps*stepAges), 0)
	}
	if v.late && g.heldBack(env, member) && s.Offence != wire.Offence_OFFENCE_LOST_LANE { // only time without late lanes counts
		s.HeldSince, s.HeldUntil = min(s.HeldSince+reviewPeriod, env.Elapsed), s.HeldUntil+reviewPeriod
	}
	switch {
	case v.blamed || v.overdue > g.few() && s.Overdue == config.StallAge:
		g.holdBack(env, member, g.penaltyTime(env), wire.Offence_OFFENCE_BEHIND)
	case v.lost: // only so that the lane does not come straight back
		g.holdBack(env, member, deadline(config, wire.Cause_CAUSE_STALL)+2*reviewPeriod, wire.Offence_OFFENCE_LOST_LANE)
	}
}

func (s *session) short(env Env) bool { return env.Elapsed-s.JoinedAt < shortSession }

// noteDeparture holds back a member whose workers keep ending soon after they join.
func (g *group) noteDeparture(env Env, s *session) {
	if env.firstRules() {
		g.strikeDeparture(env, s)
		return
	}
	if !s.short(env) {
		return
	}
	standing := g.Standings[s.Peer.Member]
	if env.Elapsed-standing.FlappedAt < int64(time.Second) {
		return
	}
	if spend(&standing.FlapsPaidAt, env.Elapsed, flapsPerMinute) {
		standing.FlappedAt = env.Elapsed
	} else {
		g.holdBack(env, s.Peer.Member, g.penaltyTime(env), wire.Offence_OFFENCE_FLAPPING)
	}
}

func (g *group) penaltyTime(env Env) int64 { return penaltySteps * stepAges * g.config(env).StallAge }

// holdBack limits a member to as many lanes as it has on time. Since that takes nothing
// from it, it can still replace its workers.
func (g *group) holdBack(env Env, member uint32, lasts int64, offence wire.Offence) {
	s, stallAge := g.Standings[member], g.config(env).StallAge
	s.Limit = uint32(quorum.Count(g.Lanes, func(l *wire.GroupLaneState) bool {
		return l.Owner != 0 && l.Member == member && onTime(env, l, stallAge)
	}))
	s.HeldSince, g.unsettled = env.Elapsed, true
	if until := env.Elapsed + lasts; until > s.HeldUntil {
		s.HeldUntil, s.Offence = until, offence
	}
}

func (g *group) heldBack(env Env, member uint32) bool {
	return env.Elapsed < g.Standings[member].HeldUntil
}

// limits returns how many lanes each member may have now.
func (g *group) limits(env Env) []int {
	limits := make([]int, len(g.Standings))
	for member, s := range g.Standings {
		limits[member] = assign.Unlimited
		if g.heldBack(env, uint32(member)) {
			steps := min((env.Elapsed-s.HeldSince)/(stepAges*g.config(env).StallAge), penaltySteps)
			limits[member] = min(int(s.Limit)+max(1, len(g.Lanes)/stepLanes)*(1<<steps-1), len(g.Lanes))
		}
	}
	for _, l := range g.Lanes { // one that is asked back is planned for another, but stays until its notice ends
		if l.Moving == wire.Cause_CAUSE_STALL && env.eighthRules() && limits[l.Member] != assign.Unlimited {
			limits[l.Member] = max(limits[l.Member]-1, 0)
		}
	}
	return limits
}

// reviewPenalties has lanes planned again while limits rise, and when one ends.
func (g *group) reviewPenalties(env Env) {
	for member, s := range g.Standings {
		g.unsettled = g.unsettled || s.HeldUntil != 0
		if !g.heldBack(env, uint32(member)) {
			s.Limit, s.HeldSince, s.HeldUntil, s.Offence = 0, 0, 0, wire.Offence_OFFENCE_NONE
		}
	}
}

func (g *group) penalties(env Env) (penalties []*wire.GroupPenaltyInfo) {
	if env.firstRules() {
		return g.penaltiesUnderFirstRules(env)
	}
	for member, limit := range g.limits(env) {
		if s := g.Standings[member]; limit != assign.Unlimited {
			penalties = append(penalties, &wire.GroupPenaltyInfo{Member: uint32(member), Lanes: uint32(limit), Wait: s.HeldUntil - env.Elapsed, Offence: s.Offence})
		}
	}
	return penalties
}
