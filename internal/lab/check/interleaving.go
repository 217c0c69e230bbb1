package check

import (
	"iter"
	"time"
)

// Blocks are known by their dates, which never fall while the brokers' clocks are right. Two may have
// one date, so the order among equal dates is not judged.

// Dates are those of the blocks of a tenure's first and last events.
type Dates struct {
	First, Last time.Duration

	dated uint64 // the tenure's To at the last call
}

// Date follows Deliver, with the dates of that call's first and last events, and the tenures of the same lane and epoch in all topics.
func (t *Tenure) Date(first, last time.Duration, siblings iter.Seq[*Tenure]) {
	if t.Dates == nil {
		t.Dates = &Dates{First: first}
	} else if t.Dates.dated == t.To { // a repeat
		return
	}
	for other := range siblings {
		if other != t && other.Dates != nil && first < other.Dates.Last {
			t.Broken = note(t.Broken, OneOrder, "%s: lane %d: got an event of %v after lane %d's of %v", t.Worker, t.Lane, first, other.Lane, other.Dates.Last)
		}
	}
	t.Dates.Last, t.Dates.dated = last, t.To
}

// judgeInterleaving requires that no owner begins with an event that is before one which an earlier owner committed.
func (j *judge) judgeInterleaving() {
	each := j.rules.LanesEach
	for lane := 0; each > 0 && lane < len(j.byLane); lane++ {
		for _, old := range j.byLane[lane] {
			if old.Dates == nil || !j.committedWhole(old) {
				continue
			}
			for sibling := lane % each; sibling < len(j.byLane); sibling += each {
				for _, next := range j.byLane[sibling] {
					if next.Dates != nil && next.Group == old.Group && next.Epoch > old.Epoch && next.Dates.First < old.Dates.Last {
						j.violate(OneOrder, "%s: lane %d began epoch %d with an event of %v, after lane %d's of %v was committed", old.Group, sibling, next.Epoch, next.Dates.First, lane, old.Dates.Last)
					}
				}
			}
		}
	}
}

// committedWhole reports whether the next owner began at a tenure's end.
func (j *judge) committedWhole(t *Tenure) bool {
	for _, next := range j.byLane[t.Lane] {
		if next.Group == t.Group && next.Epoch > t.Epoch {
			return next.From == t.To
		}
	}
	return false
}
