package report

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/grow"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

// Group is the figures of one group. Latency runs from due time to the handler.
type Group struct {
	Name        string  `json:"group"`
	After       string  `json:"after,omitempty"`
	Rate        float64 `json:"events_per_s"`
	Undelivered uint64  `json:"events_undelivered"`
	// Late counts those of them that were acknowledged, and still stored for the group at the end.
	Late        uint64 `json:"events_late"`
	Redelivered uint64 `json:"events_redelivered"`
	// LeftOut counts deliveries from or at a site since it fell silent. They are checked, but count only in Rate.
	LeftOut uint64 `json:"events_left_out,omitempty"`
	// Mean, unlike the percentiles, is only of the events that were delivered.
	Mean Millis `json:"mean_delivered_ms"`
	P50  Millis `json:"p50_ms"`
	P99  Millis `json:"p99_ms"`
	P999 Millis `json:"p999_ms"`
	// WorstLane leaves out the lanes whose owners were killed, frozen or cut off: those are in WorstOrphan.
	WorstLane   Millis `json:"worst_lane_p99_ms"`
	WorstOrphan Millis `json:"worst_orphaned_lane_p99_ms"`
	// UnmovedStall is the longest that a lane had an event due and no handler call, under one owner.
	UnmovedStall Millis `json:"unmoved_stall_ms"`

	// A handoff lasts from the old owner's last call to the new one's first, while an event is due. A takeover
	// lasts from a worker's kill or freeze, or its site's silence, to the next owner's first call.
	Handoffs    int    `json:"handoffs"`
	HandoffP99  Millis `json:"handoff_p99_ms"`
	Takeovers   int    `json:"takeovers"`
	Takeover    Millis `json:"takeover_max_ms"`
	AfterKill   Millis `json:"takeover_after_kill_max_ms"`
	AfterFreeze Millis `json:"takeover_after_freeze_max_ms"`
	LagMax      uint64 `json:"lag_max_events"`
	// CaughtUp is how long a late group took to come within a second of the load.
	CaughtUp Millis  `json:"caught_up_ms,omitempty"`
	Rogues   *Rogues `json:"rogues,omitempty"`
	// Steady leaves out the outages with their recoveries, and the events that waited for a rogue.
	Steady  Millis   `json:"steady_p99_ms"`
	Outages []Outage `json:"outages,omitempty"`
	// Usual is the p99 of the median second, among those in which that was under a second.
	Usual  Millis  `json:"usual_p99_ms"`
	Upsets []Upset `json:"upsets,omitempty"`

	P99ByMember  []Millis `json:"p99_by_member_ms"`
	P99BySecond  []Millis `json:"p99_by_second_ms"`
	RateBySecond []uint64 `json:"events_by_second"`
	// P99ByProcess is of the events that each process's workers got, which shows a slow machine.
	P99ByProcess map[string]Millis `json:"p99_by_process_ms"`
}

// fold combines each element of from into the same element of into.
func fold[T any](into *[]T, from []T, combine func(a, b T) T) {
	for i, v := range from {
		p := grow.At(into, i)
		*p = combine(*p, v)
	}
}

func add(a, b uint64) uint64 { return a + b }

func merged(a, b record.Histogram) record.Histogram {
	a.Merge(b)
	return a
}

func sum(counts []uint64) (total uint64) {
	for _, n := range counts {
		total += n
	}
	return total
}

