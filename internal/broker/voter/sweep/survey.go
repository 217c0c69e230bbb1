package sweep

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/link/spoollink"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/payloads"
	"github.com/tallyway/tallylog/internal/storage/spool"
)

// The sweep goes ahead of owners by one part in leadParts of the spools, and as much again for the passage in hand.
const leadParts = 8

// rank is how soon some events are wanted.
type rank int

const (
	// urgent events are those of owners that this member is feeding. Each has to reach its home anyway.
	urgent rank = iota
	// The rest go only as fast as leaves new events undelayed. They are those of a late group beside one that
	// is on time, and then those of a group with no worker, which may come to any member.
	yielding
	idle
	ranks
)

// want is the events of a lane from an offset on.
type want struct {
	lane lane.ID
	from uint64
}

// survey is what the groups need of the late events, and what the spools have of them.
type survey struct {
	spoollink.Survey
	number uint64
	wants  [ranks][]want

	keepers        []*keeper // that have a spool
	held           lane.Table[lane.Ranges]
	ends           lane.Table[uint64] // of the late lanes. A keeper may yet gather what lies beyond
	awaitedAt      lane.Table[int]    // an index of keepers, plus 1
	capacity, room int64
}

// newSurvey takes the lanes as they are, and as they were when the events that are now late had come.
func newSurvey(stamp spoollink.Stamp, groups []group.Commits, lanes, before *state.LaneView) *survey {
	v := &survey{Survey: spoollink.Survey{Stamp: stamp, Needs: lane.Table[uint64]{}}, ends: lane.Table[uint64]{}}
	for _, g := range groups {
		needs := v.Needs[g.Topic]
		for number, from := range g.From {
			if number == len(needs) {
				needs = append(needs, math.MaxUint64)
			}
			id := lane.ID{Topic: g.Topic, Number: uint32(number)}
			idling := g.Idle && from < lanes.End(id)
			if idling {
				v.wants[idle] = append(v.wants[idle], want{id, from})
			}
			if (idling || from < before.End(id)) && v.ends.Get(id) == 0 {
				v.Late = append(v.Late, id)
				v.ends.Set(id, lanes.End(id))
			}
			needs[number] = min(needs[number], from)
		}
		v.Needs[g.Topic] = needs
	}
	return v
}

func (v *survey) take(keepers []*keeper, answers []spoollink.Holdings) {
	v.held, v.awaitedAt = lane.Table[lane.Ranges]{}, lane.Table[int]{}
	for i, h := range answers {
		if h.Capacity <= 0 || len(h.Lanes) != len(v.Late) {
			continue
		}
		v.keepers, v.capacity, v.room = append(v.keepers, keepers[i]), v.capacity+h.Capacity, v.room+h.Room
		for j, id := range v.Late {
			v.ends.Set(id, min(v.ends.Get(id), h.Lanes[j].End))
			for _, r := range h.Lanes[j].Ranges {
				v.hold(id, r)
			}
			for _, o := range h.Lanes[j].Owners {
				r := urgent
				if o.Yields {
					r = yielding
				}
				if o.Next < v.ends.Get(id) {
					v.wants[r] = append(v.wants[r], want{id, o.Next})
					v.awaitedAt.Set(id, len(v.keepers))
				}
			}
		}
	}
}

func (v *survey) hold(id lane.ID, r lane.Range) { v.held.Set(id, v.held.Get(id).With(r)) }

func (v *survey) holeFrom(id lane.ID, from uint64) lane.Range {
	return v.held.Get(id).Hole(lane.Range{From: from, To: v.ends.Get(id)})
}

// keeperOf returns an index of keepers. Events that go to their owner's home cross no link again.
func (v *survey) keeperOf(id lane.ID) int {
	return cmp.Or(v.awaitedAt.Get(id), 1+int(id.Number)%len(v.keepers)) - 1
}

// hole is the first late events from a want on that no spool has.
type hole struct {
	lane lane.ID
	lane.Range
	ahead float64 // about the bytes that spools have between the two
}

// holes returns those of one rank, in order and apart.
func (v *survey) holes(r rank, eventBytes map[wire.TopicID]float64) (holes []hole) {
	// As with new events, half of the room stays for those that owners are waiting for.
	if v.room <= 0 || r == idle && 2*v.room <= v.capacity {
		return nil
	}
	for _, w := range v.wants[r] {
		if h := v.holeFrom(w.lane, w.from); !h.Empty() {
			holes = append(holes, hole{w.lane, h, float64(h.From-w.from) * eventBytes[w.lane.Topic]})
		}
	}
	slices.SortFunc(holes, func(a, b hole) int {
		return cmp.Or(a.lane.Compare(b.lane), cmp.Compare(a.From, b.From), cmp.Compare(b.ahead, a.ahead))
	})
	for i := 1; i < len(holes); i++ {
		if before := &holes[i-1]; before.lane == holes[i].lane {
			before.To = min(before.To, holes[i].From)
		}
	}
	return slices.DeleteFunc(holes, hole.Empty)
}

// lead returns how many bytes the sweep may go ahead of each want of a rank, on average.
func (v *survey) lead(r rank) float64 {
	if r == idle {
		return math.Inf(1)
	}
	return float64(v.capacity) / leadParts / float64(len(v.wants[urgent])+len(v.wants[yielding]))
}

func spooledSize(rows []payloads.Row) (bytes int) {
	for i := range rows {
		bytes += spool.Overhead + int(rows[i].Length)
	}
	return bytes
}
