package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

type groupView struct {
	ID      uint64              `json:"id"`
	Version uint64              `json:"version"`
	State   tallylog.GroupState `json:"state"`
	lagView
	Lanes     []groupLaneView `json:"lanes"`
	Workers   []workerView    `json:"workers"`
	Penalties []penaltyView   `json:"penalties"`
	Members   []memberLagView `json:"members"`

	ArrivalRate float64 `json:"arrivals_per_second"`
	CommitRate  float64 `json:"commits_per_second"`
	// CatchesUpIn is nil unless the group has a backlog, and is gaining.
	CatchesUpIn *seconds `json:"catches_up_in_seconds"`
	Overtaken   bool     `json:"overtaken,omitempty"`

	severalTopics, notGaining bool
}

// lagView counts uncommitted events, and gives the age of the oldest.
type lagView struct {
	Lag        uint64  `json:"lag"`
	LagSeconds seconds `json:"lag_seconds"`
}

func (v *lagView) add(other lagView) {
	v.Lag, v.LagSeconds = v.Lag+other.Lag, max(v.LagSeconds, other.LagSeconds)
}

// seconds is a duration that is a number in JSON.
type seconds time.Duration

func (s seconds) MarshalJSON() ([]byte, error) {
	return strconv.AppendFloat(nil, time.Duration(s).Seconds(), 'f', 3, 64), nil
}

func (s seconds) String() string { return time.Duration(s).Round(time.Millisecond).String() }

type groupLaneView struct {
	Lane int `json:"lane"`
	// Owner is nil, or the worker's id.
	Owner     *uint64 `json:"owner"`
	Epoch     uint64  `json:"epoch"`
	Committed uint64  `json:"committed"`
	End       uint64  `json:"end"`
	lagView
	Moving       tallylog.Cause `json:"moving,omitempty"`
	Trouble      string         `json:"trouble,omitempty"`
	WaitsFor     *positionView  `json:"waits_for,omitempty"`
	Paused       bool           `json:"paused,omitempty"`
	PauseAskedBy []string       `json:"pause_asked_by,omitempty"`
	PausedByVote bool           `json:"paused_by_vote,omitempty"`
	Finished     bool           `json:"finished,omitempty"`
	Topic        string         `json:"topic"`
}

type positionView struct {
	Lane   int    `json:"lane"`
	Offset uint64 `json:"offset"`
}

func (l groupLaneView) remarks() string {
	if l.Finished {
		return "finished"
	}
	remarks := when(l.Moving != "", fmt.Sprintf("moving (%s) ", l.Moving)) + when(l.Paused, "paused ") + when(l.PausedByVote, "by a vote ") +
		when(len(l.PauseAskedBy) > 0, fmt.Sprintf("(pause asked by %s) ", strings.Join(l.PauseAskedBy, ", ")))
	if l.WaitsFor != nil {
		remarks += fmt.Sprintf("waits for lane %d to reach offset %d", l.WaitsFor.Lane, l.WaitsFor.Offset)
	}
	return remarks + l.Trouble
}

type workerView struct {
	ID      uint64 `json:"id"`
	Member  string `json:"member"`
	Name    string `json:"name"`
	Leaving bool   `json:"leaving"`
	Unheard bool   `json:"unheard,omitempty"`
	Lanes   int    `json:"lanes"`
	lagView
}

// memberLagView sums up one member's workers.
type memberLagView struct {
	Member  string `json:"member"`
	Workers int    `json:"workers"`
	Lanes   int    `json:"lanes"`
	lagView
}

func sumByMember(workers []workerView) []memberLagView {
	all := []memberLagView{}
	for _, w := range workers {
		i, found := slices.BinarySearchFunc(all, w.Member, func(m memberLagView, name string) int { return cmp.Compare(m.Member, name) })
		if !found {
			all = slices.Insert(all, i, memberLagView{Member: w.Member})
		}
		all[i].Workers++
		all[i].Lanes += w.Lanes
		all[i].add(w.lagView)
	}
	return all
}

type penaltyView struct {
	Member  string  `json:"member"`
	Lanes   int     `json:"lanes"`
	Strikes int     `json:"strikes"` // only under the first rules
	Wait    seconds `json:"wait_seconds"`
	Reason  string  `json:"reason"`
}

