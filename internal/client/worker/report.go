package worker

import (
	"cmp"
	"slices"
)

// reported is the offsets that the observer has been told are committed. Results come in any order, or never.
type reported struct {
	count uint64
	runs  []offsets // rising
}

type offsets struct{ from, to uint64 }

// report tells the observer of events that the group has credited to the worker.
func (l *Lane) report(from, to uint64) {
	committed, r := l.session.holder.Observer.Committed, &l.reported
	if committed == nil || to <= from {
		return
	}
	if i, _ := slices.BinarySearchFunc(r.runs, from, func(o offsets, from uint64) int { return cmp.Compare(o.from, from) }); i > 0 && r.runs[i-1].to == from {
		r.runs[i-1].to = to
	} else {
		r.runs = slices.Insert(r.runs, i, offsets{from, to})
	}
	r.count += to - from
	committed(l, from, to)
}

// reportRest is for a lane whose release is known to have been accepted, which credits all below it to this epoch.
func (l *Lane) reportRest() {
	from := l.From
	for _, run := range slices.Clone(l.reported.runs) {
		l.report(from, run.from)
		from = max(from, run.to)
	}
	l.report(from, l.releasedAt)
}
