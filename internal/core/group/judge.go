package group

import (
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A judge asks back the lanes that their owners have let fall behind, and returns what it found of each member.
// Those of released rules are frozen, since their blocks are executed again.
type judge func(*group, Env, figures) []verdict

func judgeOf(rules identity.Rules) judge {
	switch {
	case rules >= identity.SeventhRules:
		return judgeByOffers
	case rules >= identity.FourthRules:
		return judgeUnderFourthRules
	case rules > identity.FirstRules:
		return judgeUnderEarlierRules
	}
	return judgeUnderFirstRules
}

// figures is what came to pass since the last review.
type figures struct {
	passed             int64
	arrived, committed []uint64   // by lane
	turnover           []turnover // by member
	advanced           []bool     // likewise: it has committed anything
}

// turnover is what a member's lanes got and committed since the last review.
type turnover struct{ appended, committed uint64 }

// verdict is what one review found of a member's lanes.
type verdict struct {
	late         bool // by its own fault, if only a little; set from the fourth rules on
	overdue      int  // lanes past the stall age and getting no younger, wherever they became so
	lost, blamed bool // a lane is asked back; and by the member's fault
}

// onTime leaves a margin below the stall age, so that when every worker stops at once
// most lanes are late before the first is stalled.
func onTime(env Env, l *wire.GroupLaneState, stallAge int64) bool { return age(env, l) < stallAge/2 }

func (g *group) few() int { return max(1, len(g.open)/fewLanes) }

// askBack starts the handoff of a stalled lane.
func (g *group) askBack(env Env, l *wire.GroupLaneState) {
	g.askToGiveUp(env, l, wire.Cause_CAUSE_STALL)
	l.Target, l.TurnOver = 0, env.fifthRules()
	// If the lane is slow for everyone, someone must be left to finish it.
	if l.Stalls == 0 || !g.firstRoundOfParticipants(env, l) {
		l.Stalls = min(l.Stalls+1, maxStalls)
	}
}
