package report

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/lab/record"
)

// Phase says how long after its bundle left a relay an event had passed a point. Unlike a Stage, it shows who waits for whom.
type Phase struct {
	Name string `json:"phase"`
	// Half of the members had passed it by then, a quorum had, and the last that ever did. A delivery has only Last.
	Half   Spread `json:"half,omitzero"`
	Quorum Spread `json:"quorum,omitzero"`
	Last   Spread `json:"last"`
	// Slowest is the server that was most often the last, for that share of events.
	Slowest string  `json:"slowest,omitempty"`
	Share   float64 `json:"slowest_share,omitempty"`
}

// Spread is the typical event's time, and that of the slowest 1%.
type Spread struct {
	P50 Millis `json:"p50_ms"`
	P99 Millis `json:"p99_ms"`
}

func (s Spread) String() string { return s.P50.whole() + " / " + s.P99.whole() }

// framesPerBundle is how many of its block's frames stand for a bundle's deliveries. No trace says which had its events.
const framesPerBundle = 8

var phases = []struct {
	name    string
	point   measure.Point
	ofBlock bool
}{
	{"arrived", measure.BundleArrived, false}, {"written", measure.BundleWritten, false}, {"synced", measure.BundleSynced, false},
	{"proposed", measure.BlockProposed, true}, {"decided", measure.BlockDecided, true}, {"executed", measure.BlockExecuted, true},
}

type subject struct {
	point      measure.Point
	of, number uint64
}

type passing struct {
	process string
	member  int
	record.Mark
}

// timeline has each subject's passings in order, with only the first of each member's servers.
type timeline map[subject][]passing

func (b *builder) timeline() timeline {
	t := timeline{}
	for _, process := range slices.Sorted(maps.Keys(b.run.Traces)) {
		member, ok := b.scenario.BrokerOf(process)
		if !ok {
			member = -1
		}
		for _, m := range b.run.Traces[process] {
			s := subject{m.Point, m.Of, m.Number}
			if m.Point == measure.FrameArrived {
				s.of = 0
			}
			if m.Point != measure.FrameArrived || m.Value > 0 {
				t[s] = append(t[s], passing{process, member, m})
			}
		}
	}
	for s, all := range t {
		slices.SortStableFunc(all, func(a, b passing) int { return cmp.Compare(a.At, b.At) })
		var seen []int
		t[s] = slices.DeleteFunc(all, func(p passing) bool {
			again := p.member >= 0 && slices.Contains(seen, p.member)
			if p.member >= 0 {
				seen = append(seen, p.member)
			}
			return again
		})
	}
	return t
}

// sentBundle is one that was traced from its relay to its block.
type sentBundle struct {
	record.Mark
	height uint64
}

func (t timeline) bundles() (all []sentBundle) {
	for s, sent := range t {
		if ordered := t[subject{measure.BundleOrdered, s.of, s.number}]; s.point == measure.BundleSent && len(ordered) > 0 {
			all = append(all, sentBundle{sent[0].Mark, uint64(ordered[0].Value)})
		}
	}
	slices.SortFunc(all, func(a, b sentBundle) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Of, b.Of)) })
	return all
}

func (b *builder) addPhases() {
	t, members := b.timeline(), b.scenario.Cluster.Brokers
	bundles, quorum := t.bundles(), members-identity.MostFaulty(members)
	for _, phase := range phases {
		var half, most, last weighed
		lasts := map[string]int64{}
		for _, sent := range bundles {
			s := subject{phase.point, sent.Of, sent.Number}
			if phase.ofBlock {
				s = subject{phase.point, 0, sent.height}
			}
			if passed := t[s]; len(passed) >= quorum {
				end := passed[len(passed)-1]
				half.add(passed[(members-1)/2].At-sent.At, sent.Value)
				most.add(passed[quorum-1].At-sent.At, sent.Value)
				last.add(end.At-sent.At, sent.Value)
				lasts[end.process] += sent.Value
			}
		}
		if last.total > 0 {
			slowest := slices.MaxFunc(slices.Sorted(maps.Keys(lasts)), func(a, b string) int { return cmp.Compare(lasts[a], lasts[b]) })
			b.Phases = append(b.Phases, Phase{phase.name, half.spread(), most.spread(), last.spread(), slowest, round(float64(lasts[slowest]) / float64(last.total))})
		}
	}
	var delivered weighed
	draw := rand.New(rand.NewPCG(1, 1))
	for _, sent := range bundles {
		frames := t[subject{measure.FrameArrived, 0, sent.height}]
		for i := 0; i < framesPerBundle && len(frames) > 0; i++ {
			frame := frames[draw.IntN(len(frames))]
			delivered.add(frame.At-sent.At, sent.Value*frame.Value)
		}
	}
	if delivered.total > 0 {
		b.Phases = append(b.Phases, Phase{Name: "delivered", Last: delivered.spread()})
	}
}

// weighed is times that each stand for a number of events.
type weighed struct {
	times []weighedTime
	total int64
}

type weighedTime struct {
	took   time.Duration
	events int64
}

func (w *weighed) add(took time.Duration, events int64) {
	w.times, w.total = append(w.times, weighedTime{max(took, 0), events}), w.total+events
}

func (w *weighed) spread() Spread {
	slices.SortFunc(w.times, func(a, b weighedTime) int { return cmp.Compare(a.took, b.took) })
	at := func(percent int64) Millis {
		left := w.total * percent
		return Millis(w.times[slices.IndexFunc(w.times, func(t weighedTime) bool { left -= 100 * t.events; return left <= 0 })].took)
	}
	return Spread{at(50), at(99)}
}

func writePhases(row func(name, format string, args ...any), all []Phase) {
	if len(all) > 0 {
		row("Since the relay", "p50 / p99 in ms, until half of the members, a quorum and the last had got so far")
	}
	for _, p := range all {
		if p.Slowest == "" {
			row("  "+p.Name, "%v", p.Last)
		} else {
			row("  "+p.Name, "%v, %v, %v; the last was %s for %.0f%%", p.Half, p.Quorum, p.Last, p.Slowest, 100*p.Share)
		}
	}
}