func newGroupView(info *tallylog.GroupInfo) groupView {
	v := groupView{ID: info.ID, Version: info.Version, State: info.State(), Workers: make([]workerView, len(info.Workers)), Penalties: []penaltyView{}}
	workers := make(map[uint64]*workerView)
	for i, w := range info.Workers {
		v.Workers[i] = workerView{ID: w.ID, Member: w.Member, Name: w.Name, Leaving: w.Leaving, Unheard: w.Unheard}
		workers[w.ID] = &v.Workers[i]
	}
	for _, l := range info.Lanes {
		lane := groupLaneView{
			l.Lane, nil, l.Epoch, l.Committed, l.End, lagView{l.End - l.Committed, seconds(l.Lag)},
			l.Moving, l.Trouble, (*positionView)(l.WaitsFor), l.Paused, l.PauseAskedBy, l.PausedByVote, l.Finished, l.Topic,
		}
		if owner := workers[l.Owner]; owner != nil {
			lane.Owner = new(owner.ID)
			if owner.add(lane.lagView); l.Topic == info.Lanes[0].Topic {
				owner.Lanes++
			}
		}
		v.add(lane.lagView)
		v.Lanes, v.severalTopics = append(v.Lanes, lane), l.Topic != info.Lanes[0].Topic
	}
	for _, p := range info.Penalties {
		v.Penalties = append(v.Penalties, penaltyView{p.Member, p.Lanes, p.Strikes, seconds(p.Wait), p.Reason})
	}
	v.Members = sumByMember(v.Workers)
	v.ArrivalRate, v.CommitRate, v.Overtaken = info.ArrivalRate, info.CommitRate, info.Overtaken
	backlog := operator.BacklogOf(info)
	if v.notGaining = backlog.NotGaining; backlog.LevelIn > 0 {
		v.CatchesUpIn = new(seconds(backlog.LevelIn))
	}
	return v
}

// keepLate drops the lanes that are not late, and the workers that own no late one. The sums stay whole.
func (v *groupView) keepLate(info *tallylog.GroupInfo, stallAge time.Duration) {
	owners := map[uint64]bool{}
	all := v.Lanes
	v.Lanes = all[:0]
	for i, l := range info.Lanes {
		if l.Late(stallAge) {
			owners[l.Owner], v.Lanes = true, append(v.Lanes, all[i])
		}
	}
	v.Workers = slices.DeleteFunc(v.Workers, func(w workerView) bool { return !owners[w.ID] })
}

// print puts the summary last, where it stays on the screen.
func (v groupView) print(t *table) {
	row := func(topic string, cells ...any) {
		if v.severalTopics {
			cells = slices.Insert(cells, 0, any(topic))
		}
		t.row(cells...)
	}
	row("TOPIC", "LANE", "OWNER", "EPOCH", "COMMITTED", "END", "LAG", "OLDEST")
	for _, l := range v.Lanes {
		var owner any = "-"
		if l.Owner != nil {
			owner = *l.Owner
		}
		row(l.Topic, l.Lane, owner, l.Epoch, l.Committed, l.End, l.Lag, l.LagSeconds, l.remarks())
	}
	for i, w := range v.Workers {
		if i == 0 {
			t.section("WORKER", "MEMBER", "NAME", "LANES", "LAG", "OLDEST")
		}
		t.row(w.ID, w.Member, w.Name, w.Lanes, w.Lag, w.LagSeconds, cmp.Or(when(w.Unheard, "unheard"), when(w.Leaving, "leaving")))
	}
	workers := 0
	for i, m := range v.Members {
		workers += m.Workers
		if i == 0 {
			t.section("MEMBER", "WORKERS", "LANES", "LAG", "OLDEST")
		}
		t.row(m.Member, m.Workers, m.Lanes, m.Lag, m.LagSeconds)
	}
	for i, p := range v.Penalties {
		if i == 0 {
			t.section("PENALISED", "MOST LANES", "FOR", "REASON")
		}
		t.row(p.Member, p.Lanes, p.Wait, p.Reason)
	}
	if v.Overtaken {
		t.section("retention has overtaken this group: delete it, and create it again")
		return
	}
	left := when(v.notGaining, "not gaining")
	if v.CatchesUpIn != nil {
		left = v.CatchesUpIn.String()
	}
	t.section("VERSION", "WORKERS", "LAG", "OLDEST", "ARRIVING", "COMMITTING", "CATCHES UP IN")
	t.row(v.Version, workers, v.Lag, v.LagSeconds, fmt.Sprintf("%.0f/s", v.ArrivalRate), fmt.Sprintf("%.0f/s", v.CommitRate), cmp.Or(left, "-"), stateRemark(v.State))
}

func stateRemark(s tallylog.GroupState) string { return when(s != tallylog.GroupActive, string(s)) }
