package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/group/stall"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The owner of a stalled lane has one part in graceParts of the stall age to hand it over with its last commit.
const graceParts = 5

// judgeByOffers gives package stall the lanes' figures, and acts on its verdicts.
func judgeByOffers(g *group, env Env, f figures) []verdict {
	stallAge := g.config(env).StallAge
	c := g.takeCensus(env, stallAge)
	g.reviewCeiling(env, c, f.advanced)
	forgetOldDebts(g, env)

	review := stall.Review{
		Now: env.Elapsed, Passed: f.passed, Period: reviewPeriod, StallAge: stallAge, Faulty: g.mayStall(env), AfterOutage: env.Elapsed < g.CaughtUpAt,
	}
	for member, workers := range c.workers {
		review.Members = append(review.Members, stall.Member{Workers: workers, HeldBack: g.heldBack(env, uint32(member))})
	}
	lanes := make([]stall.Lane, len(g.Lanes))
	for number, l := range g.Lanes {
		owner := g.session(l.Owner)
		lanes[number] = stall.Lane{
			Limited: owner != nil && owner.Proven > 0,
			Clock:   l.Clock, Worker: l.Owner, Member: int(l.Member), WorkerSince: l.OwnerSince, MemberSince: l.MemberSince,
			Vacant: l.Owner == 0 && g.moves[uint32(number)] == nil, Asked: l.Moving == wire.Cause_CAUSE_STALL, InTurns: len(l.Turns) > 0, Offer: offerOf(g, env, l),
			Age: age(env, l), Lag: lag(env, l), Backlog: l.ReviewedEnd - min(l.Committed, l.ReviewedEnd), Arrived: f.arrived[number],
			Committed: f.committed[number], Load: l.Load, Progress: l.Progress,
		}
	}

	verdicts := make([]verdict, len(g.Standings))
	for number, found := range review.Judge(lanes) {
		l := g.Lanes[number]
		l.Clock = lanes[number].Clock
		followTurns(g, l, found.Finding)
		v := &verdicts[l.Member]
		switch {
		case found.Finding < stall.Slipping:
		case !c.othersPresent(l.Member):
			takeForColleague(g, env, number, c)
		default:
			if !found.Innocent {
				v.late, v.overdue = true, v.overdue+oneIf(age(env, l) >= stallAge)
			}
			if found.Finding == stall.Stalled {
				takeStalled(g, env, l)
			}
			if found.Finding == stall.Stalled && !found.Innocent {
				v.lost, v.blamed = true, losesAgain(g, env, l.Member) || !found.Few || v.blamed
			}
		}
	}
	return verdicts
}

// followTurns has a lane that slips go to another member when it next moves, and to each in turn until it is on time.
func followTurns(g *group, l *wire.GroupLaneState, found stall.Finding) {
	switch {
	case len(l.Turns) > 0 && (found == stall.OnTime || found == stall.Shared && l.Clock.Taken == 0):
		l.Turns, l.TurnOver, g.unsettled = nil, l.Moving == wire.Cause_CAUSE_STALL, true // the assignor may have been overruled
	case found >= stall.Slipping:
		if l.TurnOver = true; len(l.Turns) == 0 {
			l.Turns = []uint32{l.Member}
		}
	}
}

// spareTurns is for a worker that has fallen silent, which takes so long that its lanes have slipped. If it had worked,
// its member may keep those with time left to catch up in. Otherwise they would go past its replacement, and move again.
func spareTurns(g *group, env Env, worker uint64) {
	if !slices.ContainsFunc(g.Lanes, func(l *wire.GroupLaneState) bool { return l.Owner == worker && l.Committed > l.GrantedFrom }) {
		return
	}
	stallAge := g.config(env).StallAge
	for _, l := range g.Lanes {
		if l.Owner == worker && age(env, l) < stallAge-stallAge/graceParts {
			l.TurnOver = false
		}
	}
}

// passClock is for a lane that is about to be granted to a member. Its last member stays in line unless it let the
// lane slip, or hostile ones could use up the honest ones' turns by joining.
func passClock(l *wire.GroupLaneState, to uint32, stallAge int64) {
	if l.Clock != nil && !stall.Pass(l.Clock, stallAge) && len(l.Turns) > 0 {
		l.Turns = append(slices.DeleteFunc(l.Turns, func(member uint32) bool { return member == l.Member }), to)
	}
}

// losesAgain notes that a member loses a lane, and reports whether it did so before, within the time of a penalty.
// The lanes of one stall age count as one loss.
func losesAgain(g *group, env Env, member uint32) bool {
	s := g.Standings[member]
	if s.LostAt == 0 || env.Elapsed-s.LostAt > g.penaltyTime(env) {
		s.LostAt = env.Elapsed
	}
	return env.Elapsed-s.LostAt > g.config(env).StallAge || g.heldBack(env, member) && s.Offence != wire.Offence_OFFENCE_LOST_LANE
}

// takeStalled starts a handoff whose deadline has all but passed, since the owner has had its time.
func takeStalled(g *group, env Env, l *wire.GroupLaneState) {
	config := g.config(env)
	g.askToGiveUp(env, l, wire.Cause_CAUSE_STALL)
	l.MovingSince = min(l.MovingSince, env.Elapsed-max(0, deadline(config, l.Moving)-config.StallAge/graceParts))
	l.Target = 0
	if !g.firstRoundOfParticipants(env, l) {
		stall.Take(l.Clock)
	}
}

// takeForColleague passes a lane on within a group's only member, if another of its workers keeps up.
// An owner that is late with most of its lanes rests, or evening out the counts would give it others.
func takeForColleague(g *group, env Env, number int, c census) {
	l := g.Lanes[number]
	keepsUp := func(worker uint64) bool { return 2*c.holdings[worker].late <= c.holdings[worker].lanes }
	place := slices.IndexFunc(g.Workers, func(w *wire.GroupWorkerState) bool { return w.Id == l.Owner })
	colleagues := slices.DeleteFunc(slices.Concat(g.Workers[place+1:], g.Workers[:place]), func(w *wire.GroupWorkerState) bool {
		return w.Leaving || w.Unheard || !keepsUp(w.Id)
	})
	if len(colleagues) == 0 {
		return
	}
	heir := colleagues[0]
	if owner := g.Workers[place]; !keepsUp(owner.Id) && c.holdings[owner.Id].late > 1 {
		heir = colleagues[number%len(colleagues)]
		g.rest(env, &burden{GroupWorkerState: owner, speed: max(owner.Pace.GetSpeed(), Standstill)})
	}
	takeStalled(g, env, l)
	l.Target = heir.Id
}
