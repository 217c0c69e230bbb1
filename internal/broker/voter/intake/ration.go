package intake

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/trial"
	"github.com/tallyway/tallylog/internal/protocol/credit"
)

// A review goes by the figures of so many seconds. Workers commit at common instants, so they must span commitsPerSpan of those.
const minSpan, maxSpan, commitsPerSpan = 2, 6, 4

// A lane is late after a second, beside the wait for its commit. To begin a ration it must be deepBy seconds later still, since a rush
// or an outage makes most lanes late for a moment, and is soonest over with no ration.
const deepBy = 2

// History that has been sought in vain at so many reviews is taken for lost.
const lostAfter = 15

// rationer finds in executed blocks what credit.Ration goes by.
type rationer struct {
	credit.Ration
	cfg        *Config
	height     uint64
	total      progress   // so far
	marks      []progress // at the latest figures, oldest first
	lacked     int        // reviews in a row
	eventBytes float64    // on average
}

// progress is how far appends and groups had come at some time.
type progress struct {
	time          int64
	events, bytes int
	lanes         *state.LaneView
	commits       []group.Commits
}

// bytes returns how many may be appended in a second, or 0 if there is no limit.
func (r *rationer) bytes() float64 { return r.Events() * r.eventBytes }

func (r *rationer) executed(ex *state.Executed, window *credit.Window) {
	if trial.NoRation {
		return
	}
	now := &r.total
	if ex.Height != r.height+1 { // what a jump passed over was not counted
		r.marks = nil
	}
	r.height = ex.Height
	now.events += batch.EventCount(ex.Bundles)
	for _, b := range ex.Bundles {
		now.bytes += b.Size()
	}
	if ex.Figures == nil {
		return
	}
	now.time, now.lanes, now.commits = ex.Figures.Time, ex.Lanes, ex.Figures.Commits
	r.marks = append(r.marks[max(len(r.marks)-maxSpan, 0):], *now)
	span, lateAfter := reviewSpans(now.commits, r.Events() > 0)
	if len(r.marks) <= max(span, lateAfter) {
		return
	}
	then, lately := r.marks[len(r.marks)-1-span], r.marks[len(r.marks)-1-lateAfter].lanes
	seconds, events := max(time.Duration(now.time-then.time), time.Second).Seconds(), float64(now.events-then.events)
	if events > 0 {
		r.eventBytes = float64(now.bytes-then.bytes) / events
	}
	// A group that waits for lost events needs a vote, which fewer appends bring no sooner.
	if r.lacked++; r.cfg.Lacks == nil || !r.cfg.Lacks() {
		r.lacked = 0
	}
	seat, seated := ex.Cluster.SeatOf(r.cfg.Self)
	supply := &credit.Supply{Appended: events / seconds, Queued: window.Queued(r.cfg.Loop.Now())}
	now.sumUp(supply, &then, lately, seconds, func(short []wire.Seat) bool {
		return seated && r.lacked < lostAfter && (window.Trailing() || slices.Contains(short, seat))
	})
	r.Review(supply, ex.Cluster.Faulty())
}

// reviewSpans returns the seconds that a review goes by, and those after which a lane is late.
func reviewSpans(commits []group.Commits, rationed bool) (span, lateAfter int) {
	var interval time.Duration
	for _, c := range commits {
		interval = max(interval, c.Interval)
	}
	if lateAfter = 1 + int(interval/time.Second); !rationed {
		lateAfter += deepBy
	}
	return min(max(int((commitsPerSpan*interval).Round(time.Second)/time.Second), minSpan), maxSpan), min(lateAfter, maxSpan)
}

// sumUp adds the groups' lanes to a supply. One is late if it has yet to be committed as far as it had lately come,
// and this broker is among the causes.
func (p *progress) sumUp(supply *credit.Supply, then *progress, lately *state.LaneView, seconds float64, causes func(short []wire.Seat) bool) {
	counted := lane.Table[bool]{} // since a lane is appended to once, however many groups wait for it
	for _, c := range p.commits {
		i := slices.IndexFunc(then.commits, func(was group.Commits) bool { return was.Group == c.Group && was.Topic == c.Topic })
		if i < 0 || c.Idle || then.commits[i].Idle {
			continue
		}
		before, caused := then.commits[i].From, causes(c.Short)
		for number, from := range c.From[:min(len(c.From), len(before))] {
			id := lane.ID{Topic: c.Topic, Number: uint32(number)}
			end := p.lanes.End(id)
			if from > end {
				continue // it is finished
			}
			appended, committed := float64(end-min(then.lanes.End(id), end))/seconds, float64(from-min(before[number], from))/seconds
			backlog := max(float64(end-from)-appended*c.Interval.Seconds(), 0)
			supply.All.Add(appended, committed, backlog)
			if member, served := c.Served[id.Number]; served && caused && from < lately.End(id) && !counted.Get(id) {
				counted.Set(id, true)
				supply.Late = append(supply.Late, make([]credit.Flow, max(int(member)+1-len(supply.Late), 0))...)
				supply.Late[member].Add(appended, committed, backlog)
			}
		}
	}
}
