package assign

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/format/quorum"
)

// Share solves the problem so that no member is above its ceiling, and none gains a lane past
// its limit while there is other room. Where neither binds, the plan is that of Solve alone.
func (p *Problem) Share(limits []int, faulty, spread int) {
	if len(p.Members) == 0 {
		return
	}
	ceilings, caps := p.caps(limits, faulty, spread)
	start := slices.Clone(p.Lanes)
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
		copy(p.Lanes, start)
	}
}

// caps sets aside the f members with the lowest limits, since all of those may be hostile. Of
// any more, one is honest, so the rest count toward the ceiling and take what the others cannot.
// One that is set aside keeps the ceiling that it had, so that a penalty neither takes lanes nor wins them.
func (p *Problem) caps(limits []int, faulty, spread int) (ceilings, caps []int) {
	workers, held := p.Workers(len(limits)), p.held(len(limits))
	var counted []int
	for member := range limits {
		if workers[member] > 0 {
			counted = append(counted, member)
		}
	}
	slices.SortStableFunc(counted, func(a, b int) int { return cmp.Compare(limits[a], limits[b]) })
	sizes := slices.Clone(workers)
	for aside := 0; aside < faulty && len(counted) > 1 && limits[counted[0]] != Unlimited; aside++ {
		sizes[counted[0]], counted = 0, counted[1:]
	}
	needed := max(p.roomForTheHeard(), p.roomToBeEven(workers, spread))
	ceilings = slices.Repeat([]int{max(Ceiling(len(p.Lanes), workers, spread), needed)}, len(limits))
	raised := max(Ceiling(len(p.Lanes), sizes, spread), needed)
	for _, member := range counted {
		ceilings[member] = raised
	}

	caps = slices.Clone(limits)
	for _, member := range p.Slipping {
		caps[member] = 0
	}
	short := len(p.Lanes)
	for member := range caps {
		if caps[member] != Unlimited {
			caps[member] = min(max(caps[member], held[member]), ceilings[member])
		}
		if workers[member] > 0 {
			short -= min(caps[member], ceilings[member])
		}
	}
	for ; short > 0; short-- {
		caps[slices.MinFunc(counted, func(a, b int) int { return cmp.Compare(caps[a], caps[b]) })]++
	}
	if workers[counted[0]] == len(p.Members) { // a limit is only ever in favour of another member
		caps[counted[0]] = Unlimited
	}
	return ceilings, caps
}

// roomForTheHeard is the ceiling under which the members that are heard can have all that the others do not.
func (p *Problem) roomForTheHeard() int {
	heard := p.HeardMembers()
	if len(heard) == 0 {
		return 0
	}
	lanes := quorum.Count(p.Lanes, func(l Lane) bool { return l.Worker == Nobody || slices.Contains(heard, p.Members[l.Worker]) })
	return divideUp(lanes, len(heard))
}

// roomToBeEven is the most that an even plan gives one member, in a group that is to spread its lanes over all its workers.
func (p *Problem) roomToBeEven(workers []int, spread int) int {
	lanes, all, most := len(p.Lanes), len(p.Members), slices.Max(workers)
	if !p.Even || all > min(spread, lanes) {
		return 0
	}
	return most*(lanes/all) + min(most, lanes%all)
}

// HeardMembers lists the members with a worker that is heard.
func (p *Problem) HeardMembers() (members []int) {
	for worker, member := range p.Members {
		if !p.Unheard[worker] && !slices.Contains(members, member) {
			members = append(members, member)
		}
	}
	return members
}

// Workers counts each member's.
func (p *Problem) Workers(members int) []int {
	workers := make([]int, members)
	for _, member := range p.Members {
		workers[member]++
	}
	return workers
}

// Counts has each worker's number of lanes, in a solved problem.
func (p *Problem) Counts() []int {
	counts := make([]int, len(p.Members))
	for _, l := range p.Lanes {
		counts[l.Worker]++
	}
	return counts
}

// Room is how many more lanes each member may have. Its arguments are those of Share.
func (p *Problem) Room(limits []int, faulty, spread int) (room []int) {
	ceilings, caps := p.caps(limits, faulty, spread)
	for member, held := range p.held(len(caps)) {
		room = append(room, min(caps[member], ceilings[member])-held)
	}
	return room
}

// held counts each member's lanes.
func (p *Problem) held(members int) []int {
	held := make([]int, members)
	for _, l := range p.Lanes {
		if l.Worker != Nobody {
			held[p.Members[l.Worker]]++
		}
	}
	return held
}

// solveWithin keeps members within their caps. At its cap, only a confined member moves lanes
// among its own workers: those of one that is held back may be about to end again.
func (p *Problem) solveWithin(caps []int, confined []bool) {
	p.Allowances = make([]int, len(caps))
	for member, held := range p.held(len(caps)) {
		if confined[member] {
			p.confine(member, caps[member])
		}
		p.Allowances[member] = max(caps[member]-held, 0)
	}
	p.Solve()
}

// confine frees a member's lanes above the ceiling, and evens out the rest among its own workers.
func (p *Problem) confine(member, ceiling int) {
	own := Problem{Allowances: []int{Unlimited}, Unheard: map[int]bool{}, Quotas: map[int]int{}}
	var workers, numbers []int
	index := make([]int, len(p.Members))
	for worker, m := range p.Members {
		if m == member {
			index[worker], own.Unheard[len(workers)] = len(workers), p.Unheard[worker]
			if quota, limited := p.Quotas[worker]; limited {
				own.Quotas[len(workers)] = quota
			}
			workers, own.Members = append(workers, worker), append(own.Members, 0)
		}
	}
	// A lane's rank is its place among its worker's, so the highest are those of the richest.
	ranks, counts := make([]int, len(p.Lanes)), make([]int, len(workers))
	for _, loose := range []bool{false, true} {
		for number, l := range p.Lanes {
			if l.Worker != Nobody && p.Members[l.Worker] == member && l.Loose == loose {
				counts[index[l.Worker]]++
				ranks[number], numbers = counts[index[l.Worker]], append(numbers, number)
			}
		}
	}
	slices.SortStableFunc(numbers, func(a, b int) int { return cmp.Compare(ranks[a], ranks[b]) })
	for _, number := range numbers[:min(len(numbers), ceiling)] {
		l := p.Lanes[number]
		l.Worker = index[l.Worker]
		own.Lanes = append(own.Lanes, l)
	}
	own.Solve()
	for i, number := range numbers {
		p.Lanes[number].Worker = Nobody
		if i < len(own.Lanes) {
			p.Lanes[number].Worker = workers[own.Lanes[i].Worker]
		}
	}
}
