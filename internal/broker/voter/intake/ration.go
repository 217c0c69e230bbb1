package intake

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/credit"
)

// A review goes by the figures of so many seconds, and of more if that would not span a commit of each lane.
const minSpan, maxSpan = 2, 12

// History that has been sought in vain at so many reviews is taken for lost.
const lostAfter = 15

// rationer finds in executed blocks what credit.Ration goes by.
type rationer struct {
	credit.Ration
	cfg           *Config
	height        uint64
	events, bytes int                 // appended so far
	committedAt   map[groupLane]int64 // of the lanes that lately were
	marks         []progress          // at the latest figures, oldest first
	lacked        int                 // reviews in a row
	eventBytes    float64             // on average
}

type groupLane struct {
	group string
	lane  lane.ID
}

// progress is how far appends and groups had come at some time.
type progress struct {
	time          int64
	events, bytes int
	lanes         *state.LaneView
	commits       []group.Commits
	// knownAt dates each of their offsets by its commit. One that is over an interval old still held an interval ago.
	knownAt [][]int64
}

// limit returns the bytes that may be appended in a second, or 0 if there is no limit.
func (r *rationer) limit() float64 { return r.Events() * r.eventBytes }

func (r *rationer) executed(ex *state.Executed, trailing bool) {
	if ex.Height != r.height+1 || r.committedAt == nil { // what a jump passed over was not counted
		r.marks, r.committedAt = nil, map[groupLane]int64{}
	}
	r.height = ex.Height
	r.events += batch.EventCount(ex.Bundles)
	for _, b := range ex.Bundles {
		r.bytes += b.Size()
	}
	for _, record := range ex.Records {
		if record.Kind == wire.GroupRecord_COMMIT {
			r.committedAt[groupLane{record.Group, lane.ID{Topic: wire.TopicID(record.Topic), Number: record.Lane}}] = ex.Steady
		}
	}
	if ex.Figures != nil {
		r.marks = append(r.marks[max(len(r.marks)-maxSpan, 0):], r.mark(ex))
		r.review(ex, trailing)
	}
}

func (r *rationer) mark(ex *state.Executed) progress {
	p := progress{time: ex.Steady, events: r.events, bytes: r.bytes, lanes: ex.Lanes, commits: ex.Figures.Commits}
	for _, c := range p.commits {
		times := make([]int64, len(c.From))
		for number := range times {
			times[number] = max(r.committedAt[groupLane{c.Group, lane.ID{Topic: c.Topic, Number: uint32(number)}}], p.time-int64(c.Interval))
		}
		p.knownAt = append(p.knownAt, times)
	}
	maps.DeleteFunc(r.committedAt, func(_ groupLane, at int64) bool { return p.time-at > int64(maxSpan*time.Second) })
	return p
}

func (r *rationer) review(ex *state.Executed, trailing bool) {
	now, span := &r.marks[len(r.marks)-1], minSpan
	for _, c := range now.commits {
		span = min(max(span, int((c.Interval*3/2+time.Second-1)/time.Second)), maxSpan)
	}
	if len(r.marks) <= span {
		return
	}
	then := &r.marks[len(r.marks)-1-span]
	events := float64(now.events - then.events)
	if events > 0 {
		r.eventBytes = float64(now.bytes-then.bytes) / events
	}
	// A group that waits for lost events needs a vote, which fewer appends bring no sooner.
	if r.lacked++; r.cfg.Lacks == nil || !r.cfg.Lacks() {
		r.lacked = 0
	}
	seat, seated := ex.Cluster.SeatOf(r.cfg.Self)
	supplies := now.supplies(then, span, func(name string) bool {
		short := shortOf(name, r.marks[len(r.marks)-1-span:])
		// Brokers that are short are late with this too, so the others speak for over f of them.
		return seated && r.lacked < lostAfter && (len(short) > ex.Cluster.Faulty() || trailing && len(short) > 0 || short[seat])
	})
	r.Review(events/secondsBetween(then.time, now.time), supplies, ex.Cluster.Faulty())
}

// shortOf returns the brokers that kept a group waiting at any of some marks. Debts begin anew whenever workers change sources.
func shortOf(name string, marks []progress) map[wire.Seat]bool {
	short := map[wire.Seat]bool{}
	for _, mark := range marks {
		for _, c := range mark.commits {
			if c.Group == name {
				for _, seat := range c.Short {
					short[seat] = true
				}
			}
		}
	}
	return short
}

func secondsBetween(from, to int64) float64 {
	return max(time.Duration(to-from), time.Second/2).Seconds()
}

// supplies sums up each group that had workers throughout.
func (p *progress) supplies(then *progress, span int, keptWaiting func(name string) bool) (supplies []*credit.Supply) {
	seconds := secondsBetween(then.time, p.time)
	for i, c := range p.commits {
		j := slices.IndexFunc(then.commits, func(was group.Commits) bool { return was.Group == c.Group && was.Topic == c.Topic })
		if j < 0 || c.Idle || then.commits[j].Idle {
			continue
		}
		if len(supplies) == 0 || supplies[len(supplies)-1].Group != c.Group { // its topics come together
			supplies = append(supplies, &credit.Supply{Group: c.Group, KeptWaiting: keptWaiting(c.Group)})
		}
		for _, served := range c.Served {
			number, before := served.Number, then.commits[j].From
			if int(number) >= len(before) {
				continue
			}
			id := lane.ID{Topic: c.Topic, Number: number}
			end, from, at := p.lanes.End(id), c.From[number], p.knownAt[i][number]
			// Workers commit at common instants, so a lane is taken to have kept its pace since its last.
			handled := float64(from-min(before[number], from)) / secondsBetween(then.knownAt[j][number], at)
			backlog := float64(end-min(from, end)) - handled*time.Duration(p.time-at).Seconds()
			supplies[len(supplies)-1].Add(served.Member, credit.Flow{
				Appended: float64(end-min(then.lanes.End(id), end)) / seconds, Handled: handled, Backlog: backlog / float64(span),
			})
		}
	}
	return supplies
}
