package check

import (
	"slices"
	"time"
)

const (
	// These are the group's rules, at their defaults.
	shortStay, flapsPerMinute = 20 * time.Second, 6
	stallAge                  = 5 * time.Second
	// noticeKill is how long the cluster may take to end the session of a worker that was killed.
	noticeKill = 2 * time.Second
)

// judgeNeed requires a cause for a move.
func (j *judge) judgeNeed(m Move) {
	old, next := m.Old, m.New
	if old.Shed {
		j.judgeShed(old, next)
		return
	}
	// On a quiet lane the move may have come at any time between the two calls.
	recent := func(t time.Duration) bool { return t <= next.FirstCall && old.LastCall-t <= j.rules.MoveWindow }
	newcomer := func(s *Stay) bool { return s != nil && (recent(s.From) || slices.ContainsFunc(s.Sessions, recent)) }
	// An owner between the two that was given no event hides the cause.
	unseenOwner := next.Epoch > old.Epoch+1
	if m.Departed == nil && !newcomer(j.stays[next.Worker]) && !unseenOwner && !j.diverted(old, next) &&
		!j.regaining(old, next) && !j.capped(old, next) && !j.displaced(old, next) && !j.heardAgain(old, next, recent) && !j.penalised(old, next, recent) &&
		!j.returned(old, next) {
		j.suspect(FewestMoves, old.Group, old.Lane, "%s: lane %d moved from %s to %s at %v, though neither came or went", old.Group, old.Lane, old.Worker, next.Worker, next.FirstCall)
	}
}

func (j *judge) slow(t *Tenure) bool { return j.stays[t.Worker] != nil && j.stays[t.Worker].Slow }

// penalised reports whether a move evens the counts after its taker's member was seen to be held back. That can befall
// a member that is late and loses no lane. Its newcomers then wait, and may at last take from its own workers.
func (j *judge) penalised(old, next *Tenure, recent func(time.Duration) bool) bool {
	s := j.stays[next.Worker]
	seen := func(p Penalty) bool { return p.Group == next.Group && p.Member == s.Member && recent(p.At) }
	if s == nil || !slices.ContainsFunc(j.all.Penalties, seen) || !j.twoApart(old, next) {
		return false
	}
	if !j.misbehaved(s.Member, next.FirstCall) {
		j.verdict.Penalised++
	}
	return true
}

// heardAgain reports whether a move evens the counts after lanes passed its taker by, because it was
// unheard. Each lane that lost its owner while that was so explains one move to it.
func (j *judge) heardAgain(old, next *Tenure, recent func(time.Duration) bool) bool {
	unheard := j.all.UnheardAt[next.Worker]
	if !slices.ContainsFunc(unheard, recent) || !j.twoApart(old, next) {
		return false
	}
	freed := 0
	for _, tenures := range j.byLane {
		tenures = slices.DeleteFunc(slices.Clone(tenures), func(t *Tenure) bool { return t.Group != old.Group })
		for i := 1; i < len(tenures); i++ {
			lost, found := tenures[i-1], tenures[i]
			meanwhile := func(t time.Duration) bool { return lost.LastCall-noticeKill <= t && t <= found.FirstCall+noticeKill }
			s := j.stays[lost.Worker]
			left := s != nil && s.Ending != Staying && s.To <= found.FirstCall
			if (left || lost.Taken || !lost.HandedOver) && found.Worker != next.Worker && slices.ContainsFunc(unheard, meanwhile) {
				freed++
			}
		}
	}
	j.regained[next.Worker]++
	return j.regained[next.Worker] <= freed
}

// diverted reports whether a hostile worker, or one that had just joined, went while the lane may have been on its way to it,
// since a handoff is never called off. A member that is held back draws no lanes by joining, and a newcomer no more than their giver had.
func (j *judge) diverted(old, next *Tenure) bool {
	justBefore := func(t time.Duration) bool { return t <= next.FirstCall && old.LastCall-t <= noticeKill }
	for _, s := range j.all.Stays {
		if s.Ending == Staying || !justBefore(s.To) || j.flapping(s.Member, s.From) {
			continue
		}
		if s.Hostile {
			return true
		}
		if slices.ContainsFunc(s.Sessions, justBefore) {
			if most, _ := j.lanesHeld(old.Owner, old.LastCall-j.rules.MoveWindow, next.FirstCall); j.drawn[s] < most {
				j.drawn[s]++
				return true
			}
		}
	}
	return false
}