func (b *builder) addLoads() {
	var cpu time.Duration
	for _, l := range b.run.Loads {
		fold(&b.sent.DueBySecond, l.Sent.DueBySecond, add)
		fold(&b.sent.DueByMember, l.Sent.DueByMember, add)
		fold(&b.sent.WaitBySecond, l.Sent.WaitBySecond, func(a, b time.Duration) time.Duration { return max(a, b) })
		fold(&b.sent.AckedByMilli, l.Sent.AckedByMilli, func(a, b bool) bool { return a || b })
		fold(&b.sent.AckBySecond, l.Sent.AckBySecond, merged)
		b.sent.AckLatency.Merge(l.Sent.AckLatency)
		b.sent.AcksLeftOut, b.sent.Payload = b.sent.AcksLeftOut+l.Sent.AcksLeftOut, b.sent.Payload+l.Sent.Payload
		b.states = append(b.states, l.States...)
		b.LanesLost += l.LanesLost
		b.ClockOffset, b.ClockError = max(b.ClockOffset, Millis(l.Clock.Offset)), max(b.ClockError, Millis(l.Clock.Error))
		cpu += l.CPU
		for _, r := range l.Replays {
			b.Replays = append(b.Replays, Replay{r.Events, Millis(r.Took)})
		}
		for _, e := range l.Errors {
			b.problem("%s: %s", l.Name, e)
		}
	}
	b.Due, b.Acknowledged, b.Matched = sum(b.sent.DueBySecond), sum(b.verdict.Acknowledged), b.verdict.Matched
	b.LoadCPU = round(cpu.Seconds() * 1e6 / float64(max(b.Acknowledged, 1)))
}

func (b *builder) addAcks() {
	latency := b.sent.AckLatency.Expecting(sum(b.sent.DueByMember) - b.sent.AcksLeftOut)
	b.AckP50, b.AckP99 = Millis(latency.Quantile(0.5)), Millis(latency.Quantile(0.99))
	b.AckP99BySecond = p99s(b.sent.AckBySecond, b.sent.DueBySecond)
	b.AckGap, b.ProducerWait = b.waits(b.scenario.WarmUp.Duration, b.scenario.End())
	if b.Acknowledged == 0 || b.Acknowledged < b.Due && !b.scenario.Overload {
		b.problem("only %d of %d events were acknowledged in time", b.Acknowledged, b.Due)
	}
}

// waits returns the longest gap in all producers' acknowledgements between two
// times, and the longest in one producer's, to the nearest whole seconds.
func (b *builder) waits(from, to time.Duration) (all, one Millis) {
	var gap time.Duration
	for t := from; t < min(to, b.scenario.Length.Duration); t += time.Millisecond {
		gap += time.Millisecond
		if *grow.At(&b.sent.AckedByMilli, int(t/time.Millisecond)) {
			gap = 0
		}
		all = max(all, Millis(gap))
	}
	for second := int(from / time.Second); time.Duration(second)*time.Second < to; second++ {
		one = max(one, Millis(*grow.At(&b.sent.WaitBySecond, second)))
	}
	return all, one
}

func (b *builder) group(spec scenario.Group) Group {
	var d record.Deliveries
	byProcess := map[string]Millis{}
	for _, l := range b.run.Loads {
		if part := l.Groups[spec.Name]; part != nil {
			var got record.Histogram
			for _, h := range part.ByMember {
				got.Merge(h)
				byProcess[l.Name] = Millis(got.Quantile(0.99))
			}
			fold(&d.BySecond, part.BySecond, merged)
			fold(&d.ByMember, part.ByMember, merged)
			fold(&d.ByLane, part.ByLane, merged)
			fold(&d.HandledBySecond, part.HandledBySecond, add)
			fold(&d.LeftOutBySecond, part.LeftOutBySecond, add)
			fold(&d.LeftOutByMember, part.LeftOutByMember, add)
			fold(&d.RogueGrants, part.RogueGrants, add)
			d.Stall = max(d.Stall, part.Stall)
		}
	}
	verdict := b.verdict.Groups[spec.Name]
	g := Group{
		Name:         spec.Name,
		After:        spec.After,
		Undelivered:  b.Due - min(b.Due, sum(verdict.Delivered)),
		Late:         verdict.Late,
		Redelivered:  verdict.Redelivered,
		LeftOut:      sum(d.LeftOutBySecond),
		UnmovedStall: Millis(d.Stall),
		P99ByProcess: byProcess,
		P99ByMember:  p99s(d.ByMember, without(b.sent.DueByMember, d.LeftOutByMember)),
		P99BySecond:  p99s(d.BySecond, without(b.sent.DueBySecond, d.LeftOutBySecond)),
		RateBySecond: d.HandledBySecond,
		Rogues:       b.rogues(spec, d),
	}
	if g.Late > 0 {
		b.problem("%s: %d events were late: still stored for it, but not handled by the end", spec.Name, g.Late)
	}
	all := record.Histogram{Lost: g.Undelivered}
	for _, h := range d.ByMember {
		all.Merge(h)
	}
	g.Mean = Millis(all.Mean())
	g.P50, g.P99, g.P999 = Millis(all.Quantile(0.5)), Millis(all.Quantile(0.99)), Millis(all.Quantile(0.999))

	var handled uint64
	for t := b.scenario.WarmUp.Duration; t < b.scenario.Length.Duration; t += time.Second {
		handled += *grow.At(&d.HandledBySecond, int(t/time.Second))
	}
	g.Rate = round(float64(handled-min(handled, g.Redelivered)) / b.measured().Seconds())
	b.addLanes(&g, d.ByLane, verdict)
	b.addMoves(&g, verdict.Moves)
	honest := b.honestSeconds(spec.Name, d)
	b.addUpsets(&g, spec, p99OfEach(honest))
	b.addOutages(&g, honest)
	b.addLag(&g, spec.Late.Duration)
	return g
}

