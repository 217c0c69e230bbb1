package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/grow"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

// Rogues are contained once so large a share of lanes is on time and stays so, which must
// take no longer than containWithin.
const (
	containedShare = 0.95
	containWithin  = 15 * time.Second
)

// Rogues is what hostile workers did to a group.
type Rogues struct {
	Grants      uint64  `json:"lanes_granted"`
	WorstOnTime float64 `json:"worst_share_on_time"`
	// Contained runs from the first rogue's start until the last time that too few lanes were on time.
	Contained Millis `json:"contained_after_ms"`
	// AllOnTime is the same for lanes that were late for any reason. It differs only with outages or outside faults.
	AllOnTime Millis `json:"all_on_time_after_ms"`
	// Lingered is the same for a spell of late lanes that began in a fault and outlasted its allowance.
	Lingered Millis `json:"late_from_a_fault_after_ms,omitempty"`
	// HonestP99 is of the lanes that no rogue ever held.
	HonestP99 Millis `json:"honest_lanes_p99_ms"`

	last record.Lag // the look that Contained runs until
}

func (r *Rogues) String() string {
	text := fmt.Sprintf("granted %d lanes; %.0f%% on time at worst, and %.0f%% or more after %v", r.Grants, 100*r.WorstOnTime, 100*containedShare, r.Contained)
	if r.AllOnTime != r.Contained {
		text += fmt.Sprintf(", or after %v with the lanes that faults made late", r.AllOnTime)
	}
	return fmt.Sprintf("%s; other lanes p99 %v", text, r.HonestP99)
}

// judgeLag takes one look at the lanes, so long after the first rogue's start. It is told whether they have been late
// since a disturbance, and reports whether they still are.
func (b *builder) judgeLag(r *Rogues, lag record.Lag, after Millis, disturbed, lingers bool) bool {
	onTime := func(late int) float64 { return 1 - float64(late)/float64(b.scenario.Cluster.Lanes) }
	judged := onTime(max(lag.LateLanes, lag.HarmedLanes+b.undelivered(lag)))
	if judged < containedShare {
		r.AllOnTime = max(r.AllOnTime, after)
	}
	if lingers = (disturbed || lingers) && judged < containedShare; lingers && !disturbed {
		r.Lingered = max(r.Lingered, after)
	}
	if disturbed || lingers {
		judged = onTime(lag.HarmedLanes) // the others may be late with no rogue's help
	}
	r.WorstOnTime = min(r.WorstOnTime, round(judged))
	if judged < containedShare && after >= r.Contained {
		r.Contained, r.last = after, lag
	}
	return lingers
}

// undelivered counts honest owners' lanes whose handlers were a second late at one look. A large group's commits would hide those.
func (b *builder) undelivered(lag record.Lag) (lanes int) {
	for _, l := range b.run.Loads {
		if d, tick := l.Groups[lag.Group], int(lag.At/record.Tick); d != nil && tick < len(d.UndeliveredByTick) {
			lanes += d.UndeliveredByTick[tick]
		}
	}
	return lanes
}

