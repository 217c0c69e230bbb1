package group

import (
	"time"

	"github.com/tallyway/tallylog/internal/wire"
)

const (
	maxStrikes = 6
	// forgiveAfter is how long a member must go without a new strike to lose one.
	forgiveAfter = int64(2 * time.Minute)
	// A session that ends within shortSession is a flap. A rolling deploy makes none.
	shortSession   = int64(20 * time.Second)
	flapsPerMinute = 30
)

// allowances returns how many lanes each member may gain now.
func (g *group) allowances(env Env) []int {
	allowances := make([]int, len(g.Standings))
	for member, s := range g.Standings {
		switch {
		case s.Suspected || env.Elapsed < s.NextLaneAt:
		case s.Strikes > 0:
			allowances[member] = 1
		default:
			allowances[member] = unlimited
		}
	}
	return allowances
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

// suspectIfAbandoned is called as a lane leaves its owner. The owner's member is
// suspected if the lane was asked back for stalling and is still late.
func (g *group) suspectIfAbandoned(env Env, l *wire.GroupLaneState) {
	config := g.config(env)
	if l.Moving == wire.Cause_CAUSE_STALL && !onTime(env, l, config.GetStallAge()) {
		l.Suspicion = &wire.GroupSuspicion{Member: l.Member, Until: env.Elapsed + config.GetStallAge()}
	}
}

// noteAdvance is called when a lane's committed offset has risen.
func (g *group) noteAdvance(env Env, l *wire.GroupLaneState) {
	dropCommittedMarks(l)
	if l.Suspicion != nil && l.Suspicion.Member != l.Member {
		g.strike(env, l.Suspicion.Member, "it stalled a lane that another member then advanced")
	}
	l.Suspicion, l.Stalls = nil, 0
}

// noteEnd counts a short session against its member.
func (g *group) noteEnd(env Env, s *session) {
	if g.config(env) == nil || env.Elapsed-s.JoinedAt >= shortSession {
		return
	}
	if !spend(&g.Standings[s.Peer.Member].FlapsPaidAt, env.Elapsed, flapsPerMinute) {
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
		g.unsettled = g.unsettled || s.Suspected || s.Strikes > 0
		s.Suspected = suspected[member]
		if s.Strikes > 0 && env.Elapsed-s.StruckAt >= forgiveAfter {
			s.Strikes, s.StruckAt = s.Strikes-1, env.Elapsed
		}
		if s.Strikes == 0 {
			s.NextLaneAt, s.Reason = 0, ""
		}
	}
}
