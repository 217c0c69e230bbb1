package check

import (
	"slices"
	"time"
)

// judgeNeed requires a cause for a move.
func (j *judge) judgeNeed(m Move) {
	old, next := m.Old, m.New
	// On a quiet lane the move may have come at any time between the two calls.
	recent := func(t time.Duration) bool { return t <= next.FirstCall && old.LastCall-t <= j.rules.MoveWindow }
	newcomer := func(s *Stay) bool { return s != nil && (recent(s.From) || slices.ContainsFunc(s.Sessions, recent)) }
	// A handoff is never called off, so a lane that was asked for a worker moves though that one has gone.
	diverted := slices.ContainsFunc(j.all.Stays, func(s *Stay) bool {
		return s.Hostile && s.Ending != Staying && recent(s.To)
	})
	// An owner between the two that was given no event hides the cause.
	unseenOwner := next.Epoch > old.Epoch+1
	if m.Departed == nil && !newcomer(j.stays[next.Worker]) && !unseenOwner && !diverted && !j.regaining(old, next) {
		j.violate(FewestMoves, "%s: lane %d moved from %s to %s at %v, though neither came or went", old.Group, old.Lane, old.Worker, next.Worker, next.FirstCall)
	}
}

// regaining reports whether a move gives a member back its share. One that is hostile or had a
// lane taken is made to wait, so lanes come to it from other members with no join or departure.
// That ends for each of its workers once it is within a lane of the one that gives.
func (j *judge) regaining(old, next *Tenure) bool {
	from, stay := j.stays[old.Worker], j.stays[next.Worker]
	if from == nil || stay == nil || from.Member == stay.Member {
		return false
	}
	heldBack := stay.Hostile || slices.ContainsFunc(j.all.Tenures, func(t *Tenure) bool {
		loser := j.stays[t.Worker]
		return t.Taken && t.Group == next.Group && t.LastCall < next.FirstCall && loser != nil && loser.Member == stay.Member
	})
	since := old.LastCall - j.rules.MoveWindow
	most, _ := j.lanesHeld(old.Owner, since, next.FirstCall)
	_, fewest := j.lanesHeld(next.Owner, since, next.FirstCall)
	return heldBack && most >= fewest+2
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
