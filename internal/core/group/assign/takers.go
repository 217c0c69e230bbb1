package assign

import (
	"cmp"
	"container/heap"
)

// Taker is a worker that may be given lanes which others shed.
type Taker struct {
	Worker, Count int
	Room          uint64
}

// Takers finds workers with room for lanes that come by falling rate. The load of each share here is the room that it has left.
type Takers struct {
	problem    *Problem
	allowances []int
	tight      *queue   // those that had no room for the last lane, the roomiest first
	fit        []*queue // the others, by member
}

// NewTakers is for a solved problem. Its other arguments are those of Share.
func (p *Problem) NewTakers(takers []Taker, limits []int, faulty, spread int) *Takers {
	shares := make([]share, len(takers))
	for i, t := range takers {
		shares[i] = share{worker: t.Worker, count: t.Count, load: t.Room}
	}
	ts := &Takers{problem: p, allowances: p.Room(limits, faulty, spread), tight: newQueue(shares, roomier)}
	for range limits {
		ts.fit = append(ts.fit, newQueue(nil, emptier))
	}
	return ts
}

// Find returns the member of the worker with the fewest lanes, of those that have room and may take a lane, or Nobody.
func (ts *Takers) Find(number int, rate uint64) int {
	p, best := ts.problem, Nobody
	giver := p.Lanes[number].Worker
	for ts.tight.Len() > 0 && ts.tight.first().load >= rate {
		s := heap.Pop(ts.tight).(share)
		heap.Push(ts.fit[p.Members[s.worker]], s)
	}
	for member, q := range ts.fit {
		if q.Len() > 0 && (member == p.Members[giver] || ts.allowances[member] > 0) && p.MayTake(q.first().worker, giver, number) &&
			(best == Nobody || emptier(&q.shares[0], &ts.fit[best].shares[0]) < 0) {
			best = member
		}
	}
	return best
}

// Take plans a lane for the worker that Find chose, and returns that as it is then.
func (ts *Takers) Take(member, number int, rate uint64) Taker {
	p, s := ts.problem, heap.Pop(ts.fit[member]).(share)
	s.count, s.load = s.count+1, s.load-rate
	heap.Push(ts.tight, s)
	ts.allowances[member]--
	ts.allowances[p.Members[p.Lanes[number].Worker]]++
	p.Lanes[number].Worker = s.worker
	return Taker{s.worker, s.count, s.load}
}

func roomier(a, b *share) int {
	return cmp.Or(cmp.Compare(b.load, a.load), cmp.Compare(a.worker, b.worker))
}

func emptier(a, b *share) int { return cmp.Or(cmp.Compare(a.count, b.count), roomier(a, b)) }
