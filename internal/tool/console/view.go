package console

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
)

// maxListed bounds a list of moves or rejections on the page.
const maxListed = 200

// view is all that the page shows.
type view struct {
	Now     time.Time                    `json:"now"`
	Status  answer[tallylog.Status]      `json:"status"`
	Cluster answer[tallylog.ClusterInfo] `json:"cluster"`
	Lies    []lie                        `json:"lies"`
	Late    []lateGroup                  `json:"late"`
	Halted  []haltedGroup                `json:"halted"`
	Behind  []behindGroup                `json:"behind"`
	// Dated has the time of what those three say of a group, unless that is just now.
	Dated map[string]time.Time `json:"dated"`
	// Proposals has, by id, those of the status that could be read.
	Proposals map[string]proposal `json:"proposals"`
	// Group is nil if the cluster has none of the name asked for.
	Group *group `json:"group"`
	// History is the whole group's, and Picked that of the lane or worker asked for.
	History lists  `json:"history"`
	Picked  choice `json:"picked"`
}

type choice struct {
	lists
	// KeyLanes has, by topic, the lane of the key asked for.
	KeyLanes map[string]int `json:"key_lanes,omitempty"`
}

// placeKey asks the cluster nothing, and so reads no event.
func (v *view) placeKey(key string) {
	if key == "" || v.Cluster.Value == nil {
		return
	}
	v.Picked.KeyLanes = map[string]int{}
	for _, topic := range v.Cluster.Value.Topics {
		v.Picked.KeyLanes[topic.Name] = tallylog.LaneOfKey([]byte(key), int(topic.Lanes))
	}
}

type lists struct {
	Moves    list[move]                   `json:"moves"`
	Rejected list[tallylog.RejectedEvent] `json:"rejected"`
	// Causes counts the moves that were cut from the list too.
	Causes map[tallylog.Cause]int `json:"causes"`
}

// list has the newest entries first, and says what it may lack.
type list[T any] struct {
	Entries []T       `json:"entries"`
	Read    bool      `json:"read"`
	Cut     bool      `json:"cut"`
	From    time.Time `json:"from,omitzero"`
	Problem string    `json:"problem,omitempty"`
}

type move struct {
	tallylog.LaneMove
	PreviousMember string `json:"previous_member"`
}

// pick says whether an entry about a lane and some workers is wanted.
type pick func(lane int, workers ...uint64) bool

func pickAll(int, ...uint64) bool { return true }

// view shows the named group, or else the first.
func (c *Console) view(name string, picked pick) view {
	c.mu.Lock()
	c.noteRunning()
	woke := c.woke
	v := view{Now: time.Now(), Status: c.status.aged(woke), Cluster: c.cluster.aged(woke), Lies: c.lies, Proposals: c.proposals, Group: c.show(name)}
	v.Late, v.Halted, v.Behind, v.Dated = c.lateGroups(), c.haltedGroups(), c.behindGroups(), c.datedStandings()
	if s := v.Status.Value; s != nil {
		v.Status.Value = new(*s)
		v.Status.Value.Problems = append(slices.Clip(s.Problems), c.relays...)
	}
	c.mu.Unlock()
	if g := v.Group; g != nil {
		g.Lanes = g.Lanes.aged(woke)
		moves, rejected := g.olderMoves.before(g.moves, moveTime), g.olderRejected.before(g.rejected, rejectionTime)
		v.History, v.Picked.lists = newLists(moves, rejected, pickAll), newLists(moves, rejected, picked)
		if a, described := g.Lanes.Value, g.Lanes.At; a != nil && v.Status.Value != nil {
			g.Lanes.Value = a.withTakings(moves.entries, described.Add(v.Status.Value.ClockAhead()))
		}
	} else if name != "" { // a frozen page may still ask for its lanes
		gone := fmt.Sprintf("group %s has been deleted, or never existed", name)
		v.Picked.lists = newLists(recent[tallylog.LaneMove]{problem: gone}, recent[tallylog.RejectedEvent]{problem: gone}, picked)
	}
	return v
}

// show returns a copy of a group. If that was not watched, it takes the place of the
// group that was shown longest ago.
func (c *Console) show(name string) *group {
	names := c.groupNames()
	if len(names) == 0 {
		return nil
	}
	if name = cmp.Or(name, names[0]); !slices.Contains(names, name) {
		return nil
	}
	g, ok := c.watched.Get(name)
	if !ok {
		g = &group{Name: name}
		c.watched.Add(name, g)
	}
	return new(*g)
}

func newLists(moves recent[tallylog.LaneMove], rejected recent[tallylog.RejectedEvent], picked pick) lists {
	// A move names only its new owner's member.
	members, causes := map[uint64]string{}, map[tallylog.Cause]int{}
	for _, m := range moves.entries {
		members[m.Worker] = m.Member
		if picked(m.Lane, m.Worker, m.Previous) {
			causes[m.Cause]++
		}
	}
	return lists{
		Causes: causes,
		Moves: newList(moves, func(m tallylog.LaneMove) (move, bool) {
			return move{m, members[m.Previous]}, picked(m.Lane, m.Worker, m.Previous)
		}),
		Rejected: newList(rejected, func(r tallylog.RejectedEvent) (tallylog.RejectedEvent, bool) { return r, picked(r.Lane, r.Worker) }),
	}
}

func newList[T, Listed any](r recent[T], convert func(T) (Listed, bool)) list[Listed] {
	l := list[Listed]{Entries: []Listed{}, Read: !r.since.IsZero(), Cut: r.cut, From: r.from, Problem: r.problem}
	for _, entry := range slices.Backward(r.entries) {
		listed, wanted := convert(entry)
		if !wanted {
			continue
		}
		if len(l.Entries) == maxListed {
			l.Cut = true
			break
		}
		l.Entries = append(l.Entries, listed)
	}
	return l
}
