package group

import (
	"math"
	"slices"
)

// census counts, for each member, its lanes and those of them that are late.
type census struct {
	workers        []int // that are staying
	lanes, late    []int
	behind         []int    // lanes past the stall age that get more events than are committed
	load, progress []uint64 // of all its lanes
	benched        []bool   // it is held back and has no lane, so it is on time by no merit
}

func (g *group) takeCensus(env Env, stallAge int64) census {
	n := len(g.Standings)
	c := census{make([]int, n), make([]int, n), make([]int, n), make([]int, n), make([]uint64, n), make([]uint64, n), make([]bool, n)}
	for _, w := range g.Workers {
		if !w.Leaving {
			c.workers[w.Peer.Member]++
		}
	}
	for _, l := range g.Lanes {
		if l.Owner != 0 {
			c.lanes[l.Member]++
			c.load[l.Member] += l.Load
			c.progress[l.Member] += l.Progress
			if !onTime(env, l, stallAge) {
				c.late[l.Member]++
			}
			if age(env, l) >= stallAge && l.Progress < l.Load {
				c.behind[l.Member]++
			}
		}
	}
	for member, lanes := range c.lanes {
		c.benched[member] = env.thirdRules() && lanes == 0 && g.heldBack(env, uint32(member))
	}
	return c
}

// healthy reports whether lateness is the exception, by lanes or by members. Members
// count too because a few of them, with many workers, can hold most lanes.
func (c census) healthy() bool {
	laneMargin, memberMargin := 0, 0
	for member, workers := range c.workers {
		margin := c.lanes[member] - 2*c.late[member]
		laneMargin += margin
		if margin < 0 {
			memberMargin--
		} else if workers > 0 && !c.benched[member] {
			memberMargin++
		}
	}
	return laneMargin > 0 || memberMargin > 0
}

// pace is the progress of a lane at a typical member. It is 0 if most members have all but stopped.
func (c census) pace(median func([]uint64) uint64) uint64 {
	var paces []uint64
	for member, lanes := range c.lanes {
		switch {
		case lanes == 0:
		case c.progress[member] < c.load[member]/slowPace:
			paces = append(paces, 0)
		default:
			paces = append(paces, c.progress[member]/uint64(lanes))
		}
	}
	if len(paces) == 0 {
		return 0
	}
	return median(paces)
}

func upperMedian(values []uint64) uint64 {
	slices.Sort(values)
	return values[len(values)/2]
}

// margin is by how many the members with lanes of which something is true outnumber the rest.
func (c census) margin(holds []bool) (margin int) {
	for member, lanes := range c.lanes {
		if lanes > 0 && holds[member] {
			margin++
		} else if lanes > 0 {
			margin--
		}
	}
	return margin
}

// yardstick is what a lane is compared with while most are behind.
type yardstick struct {
	pace    uint64
	working bool // since the last review
}

// yardstick goes by most members, unless those that have stopped may all be hostile. Then their
// stopping shows no outage, and a lane is compared with its own events alone.
func (c census) yardstick(env Env, advanced []bool) yardstick {
	y := yardstick{c.pace(upperMedian), c.margin(advanced) >= 0}
	if !env.thirdRules() {
		return y
	}
	faulty := env.Cluster.Faulty()
	if y.pace == 0 && c.fewLate(faulty, func(member int) bool { return c.progress[member] <= c.load[member]/slowPace }) {
		y.pace = math.MaxUint64
	}
	y.working = y.working || c.fewLate(faulty, func(member int) bool { return !advanced[member] })
	return y
}

// fewLate reports whether at most f members have a late lane and have stopped, while another has workers.
func (c census) fewLate(faulty int, stopped func(member int) bool) bool {
	count, another := 0, false
	for member, workers := range c.workers {
		if c.late[member] > 0 && stopped(member) {
			count++
		} else if workers > 0 {
			another = true
		}
	}
	return count <= faulty && another
}
