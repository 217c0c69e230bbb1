package group

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/format/quorum"
)

// share solves the problem so that no member is above its ceiling, and none gains a lane past
// its limit while there is other room. Where neither binds, the plan is that of solve alone.
func (p *problem) share(limits []int, faulty, spread int) {
	if len(p.members) == 0 {
		return
	}
	ceilings, caps := p.caps(limits, faulty, spread)
	start := slices.Clone(p.lanes)
	confined := make([]bool, len(caps))
	for {
		p.solveWithin(caps, confined)
		over := -1
		for member, held := range slices.Backward(p.held(len(caps))) {
			if held > ceilings[member] {
				over = member
			}
		}
		if over < 0 {
			return
		}
		caps[over], confined[over] = ceilings[over], true
		copy(p.lanes, start)
	}
}

// caps sets aside the f members with the lowest limits, since all of those may be hostile. Of
// any more, one is honest, so the rest count toward the ceiling and take what the others cannot.
// One that is set aside keeps the ceiling that it had, so that a penalty neither takes lanes nor wins them.
func (p *problem) caps(limits []int, faulty, spread int) (ceilings, caps []int) {
	workers, held := p.workers(len(limits)), p.held(len(limits))
	var counted []int
	for member := range limits {
		if workers[member] > 0 {
			counted = append(counted, member)
		}
	}
	slices.SortStableFunc(counted, func(a, b int) int { return cmp.Compare(limits[a], limits[b]) })
	sizes := slices.Clone(workers)
	for aside := 0; aside < faulty && len(counted) > 1 && limits[counted[0]] != unlimited; aside++ {
		sizes[counted[0]], counted = 0, counted[1:]
	}
	needed := p.roomForTheHeard()
	ceilings = slices.Repeat([]int{max(ceiling(len(p.lanes), workers, spread), needed)}, len(limits))
	raised := max(ceiling(len(p.lanes), sizes, spread), needed)
	for _, member := range counted {
		ceilings[member] = raised
	}

	caps = slices.Clone(limits)
	short := len(p.lanes)
	for member := range caps {
		if caps[member] != unlimited {
			caps[member] = min(max(caps[member], held[member]), ceilings[member])
		}
		if workers[member] > 0 {
			short -= min(caps[member], ceilings[member])
		}
	}
	for ; short > 0; short-- {
		caps[slices.MinFunc(counted, func(a, b int) int { return cmp.Compare(caps[a], caps[b]) })]++
	}
	if workers[counted[0]] == len(p.members) { // a limit is only ever in favour of another member
		caps[counted[0]] = unlimited
	}
	return ceilings, caps
}

// roomForTheHeard is the ceiling under which the members that are heard can have all that the others do not.
func (p *problem) roomForTheHeard() int {
	heard := p.heardMembers()
	if len(heard) == 0 {
		return 0
	}
	lanes := quorum.Count(p.lanes, func(l planLane) bool { return l.worker == nobody || slices.Contains(heard, p.members[l.worker]) })
	return divideUp(lanes, len(heard))
}

// heardMembers lists the members with a worker that is heard.
func (p *problem) heardMembers() (members []int) {
	for worker, member := range p.members {
		if !p.unheard[worker] && !slices.Contains(members, member) {
			members = append(members, member)
		}
	}
	return members
}

// workers counts each member's.
func (p *problem) workers(members int) []int {
	workers := make([]int, members)
	for _, member := range p.members {
		workers[member]++
	}
	return workers
}

// held counts each member's lanes.
func (p *problem) held(members int) []int {
	held := make([]int, members)
	for _, l := range p.lanes {
		if l.worker != nobody {
			held[p.members[l.worker]]++
		}
	}
	return held
}

// solveWithin keeps members within their caps. At its cap, only a confined member moves lanes
// among its own workers: those of one that is held back may be about to end again.
func (p *problem) solveWithin(caps []int, confined []bool) {
	p.allowances = make([]int, len(caps))
	for member, held := range p.held(len(caps)) {
		if confined[member] {
			p.confine(member, caps[member])
		}
		p.allowances[member] = max(caps[member]-held, 0)
	}
	p.solve()
}

// confine frees a member's lanes above the ceiling, and evens out the rest among its own workers.
func (p *problem) confine(member, ceiling int) {
	own := problem{allowances: []int{unlimited}, unheard: map[int]bool{}, quotas: map[int]int{}}
	var workers, numbers []int
	index := make([]int, len(p.members))
	for worker, m := range p.members {
		if m == member {
			index[worker], own.unheard[len(workers)] = len(workers), p.unheard[worker]
			if quota, limited := p.quotas[worker]; limited {
				own.quotas[len(workers)] = quota
			}
			workers, own.members = append(workers, worker), append(own.members, 0)
		}
	}
	// A lane's rank is its place among its worker's, so the highest are those of the richest.
	ranks, counts := make([]int, len(p.lanes)), make([]int, len(workers))
	for _, loose := range []bool{false, true} {
		for number, l := range p.lanes {
			if l.worker != nobody && p.members[l.worker] == member && l.loose == loose {
				counts[index[l.worker]]++
				ranks[number], numbers = counts[index[l.worker]], append(numbers, number)
			}
		}
	}
	slices.SortStableFunc(numbers, func(a, b int) int { return cmp.Compare(ranks[a], ranks[b]) })
	for _, number := range numbers[:min(len(numbers), ceiling)] {
		l := p.lanes[number]
		l.worker = index[l.worker]
		own.lanes = append(own.lanes, l)
	}
	own.solve()
	for i, number := range numbers {
		p.lanes[number].worker = nobody
		if i < len(own.lanes) {
			p.lanes[number].worker = workers[own.lanes[i].worker]
		}
	}
}
