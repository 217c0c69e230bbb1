package group

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// trouble is what one review finds of the group as a whole. No f members can bend any of it in their favour.
type trouble struct {
	census
	stallAge int64
	// usualLoad and usualPace are moving sums for a lane of a usual member: of what comes, and what is committed.
	usualLoad, usualPace uint64
	working              bool // a usual member has committed since the last review
	// From the sixth rules, middleLoad is like usualLoad, but fades only as any lane's does when events stop.
	middleLoad uint64

	slipping []int           // each member's lanes that slip
	swamped  map[uint64]bool // the owners of flooded lanes, whose other lanes may suffer too

	// shared says that lateness is nobody's fault, up to the age of excusedUntil.
	shared       bool
	excusedUntil int64
	// Meanwhile, unexcused counts each member's late lanes that it does not cover. Some honest member has usualUnexcused.
	unexcused      []int
	usualUnexcused int
}

func (g *group) surveyTrouble(env Env, c census, turnover []turnover) *trouble {
	n, faulty := len(g.Standings), g.mayStall(env)
	t := &trouble{census: c, stallAge: g.config(env).StallAge, slipping: make([]int, n), swamped: map[uint64]bool{}}
	t.usualLoad = g.usualLoad(faulty, c, turnover)
	t.usualPace, t.working = c.usualPace(faulty, turnover)
	if env.sixthRules() {
		t.middleLoad = g.middleLoad()
	}
	lateUnflooded := slices.Clone(c.late)
	load, flood := map[uint64]uint64{}, map[uint64]uint64{} // by owner
	for _, l := range g.Lanes {
		if load[l.Owner] += l.Load; l.Owner != 0 && t.flooded(l) && !onTime(env, l, t.stallAge) {
			t.swamped[l.Owner] = true
			flood[l.Owner] += l.Load - t.usualLoad
			lateUnflooded[l.Member]--
		}
	}

	// Anyone who may write can flood a lane, so that shows no shared trouble.
	slow, unflooded, oldest := make([]int, n), make([]int, n), make([]int64, n)
	for _, l := range g.Lanes {
		if l.Owner == 0 || !t.slips(env, l) {
			continue
		}
		if t.slipping[l.Member]++; !t.flooded(l) {
			slow[l.Member]++
			slight := env.sixthRules() && 2*flood[l.Owner] < load[l.Owner] // as where keys are uneven
			unflooded[l.Member] += oneIf(!t.swamped[l.Owner] || slight)
			oldest[l.Member] = max(oldest[l.Member], age(env, l))
		}
	}
	var behind, keepingUp, spare int
	var ages []int64
	for member, lanes := range c.lanes {
		many := func(late []int) bool { return late[member] > g.few() || 2*late[member] > lanes }
		switch {
		case many(slow):
			// Where keys are uneven, every worker that falls behind has some lane that seems flooded.
			most := env.sixthRules() && 2*slow[member] > lanes
			behind, ages = behind+oneIf(many(unflooded) || most), append(ages, oldest[member])
		case g.heldBack(env, uint32(member)) && many(lateUnflooded): // it is only trying again
		case lanes > 0:
			keepingUp++
		case c.workers[member] > 0 && !c.benched[member]:
			spare++
		}
	}
	// Trouble is shared if an honest member has it and no honest one is known to be free of it, or if nobody is.
	if t.shared = behind > faulty && keepingUp <= faulty || keepingUp+spare == 0 && len(ages) > 0; t.shared {
		slices.Sort(ages)
		t.excusedUntil = 2*ages[max(0, len(ages)-1-faulty)] + t.stallAge
		t.unexcused = make([]int, n)
		for _, l := range g.Lanes {
			if l.Owner != 0 && !onTime(env, l, t.stallAge) && (age(env, l) > t.excusedUntil || t.neglected(l)) {
				t.unexcused[l.Member]++
			}
		}
		t.usualUnexcused = quorum.Reached(faulty+1, t.unexcused)
	}
	return t
}

