package group

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A group has one table of lanes, however many topics it has. Owners, epochs, pauses, loads and stall clocks are the
// lane's. Offsets, and what follows from them, are each strand's. The argument is in journal/decisions/several-topics.md.

// strand is one topic's part of a lane.
type strand struct {
	// Only the fields that an entry of More has are the strand's own.
	*wire.GroupLaneState
	whole *wire.GroupLaneState
	id    lane.ID
	name  wire.Strand // in messages
}

func strandAt(g *group, place, number int) strand {
	whole := g.Lanes[number]
	return strand{partAt(whole, place), whole, lane.ID{Topic: g.topics[place], Number: uint32(number)}, lane.Strand(place, uint32(number))}
}

// strandNamed takes an untrusted name.
func strandNamed(g *group, name wire.Strand) (_ strand, exists bool) {
	place, number := lane.PlaceOf(name), int(lane.NumberOf(name))
	if place >= len(g.topics) || number >= len(g.Lanes) {
		return strand{}, false
	}
	return strandAt(g, place, number), true
}

// strandIn returns the one that is a topic's lane, if the group has it.
func strandIn(g *group, id lane.ID) (_ strand, exists bool) {
	place := slices.Index(g.topics, id.Topic)
	if place < 0 || int(id.Number) >= len(g.Lanes) {
		return strand{}, false
	}
	return strandAt(g, place, int(id.Number)), true
}

// strandsOf yields those of one lane.
func strandsOf(g *group, number int) iter.Seq[strand] {
	return func(yield func(strand) bool) {
		for place := 0; place < len(g.topics) && yield(strandAt(g, place, number)); {
			place++
		}
	}
}

// strands yields all of a group's, by rising name.
func strands(g *group) iter.Seq[strand] {
	return func(yield func(strand) bool) {
		for place := range g.topics {
			for number := range g.Lanes {
				if !yield(strandAt(g, place, number)) {
					return
				}
			}
		}
	}
}

func partAt(l *wire.GroupLaneState, place int) *wire.GroupLaneState {
	if place == 0 {
		return l
	}
	return l.More[place-1]
}

// parts is strandsOf for a caller that needs only their state.
func parts(l *wire.GroupLaneState) iter.Seq[*wire.GroupLaneState] {
	return func(yield func(*wire.GroupLaneState) bool) {
		for place := 0; place <= len(l.More) && yield(partAt(l, place)); {
			place++
		}
	}
}

func anyPart(l *wire.GroupLaneState, test func(*wire.GroupLaneState) bool) bool {
	return test(l) || slices.ContainsFunc(l.More, test)
}

// laneOf makes a lane of its strands' states.
func laneOf(states []*wire.GroupLaneState) *wire.GroupLaneState {
	states[0].More = states[1:]
	return states[0]
}

// end returns where the strand ends for its group.
func (s strand) end(env Env) uint64 {
	end := env.Lanes.End(s.id)
	if s.Until != nil {
		return min(end, max(*s.Until, s.Committed))
	}
	return end
}

func (s strand) finished() bool { return atEnd(s.GroupLaneState) }

func (s strand) inWords(env Env) string {
	if len(s.whole.More) == 0 {
		return fmt.Sprintf("lane %d", s.id.Number)
	}
	return fmt.Sprintf("lane %d of topic %s", s.id.Number, env.Cluster.Topic(s.id.Topic).GetName())
}

// backlog counts a lane's uncommitted events as of the last review.
func backlog(l *wire.GroupLaneState) (events uint64) {
	for s := range parts(l) {
		events += s.ReviewedEnd - min(s.Committed, s.ReviewedEnd)
	}
	return events
}

func advancedSinceGrant(l *wire.GroupLaneState) bool {
	return anyPart(l, func(s *wire.GroupLaneState) bool { return s.Committed > s.GrantedFrom })
}

// failTogether fails all of a commit's strands of a lane if one has failed. Its owner commits a prefix of the
// lane's order, and a part of that may be none.
func failTogether(commit *wire.Commit, verdicts []*wire.LaneVerdict) {
	codes := map[uint32]wire.LaneVerdict_Code{}
	for i, v := range verdicts {
		if failed(v) {
			codes[lane.NumberOf(commit.Lanes[i].Strand())] = v.Code
		}
	}
	for i, v := range verdicts {
		if code, fails := codes[lane.NumberOf(commit.Lanes[i].Strand())]; fails && !failed(v) {
			verdicts[i] = &wire.LaneVerdict{Code: code}
		}
	}
}

// releases reports whether a commit's entry is the one that releases its lane, which is the last that names any of its strands.
func releases(g *group, commit *wire.Commit, c *wire.LaneCommit) bool {
	for place := lane.PlaceOf(c.Strand()) + 1; c.Release && place < len(g.topics); place++ {
		name := lane.Strand(place, lane.NumberOf(c.Strand()))
		if _, named := slices.BinarySearchFunc(commit.Lanes, name, func(c *wire.LaneCommit, name wire.Strand) int { return cmp.Compare(c.Strand(), name) }); named {
			return false
		}
	}
	return c.Release
}

// credited yields each topic in which a commit credits events, and its verdicts with those of the other topics left empty.
func credited(g *group, commit *wire.Commit, verdicts []*wire.LaneVerdict) iter.Seq2[wire.TopicID, []*wire.LaneVerdict] {
	return func(yield func(wire.TopicID, []*wire.LaneVerdict) bool) {
		for place, topic := range g.topics {
			own := verdicts
			if g.topics.Several() {
				own = slices.Clone(verdicts)
				for i, c := range commit.Lanes {
					if lane.PlaceOf(c.Strand()) != place {
						own[i] = &noVerdict
					}
				}
			}
			if slices.ContainsFunc(own, credits) && !yield(topic, own) {
				return
			}
		}
	}
}

var noVerdict wire.LaneVerdict
