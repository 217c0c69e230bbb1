// Package assign plans which worker of a group has which lane. It is pure, and is part of execution, so a
// change to any of its choices needs new rules.
package assign

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
)

const (
	// Nobody is the worker of a lane that has none.
	Nobody = -1
	// Unlimited is an allowance, limit or quota that never binds.
	Unlimited = math.MaxInt
)

// Problem is the assignor's input, and after Solve its output. Workers are indexes.
type Problem struct {
	Lanes   []Lane
	Members []int // of each worker
	// Allowances says how many more lanes each member may take. There is room for every lane.
	Allowances []int
	// Turns lists, by lane, the members that may not take it from another member.
	Turns map[int][]uint32
	// Fixed has the lanes that are on their way to the colleague whose turn it is.
	Fixed map[int]bool
	// Unheard has the workers that may be dead. They take only lanes for which no other has room.
	Unheard map[int]bool
	// Quotas has the limited workers, each with the count from which it likewise comes after the others.
	Quotas map[int]int
	// Even lifts the ceiling of a small group as far as any even plan could need.
	Even bool
	// Slipping lists members that gain no lane while there is other room. That can end at any moment, so it raises no ceiling.
	Slipping []int
}

// Lane is one that is to have a worker.
type Lane struct {
	Worker int
	Load   uint64
	Loose  bool // it is between owners already, so sending it elsewhere costs nothing
	Shed   bool // it moved for load so lately that it may not again, so a limited worker would be stuck with it
}

// share is a worker's lanes at one moment.
type share struct {
	worker, count, loose int
	quota                int
	load                 uint64
	unheard              bool
}

// Solve changes as few lanes as it can so that each has a worker, and no worker has
// two more than one whose member may take another. It returns the lanes changed.
//
// Each step gives a lane to a worker with the fewest: first the lanes that have no
// worker, then one from a worker with the most. So a worker that takes never gives,
// and no lane changes twice.
func (p *Problem) Solve() (changed []int) {
	if len(p.Members) == 0 {
		return nil
	}
	shares := make([]share, len(p.Members))
	for worker := range shares {
		shares[worker] = share{worker: worker, quota: Unlimited, unheard: p.Unheard[worker]}
		if quota, limited := p.Quotas[worker]; limited {
			shares[worker].quota = quota
		}
	}
	var orphans []int
	for number, l := range p.Lanes {
		if l.Worker == Nobody {
			orphans = append(orphans, number)
		} else {
			shares[l.Worker].add(l, 1)
		}
	}
	if len(orphans) == 0 && even(shares) { // as in most blocks of a handoff
		return nil
	}
	slices.SortStableFunc(orphans, func(a, b int) int { return cmp.Compare(p.Lanes[b].Load, p.Lanes[a].Load) })

	takers := newQueue(shares, poorer)
	for _, number := range orphans {
		p.give(number, takers, shares)
	}
	return append(orphans, p.balance(takers, shares)...)
}

// even reports whether no worker has two lanes more than another.
func even(shares []share) bool {
	fewest, most := Unlimited, 0
	for i := range shares {
		fewest, most = min(fewest, shares[i].count), max(most, shares[i].count)
	}
	return most <= fewest+1
}

func (p *Problem) balance(takers *queue, shares []share) (changed []int) {
	if even(shares) {
		return nil
	}
	givers := newQueue(shares, richer)
	var held map[int][]int
	for p.findTaker(takers) && takers.shares[0].reluctance() == 0 && givers.Len() > 0 && givers.first().count > takers.first().count+1 {
		if held == nil {
			held = p.lanesOfWorkersAbove(takers.first().count+1, shares)
		}
		giver := &shares[givers.first().worker]
		lanes := held[giver.worker]
		i := p.evenest(lanes, giver.load, takers.first().load)
		if takers.first().quota != Unlimited {
			i = max(slices.IndexFunc(lanes, func(number int) bool { return !p.Lanes[number].Shed }), 0)
		}
		if mayTake := func(number int) bool { return p.MayTake(takers.first().worker, giver.worker, number) }; !mayTake(lanes[i]) {
			if i = slices.IndexFunc(lanes, mayTake); i < 0 {
				heap.Pop(givers)
				continue
			}
		}
		number := lanes[i]
		held[giver.worker] = slices.Delete(lanes, i, i+1)

		giver.add(p.Lanes[number], -1)
		givers.replaceFirst(*giver)
		p.give(number, takers, shares)
		changed = append(changed, number)
	}
	return changed
}

