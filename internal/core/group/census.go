package group

import "slices"

// census counts, for each member, its lanes and those of them that are late.
type census struct {
	workers        []int // that are staying
	lanes, late    []int
	behind         []int    // lanes past the stall age that get more events than are committed
	load, progress []uint64 // of all its lanes
}

func (g *group) takeCensus(env Env, stallAge int64) census {
	n := len(g.Standings)
	c := census{make([]int, n), make([]int, n), make([]int, n), make([]int, n), make([]uint64, n), make([]uint64, n)}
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
		} else if workers > 0 {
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
