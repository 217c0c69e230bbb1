package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A lane that waits has no target, so it is granted to nobody, and the assignor and the stall rules leave it out.
// A child of a split waits until its keys' earlier events are committed: those of its parent
// below its birth, and those that the parent itself waits for.

func waits(l *wire.GroupLaneState) bool { return l.Birth != nil || l.Paused || finished(l) }

func (env Env) birth(id lane.ID) *wire.Birth {
	if env.Splits == nil {
		return nil
	}
	return env.Splits(id.Topic).Birth(id.Number)
}

// sortLanes follows any change of which lanes wait.
func (g *group) sortLanes() {
	g.open = slices.DeleteFunc(slices.Clone(g.Lanes), waits)
	g.unborn = slices.DeleteFunc(slices.Clone(g.Lanes), func(l *wire.GroupLaneState) bool { return l.Birth == nil })
}

// followSplit adds the topic's new lanes. That is in the block of the split, or retention would take them for unread.
func (g *group) followSplit(env Env) {
	lanes := int(env.Cluster.Topic(wire.TopicID(g.Topic)).GetLanes())
	if len(g.Lanes) == 0 || len(g.Lanes) == lanes {
		return
	}
	for len(g.Lanes) < lanes {
		birth := env.birth(g.laneID(len(g.Lanes)))
		child := &wire.GroupLaneState{Birth: birth}
		g.inheritPause(env, child, g.Lanes[birth.Parent])
		g.Lanes = append(g.Lanes, child)
		g.noteBirths(g.Lanes[birth.Parent])
	}
	g.sortLanes()
}

// noteBirths is for a lane that more or fewer children now wait for, since its grant names them.
func (g *group) noteBirths(parent *wire.GroupLaneState) {
	if g.unsettled, g.changed = true, true; parent.Owner != 0 {
		g.touch(parent.Owner)
	}
}

// openChildren ends the waits that are over. A parent comes before its children, so one pass does for all generations.
func (g *group) openChildren(env Env) {
	opened := false
	for _, l := range g.unborn {
		if parent := g.Lanes[l.Birth.Parent]; parent.Birth == nil && parent.Committed >= l.Birth.Offset {
			// Its first grant is then above every epoch in which its keys were handled.
			l.Birth, l.Epoch, opened = nil, max(l.Epoch, parent.Epoch), true
			restartAge(env, l)
			g.noteBirths(parent)
		}
	}
	if opened {
		g.sortLanes()
	}
}

// restartAge leaves the time that a lane has waited to its lag, since no owner is to blame for it.
func restartAge(env Env, l *wire.GroupLaneState) {
	for i, m := range l.Marks {
		l.Marks[i] = &wire.GroupLaneMark{End: m.End, Elapsed: env.Elapsed, Time: m.Time, Date: m.Date}
	}
}

// births returns, for each parent, the offsets that its children wait for, in rising order.
func (g *group) births() map[uint32][]uint64 {
	births := map[uint32][]uint64{}
	for _, l := range g.unborn {
		if b := l.Birth; !slices.Contains(births[b.Parent], b.Offset) {
			births[b.Parent] = append(births[b.Parent], b.Offset)
		}
	}
	return births
}