// rogues returns nil for a group that has none.
func (b *builder) rogues(spec scenario.Group, d record.Deliveries) *Rogues {
	if len(spec.Rogues) == 0 {
		return nil
	}
	r := &Rogues{Grants: sum(d.RogueGrants), WorstOnTime: 1}
	var honest record.Histogram
	for lane, latencies := range d.ByLane {
		if *grow.At(&d.RogueGrants, lane) == 0 {
			honest.Merge(latencies)
		}
	}
	r.HonestP99 = Millis(honest.Quantile(0.99))

	began := b.scenario.Length.Duration
	for _, rogues := range spec.Rogues {
		began = min(began, rogues.At.Duration)
	}
	disturbances := b.disturbances(spec.Name)
	for _, l := range b.run.Loads {
		lingers := false
		for _, lag := range l.Lags {
			if lag.Group != spec.Name || lag.At < began || lag.At > b.scenario.Length.Duration {
				continue
			}
			lingers = b.judgeLag(r, lag, Millis(lag.At-began), disturbances.excuse(lag.At), lingers)
		}
	}
	switch {
	case r.Grants == 0:
		b.problem("%s: no rogue was ever granted a lane", spec.Name)
	case b.scenario.Length.Duration-began <= containWithin:
		b.problem("%s: the run must go on for more than %v after the rogues start", spec.Name, containWithin)
	case time.Duration(r.Contained) > containWithin:
		b.problem("%s: rogues were not contained within %v: at %v, commits were late in %d lanes, and they had held %d of those",
			spec.Name, containWithin, r.last.At.Round(time.Millisecond), r.last.LateLanes, r.last.HarmedLanes)
	}
	if time.Duration(r.Lingered) > containWithin {
		b.problem("%s: lanes that a fault made late were still so at %v, though it had ended more than its own length and %v before",
			spec.Name, (began + time.Duration(r.Lingered)).Round(time.Millisecond), recoverWithin)
	}
	return r
}

// Lanes must be on time again within a disturbance's own length, and recoverWithin.
const recoverWithin = 5 * time.Second

type span struct{ from, to time.Duration }

// disturbances are the timetable's outages, and the traces that outside faults left in a run, which is told nothing of them.
type disturbances []span

func (ds disturbances) excuse(at time.Duration) bool {
	return slices.ContainsFunc(ds, func(d span) bool { return at >= d.from && at <= d.to+(d.to-d.from)+recoverWithin })
}

func (b *builder) disturbances(group string) (ds disturbances) {
	if b.scenario.OutsideFaults {
		ds = slices.Concat(b.brokerChanges(), b.cutOffWorkers(group))
	}
	for _, o := range b.silences() {
		from, to := time.Duration(o.At), time.Duration(o.At+o.Length)
		if b.scenario.OutsideFaults {
			ds = append(ds, span{from, to})
		} else if b.planned(o) {
			ds = append(ds, span{from, b.plannedEnd(from, to)})
		}
	}
	return ds
}

// plannedEnd cuts an outage short where it outlasts the timetable's by over recoverWithin, or a fault would excuse itself.
func (b *builder) plannedEnd(from, to time.Duration) time.Duration {
	back := to
	for back > from && !b.scenario.LacksQuorum(back-time.Millisecond, back) {
		back -= time.Millisecond
	}
	return min(to, back+recoverWithin)
}

// brokerChanges has the moments at which an honest broker went or came back.
func (b *builder) brokerChanges() (ds disturbances) {
	var before record.State
	for _, s := range b.states {
		for i := range min(len(before.Brokers), len(s.Brokers)) {
			if before.Brokers[i].Voting != s.Brokers[i].Voting && !b.hostile(i) {
				ds = append(ds, span{before.At, s.At})
			}
		}
		before = s
	}
	return ds
}

func (b *builder) hostile(member int) bool {
	return slices.ContainsFunc(b.scenario.Liars, func(l scenario.Liar) bool { return l.Broker == member }) ||
		slices.ContainsFunc(b.scenario.Groups, func(g scenario.Group) bool {
			return slices.ContainsFunc(g.Rogues, func(r scenario.Rogues) bool { return r.Member == member })
		})
}

// cutOffWorkers has the pauses of lanes that honest workers lost. A loss for anything
// but silence fails the run by itself.
func (b *builder) cutOffWorkers(group string) (ds disturbances) {
	for _, m := range b.verdict.Groups[group].Moves {
		unheard := slices.ContainsFunc(b.verdict.Unheard, func(s check.Seizure) bool { return s.Ends(m.Old) })
		if m.Old.Taken || unheard {
			ds = append(ds, span{min(max(m.Old.LastCall, m.New.FirstSent), m.New.FirstCall), m.New.FirstCall})
		}
	}
	return ds
}
