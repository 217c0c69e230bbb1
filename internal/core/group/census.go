package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/group/assign"
)

// census counts, for each member, its lanes and those of them that are late.
type census struct {
	workers        []int // that are staying
	lanes, late    []int
	behind         []int              // lanes past the stall age that get more events than are committed
	load, progress []uint64           // of all its lanes
	benched        []bool             // it is held back and has no lane, so it is on time by no merit
	holdings       map[uint64]holding // by worker
}

type holding struct{ lanes, late int }

func (g *group) takeCensus(env Env, stallAge int64) census {
	n := len(g.Standings)
	c := census{make([]int, n), make([]int, n), make([]int, n), make([]int, n), make([]uint64, n), make([]uint64, n), make([]bool, n), map[uint64]holding{}}
	for _, w := range g.Workers {
		if !w.Leaving {
			c.workers[w.Peer.Member]++
		}
	}
	for _, l := range g.Lanes {
		if l.Owner != 0 {
			c.lanes[l.Member]++
			h, late := c.holdings[l.Owner], oneIf(!onTime(env, l, stallAge))
			c.holdings[l.Owner] = holding{h.lanes + 1, h.late + late}
			c.load[l.Member] += l.Load
			c.progress[l.Member] += l.Progress
			c.late[l.Member] += late
			c.behind[l.Member] += oneIf(age(env, l) >= stallAge && l.Progress < l.Load)
		}
	}
	for member, lanes := range c.lanes {
		c.benched[member] = env.thirdRules() && lanes == 0 && g.heldBack(env, uint32(member))
	}
	return c
}

func (c census) othersPresent(than uint32) bool {
	return assign.Present(c.workers) > min(c.workers[than], 1)
}

// paces lists, in rising order, the progress of a lane at each member that has any. It is 0 at one that has all but stopped.
func (c census) paces() (paces []uint64) {
	for member, lanes := range c.lanes {
		if lanes > 0 {
			paces = append(paces, c.progress[member]/uint64(lanes)*uint64(oneIf(c.progress[member] >= c.load[member]/slowPace)))
		}
	}
	slices.Sort(paces)
	return paces
}

func oneIf(so bool) int {
	if so {
		return 1
	}
	return 0
}
