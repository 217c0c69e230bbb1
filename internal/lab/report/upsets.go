package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/lab/grow"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

// Upset is something that may put a group behind, and how the group got over it. Like Steady, its
// latencies leave out the events that waited for a rogue.
type Upset struct {
	What string `json:"what"`
	At   Millis `json:"at_ms"`
	// Ends is At for one that is never undone.
	Ends Millis `json:"ends_ms"`
	// Usual counts from Ends to the first of three seconds in a row whose events had at most twice the usual p99.
	Usual Millis `json:"usual_after_ms"`
	// WorstP99 and WorstAckP99 are of the worst second's events, from At until then.
	WorstP99    Millis `json:"worst_p99_ms"`
	WorstAckP99 Millis `json:"worst_ack_p99_ms"`
	// DrainRate is the events handled a second from Ends until then, or until the load ended, and PeakRate the
	// most in one of those seconds. Both are zero if there was nothing to drain.
	DrainRate uint64 `json:"drain_events_per_s"`
	PeakRate  uint64 `json:"peak_events_per_s"`
}

func (u Upset) String() string {
	text := fmt.Sprintf("%s at %v", u.What, time.Duration(u.At))
	if u.Ends > u.At {
		text = fmt.Sprintf("%s from %v to %v", u.What, time.Duration(u.At), time.Duration(u.Ends))
	}
	text += fmt.Sprintf(": usual after %v; worst second's p99 %v, or %v to acknowledge", u.Usual, u.WorstP99, u.WorstAckP99)
	if u.DrainRate > 0 {
		text += fmt.Sprintf("; drained at %d events/s, and %d at best", u.DrainRate, u.PeakRate)
	}
	return text
}

// upsets lists those of the timetable, and the outages that it does not explain.
func (b *builder) upsets(spec scenario.Group) (list []Upset) {
	note := func(at scenario.Duration, length time.Duration, format string, args ...any) {
		list = append(list, Upset{What: fmt.Sprintf(format, args...), At: Millis(at.Duration), Ends: Millis(at.Duration + length)})
	}
	if spec.Late.Duration > 0 {
		note(scenario.Duration{}, spec.Late.Duration, "late start")
	}
	if spec.Deploy.For.Duration > 0 {
		note(spec.Deploy.At, spec.Deploy.For.Duration, "deploy")
	}
	if spec.Storm.Workers > 0 {
		note(spec.Storm.At, spec.Storm.For.Duration, "storm of %d workers", spec.Storm.Workers)
	}
	for _, r := range spec.Rogues {
		note(r.At, 0, "rogues of member %d", r.Member)
	}
	for _, burst := range b.scenario.Load.Bursts {
		if burst.Factor > 1 {
			note(burst.At, burst.For.Duration, "rush")
		}
	}
	for _, l := range b.scenario.Liars {
		note(l.At, 0, "lies of broker %d", l.Broker)
	}
	for _, f := range b.scenario.Faults {
		if len(f.Targets) == 1 {
			note(f.At, f.For.Duration, "%s %s", f.Do, f.Targets[0])
		} else {
			note(f.At, f.For.Duration, "%s %d servers", f.Do, len(f.Targets))
		}
	}
	for _, o := range b.silences() {
		if !b.planned(o) {
			list = append(list, Upset{What: "unplanned outage", At: o.At, Ends: o.At + o.Length})
		}
	}
	slices.SortStableFunc(list, func(a, b Upset) int { return cmp.Compare(a.At, b.At) })
	return list
}

// addUpsets takes the p99 of the events that were due in each second.
func (b *builder) addUpsets(g *Group, spec scenario.Group, p99s []time.Duration) {
	g.Usual, g.Upsets = Millis(usualP99(p99s)), b.upsets(spec)
	for i := range g.Upsets {
		u := &g.Upsets[i]
		first, ended := int(time.Duration(u.At)/time.Second), int(time.Duration(u.Ends)/time.Second)
		calm := firstCalm(p99s, ended)
		if u.Usual = max(Millis(time.Duration(calm)*time.Second)-u.Ends, 0); calm == len(p99s) {
			u.Usual = Millis(record.Never)
		}
		for second := first; second < min(max(calm, first+1), len(p99s)); second++ {
			u.WorstP99, u.WorstAckP99 = max(u.WorstP99, Millis(p99s[second])), max(u.WorstAckP99, *grow.At(&b.AckP99BySecond, second))
		}
		handled := g.RateBySecond
		if drained := handled[min(ended, calm, len(handled)):min(calm, len(handled))]; len(drained) > 0 {
			u.DrainRate, u.PeakRate = sum(drained)/uint64(calm-ended), slices.Max(drained)
		}
		if goal := b.scenario.LevelWithin.Duration; goal > 0 && time.Duration(u.Usual) > goal {
			b.problem("%s was not level within %v of the %v", spec.Name, goal, u)
		}
	}
}
