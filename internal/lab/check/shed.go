package check

import (
	"slices"
	"time"
)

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