// without takes the events that are left out of the figures from those that were due. Repeats may make them more.
func without(due, leftOut []uint64) []uint64 {
	rest := slices.Clone(due)
	for i := range min(len(rest), len(leftOut)) {
		rest[i] -= min(rest[i], leftOut[i])
	}
	return rest
}

func p99s(latencies []record.Histogram, due []uint64) (all []Millis) {
	for i, n := range due {
		all = append(all, Millis(grow.At(&latencies, i).Expecting(n).Quantile(0.99)))
	}
	return all
}

func (b *builder) addLanes(g *Group, latencies []record.Histogram, verdict *check.GroupVerdict) {
	for lane, acknowledged := range b.verdict.Acknowledged {
		h := grow.At(&latencies, lane)
		h.Lost = acknowledged - min(acknowledged, *grow.At(&verdict.Delivered, lane))
		worst := &g.WorstLane
		if slices.ContainsFunc(verdict.Moves, func(m check.Move) bool { return int(m.Old.Lane) == lane && m.Orphaned() }) {
			worst = &g.WorstOrphan
		}
		*worst = max(*worst, Millis(h.Quantile(0.99)))
	}
}

// addMoves measures each pause only from when the lane had an event waiting.
func (b *builder) addMoves(g *Group, moves []check.Move) {
	var pauses record.Histogram
	for _, m := range moves {
		if !m.Orphaned() {
			if !m.Silenced {
				g.Handoffs++
				pauses.Add(m.New.FirstCall - max(m.Old.LastCall, m.New.FirstSent))
			}
			continue
		}
		g.Takeovers++
		worst := &g.AfterKill
		if m.Departed.Ending == check.Frozen {
			worst = &g.AfterFreeze
		}
		*worst = max(*worst, Millis(m.New.FirstCall-max(m.Departed.To, m.New.FirstSent)))
	}
	g.HandoffP99, g.Takeover = Millis(pauses.Quantile(0.99)), max(g.AfterKill, g.AfterFreeze)
}

func (b *builder) addLag(g *Group, late time.Duration) {
	if late > 0 {
		g.CaughtUp = Millis(record.Never)
	}
	for _, l := range b.run.Loads {
		for _, lag := range l.Lags {
			if lag.Group != g.Name {
				continue
			}
			g.LagMax = max(g.LagMax, lag.Events)
			if late > 0 && lag.At > late && float64(lag.Events) < b.scenario.Load.Rate {
				g.CaughtUp = min(g.CaughtUp, Millis(lag.At-late))
			}
		}
	}
}
