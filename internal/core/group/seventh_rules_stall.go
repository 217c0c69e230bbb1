package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/group/assign"
	"github.com/tallyway/tallylog/internal/core/group/stall"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// judgeByOffers gives package stall the lanes' figures, and acts on its verdicts.
func judgeByOffers(g *group, env Env, f figures) []verdict {
	stallAge := g.config(env).StallAge
	c := g.takeCensus(env, stallAge)
	g.reviewCeiling(env, c, f.advanced)
	forgetOldDebts(g, env)

	review := stall.Review{
		Now: env.Elapsed, Passed: f.passed, Period: reviewPeriod, StallAge: stallAge, Notice: stall.Notice(g.config(env)),
		Faulty: g.mayStall(env), AfterOutage: env.Elapsed < g.CaughtUpAt, SeventhRules: !env.eighthRules(),
	}
	for member, workers := range c.workers {
		review.Members = append(review.Members, stall.Member{Workers: workers, Since: env.Elapsed, HeldBack: g.heldBack(env, uint32(member))})
	}
	for _, w := range g.Workers {
		m := &review.Members[w.Peer.Member]
		m.Since = min(m.Since, w.JoinedAt)
	}
	lanes, works := make([]stall.Lane, len(g.Lanes)), make([]bool, len(g.Standings))
	for number, l := range g.Lanes {
		works[l.Member] = works[l.Member] || l.Owner != 0 && advancedSinceGrant(l)
		if f.committed[number] > 0 && env.eighthRules() {
			l.AdvancedAt = env.Elapsed
		}
		owner := g.session(l.Owner)
		lanes[number] = stall.Lane{
			Limited: owner != nil && owner.Proven > 0, Fresh: !advancedSinceGrant(l),
			Clock: l.Clock, Worker: l.Owner, Member: int(l.Member), WorkerSince: l.OwnerSince, MemberSince: l.MemberSince, AdvancedAt: l.AdvancedAt,
			Vacant: l.Owner == 0 && g.moves[strandAt(g, 0, number).name] == nil, Asked: l.Moving == wire.Cause_CAUSE_STALL, Turns: len(l.Turns), Offer: offerOf(g, env, l),
			Age: age(env, l), Lag: lag(env, l), Backlog: backlog(l), Arrived: f.arrived[number],
			Committed: f.committed[number], Load: l.Load, Progress: l.Progress,
		}
	}

	verdicts := make([]verdict, len(g.Standings))
	findings := review.Judge(lanes)
	g.spells.noteReview(g, env, lanes)
	if env.eighthRules() {
		reviewWarnings(g, env, findings)
	}
	halted := haltedWorkers(env, lanes, findings, c)
	for number, found := range findings {
		l := g.Lanes[number]
		l.Clock = lanes[number].Clock
		followTurns(g, l, found.Finding, works[l.Member])
		v := &verdicts[l.Member]
		switch {
		case found.Finding < stall.Slipping:
		case !c.othersPresent(l.Member):
			takeForColleague(g, env, number, found.Notice, halted, c)
		case found.Finding == stall.Queued:
			if l.Moving == wire.Cause_CAUSE_NONE { // a slow worker hands it over, and a hostile one must or stall
				g.spells.explain(g, number, stall.Queued)
				g.askToGiveUp(env, l, wire.Cause_CAUSE_LOAD)
				l.Target = 0
			}
		default:
			if !found.Innocent {
				v.late, v.overdue = true, v.overdue+oneIf(age(env, l) >= stallAge)
			}
			if found.Finding == stall.Stalled {
				takeStalled(g, env, number, found.Notice)
			}
			if found.Finding == stall.Stalled && !found.Innocent {
				v.lost, v.blamed = true, losesAgain(g, env, l.Member) || !found.Few || v.blamed
			}
		}
	}
	return verdicts
}

// followTurns has a lane that slips go to each member in turn, until it is on time. A dead worker's lanes slip before its
// session ends, so a member that works at all keeps its turn until the lane is asked back. The clock runs on meanwhile.
func followTurns(g *group, l *wire.GroupLaneState, found stall.Finding, memberWorks bool) {
	asked := l.Moving == wire.Cause_CAUSE_STALL
	switch {
	case len(l.Turns) > 0 && (found == stall.OnTime || found == stall.Shared && l.Clock.Taken == 0):
		l.Turns, l.TurnOver, g.unsettled = nil, asked, true // the assignor may have been overruled
	case found >= stall.Slipping:
		if l.TurnOver = found > stall.Slipping || !memberWorks; len(l.Turns) == 0 {
			l.Turns = []uint32{l.Member}
		}
	}
}