// flapping reports whether a member is sure to be held back at a time: in the last minute,
// its stays have ended early in twice as many separate seconds as that takes.
func (j *judge) flapping(member int, at time.Duration) bool {
	seconds := map[time.Duration]bool{}
	for _, s := range j.all.Stays {
		if s.Member == member && s.Ending != Staying && s.To-s.From < shortStay && s.To <= at && at-s.To < time.Minute {
			seconds[s.To.Truncate(time.Second)] = true
		}
	}
	return len(seconds) > 2*flapsPerMinute
}

// displaced reports whether a move evens the counts after its giver had to take an overdue lane,
// because the taker's member had had its turn. Each such lane explains one move.
func (j *judge) displaced(old, next *Tenure) bool {
	from, to := j.stays[old.Worker], j.stays[next.Worker]
	if from == nil || to == nil || from.Member == to.Member || !j.twoApart(old, next) {
		return false
	}
	i := slices.IndexFunc(j.all.Tenures, func(t *Tenure) bool {
		overdue := t.Epoch > 2 && t.FirstCall-t.FirstSent >= stallAge
		return overdue && !j.spent[t] && t.Group == old.Group && t.Worker == old.Worker && (old.LastCall-t.FirstCall).Abs() <= j.rules.MoveWindow
	})
	if i >= 0 {
		j.spent[j.all.Tenures[i]] = true
	}
	return i >= 0
}

// regaining reports whether a move gives a member back its share. One that is hostile, flaps, is oversized
// or had a lane taken is limited for a time, so lanes come to it from other members with no join or departure.
// That ends for each of its workers once it is within a lane of the one that gives.
func (j *judge) regaining(old, next *Tenure) bool {
	from, stay := j.stays[old.Worker], j.stays[next.Worker]
	if from == nil || stay == nil || from.Member == stay.Member {
		return false
	}
	heldBack := j.misbehaved(stay.Member, next.FirstCall) || j.oversized(stay.Member, old, next) || slices.ContainsFunc(j.all.Tenures, func(t *Tenure) bool {
		loser := j.stays[t.Worker]
		return t.Taken && t.Group == next.Group && t.LastCall < next.FirstCall && loser != nil && loser.Member == stay.Member
	})
	return heldBack && j.twoApart(old, next)
}

// twoApart reports whether the giver may have had two lanes more than the taker.
func (j *judge) twoApart(old, next *Tenure) bool {
	since := old.LastCall - j.rules.MoveWindow
	most, _ := j.lanesHeld(old.Owner, since, next.FirstCall)
	_, fewest := j.lanesHeld(next.Owner, since, next.FirstCall)
	return most >= fewest+2
}

// misbehaved reports whether a member has had a hostile or slow worker, or short stays close enough together to be held back.
func (j *judge) misbehaved(member int, before time.Duration) bool {
	var flaps []time.Duration
	for _, s := range j.all.Stays {
		if s.Member != member || s.From > before {
			continue
		}
		if s.Hostile || s.Slow {
			return true
		}
		if s.Ending != Staying && s.To <= before && s.To-s.From < shortStay {
			flaps = append(flaps, s.To)
		}
	}
	slices.Sort(flaps)
	for last := range flaps {
		for first := range last {
			// The allowance grows back meanwhile. The cluster may have seen the first one late.
			regained := max(0, flaps[last]-flaps[first]-j.rules.MoveWindow) * flapsPerMinute / time.Minute
			if last-first >= flapsPerMinute+int(regained) {
				return true
			}
		}
	}
	return false
}