// usualLoad is that of a member's middle lane. Hostile members can raise loads by writing,
// so it goes by a member that has f others above it, and no more than f below.
func (g *group) usualLoad(faulty int, c census, turnover []turnover) uint64 {
	byMember := make([][]uint64, len(g.Standings))
	for _, l := range g.Lanes {
		if l.Owner != 0 && l.Load > 0 {
			byMember[l.Member] = append(byMember[l.Member], l.Load)
		}
	}
	var loads []uint64
	for member, own := range byMember {
		// A burst stays in the moving sums for as long as it takes to work it off, so they count only as far as events still come.
		if lately := sumDecay * sumScale * turnover[member].appended; lately > 0 && len(own) > 0 {
			loads = append(loads, lowerMedian(own)*min(sumScale*lately/c.load[member], sumScale)/sumScale)
		}
	}
	if len(loads) == 0 {
		return 0
	}
	slices.Sort(loads)
	return loads[max(0, min(faulty, len(loads)-1-faulty))]
}

func (g *group) middleLoad() uint64 {
	loads := make([]uint64, len(g.Lanes))
	for number, l := range g.Lanes {
		loads[number] = l.Load
	}
	return lowerMedian(loads)
}

// busier reports whether a lane gets more than most, beyond what chance explains.
func (t *trouble) busier(l *wire.GroupLaneState) bool {
	return l.Load > t.middleLoad+4*root(t.middleLoad*sumScale/2)
}

// usualPace goes by the member that has f others below it, or else the highest, since hostile ones can stop.
func (c census) usualPace(faulty int, turnover []turnover) (pace uint64, working bool) {
	paces, stopped := c.paces(), 0
	if len(paces) == 0 {
		return 0, false
	}
	for member, lanes := range c.lanes {
		stopped += oneIf(lanes > 0 && turnover[member].committed == 0)
	}
	usual := min(faulty, len(paces)-1)
	return paces[usual], stopped <= usual
}

// slips reports whether a lane is late and getting no younger, though its member has had a moment with it.
func (t *trouble) slips(env Env, l *wire.GroupLaneState) bool {
	younger := catchingUp(env, l) && age(env, l) < l.BaselineAge+l.BaselineAge/markError+t.stallAge/2
	return !onTime(env, l, t.stallAge) && !younger && env.Elapsed-l.MemberSince >= t.stallAge/2
}

func (t *trouble) flooded(l *wire.GroupLaneState) bool { return t.busy(l) && l.Progress < l.Load }

// busy reports whether a lane's owner would keep up with a usual lane. If no events come
// at all, it is enough to get a fair part of what the others do of their backlogs.
func (t *trouble) busy(l *wire.GroupLaneState) bool {
	return l.Progress > cmp.Or(t.usualLoad, t.usualPace/slowPace)
}

// outrun reports whether a lane gets over twice what its owner commits, though that is about what
// others do. When most lanes are flooded, none stands out as busy.
func (t *trouble) outrun(l *wire.GroupLaneState) bool {
	return t.usualPace > 0 && l.Progress > t.usualPace-t.usualPace/slowPace && l.Progress < l.Load/2
}

// toils reports whether an owner is busy or outrun, and has been since the baseline: a large moving sum is slow to fade.
func (t *trouble) toils(env Env, l *wire.GroupLaneState) bool {
	pace := sumDecay * sumScale * (l.ReviewedCommitted - l.BaselineCommitted) / uint64(reviewsSince(env, l.BaselineAt))
	return (t.busy(l) || t.outrun(l)) && pace >= min(t.usualLoad, t.usualPace)/2
}

// neglected reports whether a lane gets next to no work, beside both its own events and a usual lane's pace.
func (t *trouble) neglected(l *wire.GroupLaneState) bool {
	return l.Progress == 0 && t.usualPace > 0 || l.Progress < min(l.Load/2, t.usualPace)/slowPace
}

// excuse reports whether a lane is late only by trouble that all share. That is no cover for one
// that is neglected while the others work, or that is twice as late as theirs.
func (t *trouble) excuse(env Env, l *wire.GroupLaneState) bool {
	if !t.shared || age(env, l) > t.excusedUntil {
		return false
	}
	if t.neglected(l) && !t.working { // the pace shows an outage only seconds later, so the clock stands still
		l.BaselineAt, l.BaselineAge = min(l.BaselineAt+reviewPeriod, env.Elapsed), l.BaselineAge+reviewPeriod
	}
	return !t.neglected(l)
}

// fewUnexcused reports whether a lane is one of few at its member that shared trouble does not excuse. A backlog reaches
// some lanes long after the rest, so those may be twice as many more as an honest member has, if they are not twice as late.
func (t *trouble) fewUnexcused(env Env, l *wire.GroupLaneState, few int) bool {
	if age(env, l) <= t.excusedUntil {
		few += 2 * t.usualUnexcused
	}
	return t.shared && t.unexcused[l.Member] <= few
}
