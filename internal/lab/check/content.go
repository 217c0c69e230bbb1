package check

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/lab/grow"
)

// sums holds what is known of one lane's running sum of fingerprints: a forest of
// offsets, each with its sum's distance from its parent's.
type sums map[uint64]link

type link struct {
	parent   uint64
	distance uint32
}

func (s sums) find(offset uint64) link {
	l, ok := s[offset]
	if !ok {
		return link{parent: offset}
	}
	root := s.find(l.parent)
	root.distance += l.distance
	s[offset] = root
	return root
}

// between returns the sum of the events from one offset up to another, if it is known.
func (s sums) between(from, to uint64) (sum uint32, known bool) {
	a, b := s.find(from), s.find(to)
	return b.distance - a.distance, a.parent == b.parent
}

// learn adds a sum between two offsets, and reports whether it fits all that is known.
func (s sums) learn(from, to uint64, sum uint32) bool {
	a, b := s.find(from), s.find(to)
	if a.parent == b.parent {
		return b.distance-a.distance == sum
	}
	s[b.parent] = link{a.parent, a.distance + sum - b.distance}
	return true
}

// judgeContent compares one lane's consumers with each other, and then with the producers.
func (j *judge) judgeContent(lane uint32, tenures []*Tenure) {
	delivered, end := sums{}, uint64(0)
	downstream := func(t *Tenure) int { return slices.Index(j.rules.Downstream, cmp.Or(t.Group, t.BacklogOf)) }
	for _, t := range slices.SortedStableFunc(slices.Values(tenures), func(a, b *Tenure) int { return downstream(a) - downstream(b) }) {
		end = max(end, t.To)
		promise := OneOrder
		if downstream(t) >= 0 {
			promise = EmittedOnce
		}
		for _, stretch := range append([]*Tenure{t}, t.Repeats...) {
			for _, m := range stretch.points() {
				if !delivered.learn(stretch.From, m.Offset, m.Sum) {
					j.violate(promise, "lane %d: %s and another consumer got different events from %d to %d", lane, t.Worker, stretch.From, m.Offset)
					break
				}
			}
		}
	}

	acks, size := j.all.Acknowledged[lane], j.all.Block
	end = max(end, acks.End)
	var total uint64
	for from := uint64(0); from < end; from += size {
		to := min(from+size, end)
		count, sum := uint64(*grow.At(&acks.Counts, from/size)), *grow.At(&acks.Sums, from/size)
		total += count
		got, known := delivered.between(from, to)
		switch {
		case count > to-from:
			j.violate(OneOrder, "lane %d: %d events were acknowledged at offsets %d to %d", lane, count, from, to)
		case count == 0 && size == 1 && known:
			j.judgeStray(lane, from, got)
		case count < to-from:
			j.strays += to - from - count
		case known && got != sum:
			j.violate(TrueContent, "lane %d: the events delivered from %d to %d are not those acknowledged", lane, from, to)
		case known:
			j.verdict.Matched += count
		}
	}
	j.verdict.Acknowledged = append(j.verdict.Acknowledged, total)
}

// judgeStray explains one event that was delivered and never acknowledged.
func (j *judge) judgeStray(lane uint32, offset uint64, got uint32) {
	matches := func(c Content) bool { return fingerprint(lane, offset, c) == got }
	unknown := &j.all.Unknown
	if i := slices.IndexFunc(unknown.Contents, matches); i >= 0 {
		*unknown = Unplaced{unknown.Count - 1, slices.Delete(unknown.Contents, i, i+1)}
	} else if slices.ContainsFunc(j.all.Refused.Contents, matches) {
		j.violate(RefusedIsFinal, "lane %d: the event at %d was refused", lane, offset)
	} else {
		j.violate(OneOrder, "lane %d: the event at %d was never sent, or is stored twice", lane, offset)
	}
}

// judgeStrays requires a send of unknown outcome for each offset that no producer was told of.
func (j *judge) judgeStrays() {
	unknown, refused := j.all.Unknown.Count, j.all.Refused.Count
	switch {
	case j.strays <= unknown:
	case j.strays <= unknown+refused:
		j.violate(RefusedIsFinal, "%d more events are stored than were acknowledged or unknown, and %d were refused", j.strays-unknown, refused)
	default:
		j.violate(OneOrder, "%d stored events were never sent, or are stored twice", j.strays-unknown)
	}
}