// capped reports whether a move takes a lane from a member that may be above the ceiling, for one below it.
func (j *judge) capped(old, next *Tenure) bool {
	from, to := j.stays[old.Worker], j.stays[next.Worker]
	if from == nil || to == nil || from.Member == to.Member || !j.oversized(from.Member, old, next) {
		return false
	}
	most, fewest := 0, 0
	for _, s := range j.all.Stays {
		if s.Member != from.Member && s.Member != to.Member {
			continue
		}
		ever, always := j.lanesHeld(Owner{Group: old.Group, Worker: s.Worker}, old.LastCall-j.rules.MoveWindow, next.FirstCall)
		if s.Member == from.Member {
			most += ever
		} else {
			fewest += always
		}
	}
	return most >= fewest+2
}

// oversized reports whether a member had over twice the others' average of workers around a
// move, in a fleet too large to be always even.
func (j *judge) oversized(member int, old, next *Tenure) bool {
	const ratio = 2
	own, rest, others := 0, 0, map[int]bool{}
	for _, s := range j.all.Stays {
		switch {
		case s.From > next.FirstCall || s.Ending != Staying && old.LastCall-s.To > j.rules.MoveWindow:
		case s.Member == member:
			own++
		default:
			rest, others[s.Member] = rest+1, true
		}
	}
	alwaysEven := 32
	if len(others) > j.rules.Faulty {
		alwaysEven = 8
	}
	return own+rest > alwaysEven && own*len(others) > ratio*rest
}

// lanesHeld counts the lanes that a worker may have held at some time in a span, and those
// that it held all through it. A lane changes hands unseen, between two owners' calls.
func (j *judge) lanesHeld(o Owner, from, to time.Duration) (ever, always int) {
	for _, tenures := range j.byLane {
		tenures = slices.DeleteFunc(slices.Clone(tenures), func(t *Tenure) bool { return t.Group != o.Group })
		for i, t := range tenures {
			if t.Worker != o.Worker {
				continue
			}
			last := i == len(tenures)-1
			if (i == 0 || tenures[i-1].LastCall <= to) && (last || tenures[i+1].FirstCall >= from) {
				ever++
			}
			if t.FirstCall <= from && t.LastCall >= to {
				always++
			}
		}
	}
	return ever, always
}

// behind is how late a worker's events are at least, when it says that it is behind.
const behind = stallAge / 20

// judgeShed requires that a lane which moved for load left a worker that was behind, and not for a slow one that was far behind too.
func (j *judge) judgeShed(old, next *Tenure) {
	if _, most := j.delays(old.Worker, old.LastCall-stallAge, next.FirstCall); max(most, next.FirstCall-next.FirstSent) < behind {
		j.violate(FewestMoves, "%s: lane %d left %s for its load at %v, though it was on time", old.Group, old.Lane, old.Worker, next.FirstCall)
	}
	least, _ := j.delays(next.Worker, old.LastCall-stallAge/2, old.LastCall)
	if since, _ := j.delays(next.Worker, old.LastCall, next.FirstCall); j.slow(next) && min(least, since) >= stallAge/2 {
		j.violate(FewestMoves, "%s: lane %d moved for its load at %v, though %s was overloaded too", old.Group, old.Lane, next.FirstCall, next.Worker)
	}
}

// delays returns the range of a worker's, over its lanes and the seconds of a span. Both are zero if it had no call.
func (j *judge) delays(worker string, from, to time.Duration) (least, most time.Duration) {
	for _, t := range j.all.Tenures {
		for i := max(t.second(from), 0); t.Worker == worker && i <= min(t.second(to), len(t.Delays)-1); i++ {
			if delay := t.Delays[i]; delay > 0 && (most == 0 || delay < least) {
				least = delay
			}
			most = max(most, t.Delays[i])
		}
	}
	return least, most
}

// returned reports whether a move evens out the counts that shedding left.
func (j *judge) returned(old, next *Tenure) bool {
	shed := func(t *Tenure) bool { return t.Shed && t.Group == old.Group && t.LastCall <= next.FirstCall }
	return slices.ContainsFunc(j.all.Tenures, shed) && j.twoApart(old, next)
}