// preferOtherMembers sends a slipping lane that has lost its worker to another member, if that costs no further move.
// A colleague would have only what is left of its member's time.
func preferOtherMembers(g *group, env Env, p *assign.Problem, orphans []int) {
	var room, counts []int
	for _, number := range orphans {
		l, planned := g.open[number], &p.Lanes[number].Worker
		if len(l.Turns) == 0 || l.Clock == nil || p.Members[*planned] != int(l.Member) {
			continue
		}
		if room == nil {
			room, counts = p.Room(g.limits(env), g.mayStall(env), g.spread(env)), p.Counts()
		}
		heir := g.leastBurdened(env, p, func(worker int) bool {
			_, limited := p.Quotas[worker]
			member := p.Members[worker]
			return counts[worker] < counts[*planned] && room[member] > 0 && !limited && !p.Unheard[worker] &&
				!slices.Contains(l.Turns, uint32(member)) && !g.heldBack(env, uint32(member))
		})
		if heir != assign.Nobody && g.inTurn(env, l, p.Members[heir], p.HeardMembers()) {
			counts[*planned]--
			counts[heir]++
			room[p.Members[heir]]--
			*planned = heir
		}
	}
}

// passClock is for a lane that is about to be granted to a member. Its last member stays in line unless it let the
// lane slip, or hostile ones could use up the honest ones' turns by joining.
func passClock(env Env, l *wire.GroupLaneState, to uint32, stallAge int64) {
	if l.Clock != nil && !stall.Pass(l.Clock, stallAge, !env.eighthRules()) && len(l.Turns) > 0 {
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

// takeStalled starts a handoff whose deadline is the end of the notice.
func takeStalled(g *group, env Env, number int, notice int64) {
	l := g.Lanes[number]
	g.spells.explain(g, number, stall.Stalled)
	g.askToGiveUp(env, l, wire.Cause_CAUSE_STALL)
	l.MovingSince = min(l.MovingSince, env.Elapsed-max(0, deadline(g.config(env), l.Moving)-notice))
	l.Target = 0
	if !g.firstRoundOfParticipants(env, l) {
		stall.Take(l.Clock)
	}
	if notice == 0 {
		g.session(l.Owner).Taken++
		g.vacate(env, number, wire.Cause_CAUSE_DEADLINE)
	}
}

// haltedWorkers has those that can take no colleague's lane. Under the seventh rules, it is enough to be late with most lanes.
func haltedWorkers(env Env, lanes []stall.Lane, findings []stall.Verdict, c census) map[uint64]bool {
	halted := map[uint64]bool{}
	for number, found := range findings {
		worker := lanes[number].Worker
		if found.Halted || !env.eighthRules() && 2*c.holdings[worker].late > c.holdings[worker].lanes {
			halted[worker] = true
		}
	}
	return halted
}

// takeForColleague passes a lane on within a group's only member, if another of its workers has not halted.
// An owner that has halted rests, or evening out the counts would give it others.
func takeForColleague(g *group, env Env, number int, notice int64, halted map[uint64]bool, c census) {
	l := g.Lanes[number]
	place := slices.IndexFunc(g.Workers, func(w *wire.GroupWorkerState) bool { return w.Id == l.Owner })
	colleagues := slices.DeleteFunc(slices.Concat(g.Workers[place+1:], g.Workers[:place]), func(w *wire.GroupWorkerState) bool {
		return w.Leaving || w.Unheard || halted[w.Id]
	})
	if len(colleagues) == 0 {
		return
	}
	heir := colleagues[0]
	if owner := g.Workers[place]; halted[owner.Id] && c.holdings[owner.Id].late > 1 {
		heir = colleagues[number%len(colleagues)]
		speed := uint64(Standstill)
		if !env.eighthRules() {
			speed = max(owner.Pace.GetSpeed(), speed)
		}
		g.rest(env, &burden{GroupWorkerState: owner, speed: speed})
	}
	takeStalled(g, env, number, notice)
	l.Target = heir.Id
}

// slippingMembers lists those that let most of their lanes slip, and so gain no more, though they have yet to lose one.
// Otherwise a hostile member would get the lanes that another loses, each with a fresh clock.
// One unheard worker of each is left out, since it is likely dead, and its replacement is due a share.
func slippingMembers(g *group, env Env) (members []int) {
	held, slipping, half := make([]int, len(g.Standings)), make([]int, len(g.Standings)), g.config(env).StallAge/2
	dead := make([]uint64, len(g.Standings))
	for _, w := range slices.Backward(g.Workers) {
		if w.Unheard {
			dead[w.Peer.Member] = w.Id
		}
	}
	for _, l := range g.open {
		if l.Owner != 0 && l.Owner != dead[l.Member] {
			held[l.Member]++
			slipping[l.Member] += oneIf(l.Clock.GetRun() >= half)
		}
	}
	for member := range held {
		if slipping[member] > g.few() && 2*slipping[member] > held[member] {
			members = append(members, member)
		}
	}
	return members
}
