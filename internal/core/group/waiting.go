package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A lane that waits has no target, so it is granted to nobody, and the assignor and the stall rules leave it out.
// A child of a split waits until its keys' earlier events are committed: those of its parent
// below its birth, in every topic, and those that the parent itself waits for.

func waits(l *wire.GroupLaneState) bool { return unborn(l) || l.Paused || finished(l) }

func unborn(l *wire.GroupLaneState) bool {
	return anyPart(l, func(s *wire.GroupLaneState) bool { return s.Birth != nil })
}

// splitApart reports whether a group that had these starts in its topics could not keep a key's order.
func (env Env) splitApart(topics lane.Topics, starts [][]uint64) bool {
	if env.Splits == nil {
		return false
	}
	splits := make([]lane.Splits, len(topics))
	for place, topic := range topics {
		splits[place] = env.Splits(topic)
	}
	return lane.SplitApart(splits, starts) >= 0
}

func (env Env) birth(id lane.ID) *wire.Birth {
	if env.Splits == nil {
		return nil
	}
	return env.Splits(id.Topic).Birth(id.Number)
}

// sortLanes follows any change of which lanes wait.
func (g *group) sortLanes() {
	g.open = slices.DeleteFunc(slices.Clone(g.Lanes), waits)
	g.unborn = slices.DeleteFunc(slices.Clone(g.Lanes), func(l *wire.GroupLaneState) bool { return !unborn(l) })
}

// followSplit adds the topics' new lanes. That is in the block of the split, or retention would take them for unread.
func (g *group) followSplit(env Env) {
	lanes := int(env.Cluster.Topic(wire.TopicID(g.Topic)).GetLanes())
	if len(g.Lanes) == 0 || len(g.Lanes) == lanes {
		return
	}
	for len(g.Lanes) < lanes {
		states := make([]*wire.GroupLaneState, len(g.topics))
		for place, topic := range g.topics {
			states[place] = &wire.GroupLaneState{Birth: env.birth(lane.ID{Topic: topic, Number: uint32(len(g.Lanes))})}
		}
		child := laneOf(states)
		birth := child.Birth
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
		if awaitsParent(g, l) {
			continue
		}
		for s := range parts(l) {
			if s.Birth != nil {
				// Its first grant is then above every epoch in which its keys were handled.
				parent := g.Lanes[s.Birth.Parent]
				s.Birth, l.Epoch, opened = nil, max(l.Epoch, parent.Epoch), true
				g.noteBirths(parent)
			}
		}
		restartAge(env, l)
	}
	if opened {
		g.sortLanes()
	}
}

func awaitsParent(g *group, child *wire.GroupLaneState) bool {
	for place := range g.topics {
		if birth := partAt(child, place).Birth; birth != nil {
			if parent := strandAt(g, place, int(birth.Parent)); unborn(parent.whole) || parent.Committed < birth.Offset {
				return true
			}
		}
	}
	return false
}

// restartAge leaves the time that a lane has waited to its lag, since no owner is to blame for it.
func restartAge(env Env, l *wire.GroupLaneState) {
	for s := range parts(l) {
		for i, m := range s.Marks {
			s.Marks[i] = &wire.GroupLaneMark{End: m.End, Elapsed: env.Elapsed, Time: m.Time, Date: m.Date}
		}
	}
}

// births returns, for each strand of a parent, the offsets that its children wait for, in rising order.
func (g *group) births() map[wire.Strand][]uint64 {
	births := map[wire.Strand][]uint64{}
	for _, l := range g.unborn {
		for place := range g.topics {
			b := partAt(l, place).Birth
			if parent := lane.Strand(place, b.GetParent()); b != nil && !slices.Contains(births[parent], b.Offset) {
				births[parent] = append(births[parent], b.Offset)
			}
		}
	}
	return births
}
