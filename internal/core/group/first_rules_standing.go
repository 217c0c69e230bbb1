package group

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/group/assign"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	maxStrikes = 6
	// forgiveAfter is how long a member must go without a new strike to lose one.
	forgiveAfter        = int64(2 * time.Minute)
	firstFlapsPerMinute = 30
	// A session that leaves a late lane behind uses up more of the same allowance.
	lateLeavesPerMinute = 3
)

func goodStanding(s *wire.GroupStanding) bool { return !s.Suspected && s.Strikes == 0 }

// planUnderFirstRules holds members back only in favour of one in good standing.
func (g *group) planUnderFirstRules(env Env, p *assign.Problem) {
	favoured := slices.ContainsFunc(g.Workers, func(w *wire.GroupWorkerState) bool {
		return !w.Leaving && goodStanding(g.Standings[w.Peer.Member])
	})
	p.Allowances = make([]int, len(g.Standings))
	for member, s := range g.Standings {
		if !favoured || goodStanding(s) {
			p.Allowances[member] = assign.Unlimited
		} else if !s.Suspected && env.Elapsed >= s.NextLaneAt {
			p.Allowances[member] = 1
		}
	}
	for _, number := range p.Solve() {
		g.noteGain(env, p.Members[p.Lanes[number].Worker])
	}
}

// noteGain makes a member with strikes wait again after each lane that it gains.
func (g *group) noteGain(env Env, member int) {
	if s := g.Standings[member]; s.Strikes > 0 {
		s.NextLaneAt = env.Elapsed + g.config(env).StallAge<<(s.Strikes-1)
	}
}

// strike doubles a member's wait for further lanes. One spell of trouble is one
// strike, however many lanes it touched.
func (g *group) strike(env Env, member uint32, reason string) {
	s := g.Standings[member]
	if s.Strikes > 0 && env.Elapsed-s.StruckAt < g.config(env).StallAge {
		return
	}
	s.Strikes, s.StruckAt, s.Reason = min(s.Strikes+1, maxStrikes), env.Elapsed, reason
	g.noteGain(env, int(member))
}

// noteVacating judges the state in which a lane leaves its owner.
func (g *group) noteVacating(env Env, l *wire.GroupLaneState, cause wire.Cause) {
	stallAge := g.config(env).GetStallAge()
	if l.Moving == wire.Cause_CAUSE_STALL && !onTime(env, l, stallAge) {
		l.Suspicion = &wire.GroupSuspicion{Member: l.Member, Until: env.Elapsed + stallAge}
	}
	// Departing is a way to shed a lane just before it counts as stalled. A worker that
	// merely dies leaves its lanes younger than the stall age.
	if s := g.session(l.Owner); g.Healthy && (s.Leaving || cause == wire.Cause_CAUSE_SILENCE) {
		s.LeftLate = s.LeftLate || age(env, l) >= stallAge || s.short(env) && age(env, l) >= stallAge/4
	}
}

// confirmSuspicion is called when a lane's committed offset has risen.
func (g *group) confirmSuspicion(env Env, l *wire.GroupLaneState) {
	if l.Suspicion != nil && l.Suspicion.Member != l.Member {
		g.strike(env, l.Suspicion.Member, "it stalled a lane that another member then advanced")
	}
	l.Suspicion = nil
}

// strikeDeparture counts a session that was short, or left a late lane, against its member.
func (g *group) strikeDeparture(env Env, s *session) {
	paidAt := &g.Standings[s.Peer.Member].FlapsPaidAt
	switch {
	case s.LeftLate && !spend(paidAt, env.Elapsed, lateLeavesPerMinute):
		g.strike(env, s.Peer.Member, "its workers keep leaving late lanes behind")
	case !s.LeftLate && s.short(env) && !spend(paidAt, env.Elapsed, firstFlapsPerMinute):
		g.strike(env, s.Peer.Member, "its workers keep leaving soon after they join")
	}
}

// reviewStandings lets suspicions lapse and strikes fade.
func (g *group) reviewStandings(env Env) {
	suspected := make([]bool, len(g.Standings))
	for _, l := range g.Lanes {
		if l.Suspicion != nil && env.Elapsed >= l.Suspicion.Until {
			l.Suspicion = nil
		}
		if l.Suspicion != nil {
			suspected[l.Suspicion.Member] = true
		}
		if l.Moving == wire.Cause_CAUSE_STALL {
			suspected[l.Member] = true
		}
	}
	for member, s := range g.Standings {
		// A member that is held back may be due a lane by now.
		g.unsettled = g.unsettled || !goodStanding(s)
		s.Suspected = suspected[member]
		if s.Strikes > 0 && env.Elapsed-s.StruckAt >= forgiveAfter {
			s.Strikes, s.StruckAt = s.Strikes-1, env.Elapsed
		}
		if s.Strikes == 0 {
			s.NextLaneAt, s.Reason = 0, ""
		}
	}
}

func (g *group) penaltiesUnderFirstRules(env Env) (penalties []*wire.GroupPenaltyInfo) {
	for member, s := range g.Standings {
		if !goodStanding(s) {
			penalties = append(penalties, &wire.GroupPenaltyInfo{
				Member: uint32(member), Strikes: s.Strikes, Wait: max(0, s.NextLaneAt-env.Elapsed),
				Reason: cmp.Or(s.Reason, "it stalled a lane, which another member is to try"),
			})
		}
	}
	return penalties
}