// MayTake reports whether a lane may pass from one worker to another.
func (p *Problem) MayTake(taker, giver, number int) bool {
	if p.Members[taker] == p.Members[giver] {
		return !p.Fixed[number]
	}
	return !slices.Contains(p.Turns[number], uint32(p.Members[taker]))
}

// lanesOfWorkersAbove lists the lanes of each worker with more than count, loose
// ones first, and otherwise by rising load.
func (p *Problem) lanesOfWorkersAbove(count int, shares []share) map[int][]int {
	held := map[int][]int{}
	for number, l := range p.Lanes {
		if shares[l.Worker].count > count {
			held[l.Worker] = append(held[l.Worker], number)
		}
	}
	for _, lanes := range held {
		slices.SortStableFunc(lanes, func(a, b int) int {
			x, y := p.Lanes[a], p.Lanes[b]
			return cmp.Or(cmp.Compare(oneIf(y.Loose), oneIf(x.Loose)), cmp.Compare(x.Load, y.Load))
		})
	}
	return held
}

// evenest picks from a giver's sorted lanes a loose one, or else the one that leaves
// giver and taker with the most even loads. Of two as good it picks the lighter,
// whose pause delays fewer events.
func (p *Problem) evenest(lanes []int, giver, taker uint64) int {
	if p.Lanes[lanes[0]].Loose || giver <= taker {
		return 0
	}
	gap := giver - taker
	i, _ := slices.BinarySearchFunc(lanes, gap/2, func(number int, half uint64) int {
		return cmp.Compare(p.Lanes[number].Load, half)
	})
	if i == len(lanes) || i > 0 && p.Lanes[lanes[i-1]].Load+p.Lanes[lanes[i]].Load >= gap {
		return i - 1
	}
	return i
}

// findTaker leaves first a taker whose member may take a lane, if there is any. Allowances only fall, so all others can go together.
func (p *Problem) findTaker(takers *queue) bool {
	full := func(s share) bool { return p.Allowances[p.Members[s.worker]] == 0 }
	if takers.Len() > 0 && full(takers.first()) {
		takers.shares = slices.DeleteFunc(takers.shares, full)
		heap.Init(takers)
	}
	return takers.Len() > 0
}

func (p *Problem) give(number int, takers *queue, shares []share) {
	p.findTaker(takers)
	taker := &shares[takers.first().worker]
	p.Lanes[number].Worker = taker.worker
	p.Allowances[p.Members[taker.worker]]--
	taker.add(p.Lanes[number], 1)
	takers.replaceFirst(*taker)
}

func oneIf(so bool) int {
	if so {
		return 1
	}
	return 0
}

// add counts a lane in or, with a sign of -1, out.
func (s *share) add(l Lane, sign int) {
	s.count += sign
	s.loose += sign * oneIf(l.Loose)
	s.load += uint64(sign) * l.Load
}

func (s *share) reluctance() int { return 2*oneIf(s.unheard) + oneIf(s.count >= s.quota) }

func poorer(a, b *share) int {
	return cmp.Or(a.reluctance()-b.reluctance(), cmp.Compare(a.count, b.count), cmp.Compare(a.load, b.load), cmp.Compare(a.worker, b.worker))
}

func richer(a, b *share) int {
	return cmp.Or(cmp.Compare(b.count, a.count), cmp.Compare(b.loose, a.loose), cmp.Compare(b.load, a.load), cmp.Compare(a.worker, b.worker))
}

// queue is a heap of copies of shares.
type queue struct {
	shares  []share
	compare func(a, b *share) int
}

func newQueue(shares []share, compare func(a, b *share) int) *queue {
	q := &queue{slices.Clone(shares), compare}
	heap.Init(q)
	return q
}

func (q *queue) first() share { return q.shares[0] }

func (q *queue) replaceFirst(s share) {
	q.shares[0] = s
	heap.Fix(q, 0)
}

func (q *queue) Len() int           { return len(q.shares) }
func (q *queue) Less(i, j int) bool { return q.compare(&q.shares[i], &q.shares[j]) < 0 }
func (q *queue) Swap(i, j int)      { q.shares[i], q.shares[j] = q.shares[j], q.shares[i] }
func (q *queue) Push(s any)         { q.shares = append(q.shares, s.(share)) }

func (q *queue) Pop() any {
	last := q.shares[len(q.shares)-1]
	q.shares = q.shares[:len(q.shares)-1]
	return last
}
