package report

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/grow"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

const (
	// leastOutage is the shortest time without acknowledgements that counts as an outage.
	leastOutage = time.Second
	// Latency is usual again once the p99 of calmSeconds in a row is within usualFactor of the usual one.
	calmSeconds = 3
	usualFactor = 2
	// A second whose p99 reaches neverUsual is late, however many others are.
	neverUsual = time.Second
)

// Outage is a time in which no producer got an acknowledgement.
type Outage struct {
	At     Millis `json:"at_ms"`
	Length Millis `json:"length_ms"`
	// FirstAck counts from the return of a quorum, or from the outage's start if none was seen to go.
	FirstAck   Millis `json:"first_ack_ms"`
	QuorumLost bool   `json:"quorum_lost"`
	// Usual counts from the same moment, to the first second whose events had the usual p99.
	Usual Millis `json:"usual_after_ms"`
}

func (o Outage) String() string {
	since := "its start, with no quorum seen to go"
	if o.QuorumLost {
		since = "the quorum's return"
	}
	return fmt.Sprintf("at %v for %v; from %s, first acknowledgement in %v, and the usual p99 in %v", time.Duration(o.At), o.Length, since, o.FirstAck, o.Usual)
}

// honestSeconds gives latency by due time, without the events that waited for a rogue.
func (b *builder) honestSeconds(group string, d record.Deliveries) []record.Histogram {
	var seconds []record.Histogram
	fold(&seconds, d.BySecond, merged)
	for second, due := range without(b.sent.DueBySecond, d.LeftOutBySecond) {
		h := grow.At(&seconds, second)
		*h = h.Expecting(due)
	}
	for _, l := range b.run.Loads {
		if part := l.Groups[group]; part != nil {
			for at, h := range part.Inherited {
				if *grow.At(&d.RogueGrants, at.Lane) > 0 {
					seconds[at.Second].Remove(h)
				}
			}
		}
	}
	return seconds[:len(b.sent.DueBySecond)]
}

func p99OfEach(seconds []record.Histogram) (p99s []time.Duration) {
	for _, h := range seconds {
		p99s = append(p99s, h.Quantile(0.99))
	}
	return p99s
}

func (b *builder) addOutages(g *Group, seconds []record.Histogram) {
	p99s := p99OfEach(seconds)
	g.Outages = b.silences()
	for i := range g.Outages {
		o := &g.Outages[i]
		from, to := time.Duration(o.At), time.Duration(o.At+o.Length)
		var back time.Duration
		back, o.QuorumLost = b.quorumReturn(from, to)
		calm := firstCalm(p99s, int(to/time.Second))
		o.FirstAck, o.Usual = Millis(to-back), Millis(max(time.Duration(calm)*time.Second, to)-back)
		if calm == len(p99s) {
			o.Usual = Millis(record.Never)
		}
		// Events that were due just before it were still on their way.
		clear(seconds[min(max(int((from-leastOutage/2)/time.Second), 0), calm):calm])
	}
	var steady record.Histogram
	for _, h := range seconds[min(int(b.scenario.WarmUp.Duration/time.Second), len(seconds)):] {
		steady.Merge(h)
	}
	g.Steady = Millis(steady.Quantile(0.99))
}

// usualP99 is the median of the seconds that had events and were not late, or zero. The median of
// all seconds would make a backlog look usual once it had lasted for half of the run.
func usualP99(p99s []time.Duration) time.Duration {
	timely := slices.DeleteFunc(slices.Clone(p99s), func(p99 time.Duration) bool { return p99 == 0 || p99 >= neverUsual })
	if slices.Sort(timely); len(timely) == 0 {
		return 0
	}
	return timely[len(timely)/2]
}

// firstCalm returns the first second, from a given one, at which latency is usual. It is past the last if there is none.
func firstCalm(p99s []time.Duration, from int) int {
	usual := usualP99(p99s)
	for second := from; second < len(p99s); second++ {
		if slices.Max(p99s[second:min(second+calmSeconds, len(p99s))]) <= usualFactor*usual {
			return second
		}
	}
	return len(p99s)
}

// silences finds the outages between the warm-up and the end of the load.
func (b *builder) silences() (found []Outage) {
	for at := b.scenario.WarmUp.Duration; at < b.scenario.Length.Duration; {
		wait := min(time.Duration(b.nextAck(at)), b.scenario.End()-at)
		if min(wait, b.scenario.Length.Duration-at) >= leastOutage {
			found = append(found, Outage{At: Millis(at), Length: Millis(wait)})
		}
		at += wait
	}
	return found
}

// planned reports whether the timetable took the quorum away during an outage.
func (b *builder) planned(o Outage) bool {
	return slices.ContainsFunc(b.scenario.Faults, func(f scenario.Fault) bool {
		at := max(f.At.Duration, time.Duration(o.At))
		return at < time.Duration(o.At+o.Length) && b.scenario.LacksQuorum(at, at+time.Millisecond)
	})
}

// quorumReturn finds when enough brokers ran, and could reach the timekeeper, to end an outage. Those that
// came back soon after its end count as having been away too. If a quorum never left, it returns the start.
func (b *builder) quorumReturn(from, to time.Duration) (at time.Duration, lost bool) {
	const soon = 10 * time.Second
	returns := map[int]time.Duration{}
	for _, n := range slices.Backward(b.run.Notes) {
		if (n.Back || n.Undone != nil) && n.At > from && n.At < to+soon {
			if member, ok := b.scenario.BrokerOf(n.Server); ok && n.Server == scenario.BrokerName(member) {
				returns[member] = n.At
			}
		}
	}
	spare := identity.MostFaulty(b.scenario.Cluster.Brokers)
	if len(returns) <= spare {
		return from, false
	}
	if at = slices.Sorted(maps.Values(returns))[len(returns)-spare-1]; at > to {
		return from, false
	}
	return at, true
}
