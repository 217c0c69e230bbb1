package sim

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/known"
)

// figure is one measurement of a case, and the range that is its goal.
type figure struct {
	unit               string
	value, least, most float64
}

func noted(unit string, value float64) figure         { return figure{unit, value, 0, math.Inf(1)} }
func atLeast(unit string, value, goal float64) figure { return figure{unit, value, goal, math.Inf(1)} }
func atMost(unit string, value, goal float64) figure  { return figure{unit, value, 0, goal} }

func (f figure) met() bool { return f.least <= f.value && f.value <= f.most }

func (f figure) String() string {
	text := fmt.Sprintf("%s=%.4g", f.unit, f.value)
	switch {
	case f.met():
		return text
	case f.value < f.least:
		return fmt.Sprintf("%s (MISSES its goal of at least %v)", text, f.least)
	}
	return fmt.Sprintf("%s (MISSES its goal of at most %v)", text, f.most)
}

// overload is some trouble on a site, and then a healthy phase.
type overload struct {
	name   string
	script func(l *load, rate int) []figure
	rate   int
	site   site
	// knownBugs are the units of goals that the product misses. A marked test checks them.
	knownBugs []string
	slow      bool // it takes a minute or more
	// long is set if it takes several. It runs only with a timeout above the default, as in CI.
	long bool
}

var overloads = []overload{
	{
		// A broker sends 5/4 of all events' bytes: 3/4 as a relay and 2/4 to workers. So its link can carry 800 a second.
		name: "TwiceTheLinks", script: twiceTheCapacity, rate: 800,
		site: site{lanes: 32, producers: 16, workers: 8, eventBytes: 4 << 10, roundTrip: time.Millisecond, lateAfter: 500 * time.Millisecond, brokerLink: 4 << 20},
	},
	{
		// Each event is sent and read seven times, which takes 5 ms. So four cores can carry 800 a second.
		name: "TwiceTheCores", script: twiceTheCapacity, rate: 800,
		site: site{lanes: 32, producers: 16, workers: 8, eventBytes: 4 << 10, lateAfter: 500 * time.Millisecond, slower: 4, heavier: 35, sharedCores: 4},
	},
	{
		name: "GroupFarBehind", script: groupFarBehind, rate: 1000,
		site: site{lanes: 256, producers: 16, workers: 32, eventBytes: 1 << 10, lateAfter: 2 * time.Second, slower: 16, sharedCores: 2},
	},
	{
		name: "ManyClients", script: manyClients, rate: 1250, knownBugs: []string{"p99-ms"},
		site: site{lanes: 128, producers: 52, workers: 76, eventBytes: 1 << 10, lateAfter: 500 * time.Millisecond, slower: 8, sharedCores: 2},
	},
	{
		name: "Outage", script: outage, rate: 250,
		site: site{
			lanes: 32, producers: 250, workers: 16, eventBytes: 256, roundTrip: 30 * time.Millisecond, lateAfter: time.Second,
			slower: 40, brokerCores: 2, brokerLink: 2 << 20,
		},
	},
	{name: "BacklogOnEveryLane", script: backlogOnEveryLane, rate: 4000, site: manyQuietLanes},
	{name: "BacklogThatOutgrowsSlowRounds", script: backlogOnEveryLane, rate: 8000, site: slowRounds},
	// For each event, a store takes in 0.7 of its bytes. So its link can carry four times this rate, and twice the next.
	{name: "WorstDay", script: worstDay, rate: 500, site: besideLiars(4<<10, 6<<20), slow: true, long: true},
	{name: "PowerLoss", script: powerLoss, rate: 700, site: besideLiars(16<<10, 16<<20), slow: true, knownBugs: []string{"s-to-normal"}},
}

// measure plays one seed, logs its figures, and fails for a broken promise.
func (o overload) measure(t testing.TB, seed uint64) (figures []figure) {
	result := playLoad(seed, o.site, func(l *load) {
		figures = o.script(l, o.rate)
		figures = append(figures, atMost("lanes-lost", float64(l.lanesLost), 0))
	})
	t.Logf("seed %d: %v", seed, figures)
	for _, v := range result.Violations {
		t.Error(v)
	}
	return figures
}

// require fails for each goal that the first seed misses, other than the known ones.
func (o overload) require(t *testing.T) {
	for _, f := range o.measure(t, 1) {
		if !f.met() && !slices.Contains(o.knownBugs, f.unit) {
			t.Error(f)
		}
	}
}

func TestOverloadPasses(t *testing.T) {
	t.Parallel()
	for _, o := range overloads {
		t.Run(o.name, func(t *testing.T) {
			if o.slow && testing.Short() {
				t.Skip("it takes minutes")
			}
			if timeout := flag.Lookup("test.timeout").Value.(flag.Getter).Get().(time.Duration); o.long && timeout > 0 && timeout <= 10*time.Minute {
				t.Skip("it needs a -timeout of over 10m")
			}
			t.Parallel()
			for _, f := range o.measure(t, 1) {
				if !f.met() && !slices.Contains(o.knownBugs, f.unit) {
					t.Error(f)
				}
			}
		})
	}
}

func TestOverloadsMeetTheGoalsThatTheyAreKnownToMiss(t *testing.T) {
	known.Bug(t)
	for _, o := range overloads {
		if o.knownBugs == nil {
			continue
		}
		for _, f := range o.measure(t, 1) {
			if !f.met() && slices.Contains(o.knownBugs, f.unit) {
				t.Error(o.name, f)
			}
		}
	}
}

// BenchmarkOverload logs the figures of every case, for one seed an iteration.
func BenchmarkOverload(b *testing.B) {
	for _, o := range overloads {
		b.Run(o.name, func(b *testing.B) {
			for seed := uint64(1); b.Loop(); seed++ {
				o.measure(b, seed)
			}
		})
	}
}

// twiceTheCapacity finds the peak rate in steps up to the hardware's capacity, and then offers twice that capacity.
func twiceTheCapacity(l *load, capacity int) []figure {
	var peak float64
	for _, percent := range []int{60, 80, 100} {
		l.phase(capacity*percent/100, time.Second)
		peak = max(peak, l.phase(capacity*percent/100, 2*time.Second).events)
	}
	l.phase(2*capacity, time.Second)
	over := l.phase(2*capacity, 8*time.Second)
	ended, lateAt := l.Elapsed(), l.heal(capacity/8)
	return []figure{
		noted("peak-events/s", peak),
		noted("blocks/s", over.blocks),
		atLeast("share-of-peak", over.events/peak, 0.9),
		atMost("s-to-drain", max(l.backlogAt-ended, 0).Seconds(), (healLimit - 2*healthyFor).Seconds()),
		atMost("s-from-drained-to-normal", max(lateAt-max(l.backlogAt, ended), 0).Seconds(), 3),
	}
}

// groupFarBehind starts a second group that has all history to handle.
func groupFarBehind(l *load, rate int) []figure {
	busy := l.phase(rate, 12*time.Second)
	began, g := l.Elapsed(), l.addGroup(secondGroup, 8)
	gap := func() int { return len(l.groups[0].handled) - len(g.handled) }
	backlog := gap()
	l.runUntil(15*time.Second, func() bool { return gap() < rate/2 })
	ended, gained := l.Elapsed(), backlog-gap()
	lateAt := l.heal(rate / 4)
	return []figure{
		noted("p99-ms-before", float64(busy.p99.Milliseconds())),
		atLeast("gain/arrivals", float64(gained)/(ended-began).Seconds()/float64(rate), 1),
		atMost("s-of-longest-stall", g.longestStall(ended).Seconds(), 2),
		atMost("s-to-normal", (lateAt - ended).Seconds(), 3),
	}
}

// manyClients offers a light load, whose clients could fill the cores with their chatter.
func manyClients(l *load, rate int) []figure {
	l.phase(rate, 2*time.Second)
	used := l.shared.Used
	busy := l.phase(rate, 6*time.Second)
	used = l.shared.Used - used
	l.shared.Count *= 4
	ended, lateAt := l.Elapsed(), l.heal(rate)
	return []figure{
		noted("cores-used", used.Seconds()/6),
		atLeast("share-handled", busy.events/float64(rate), 0.95),
		atMost("p99-ms", float64(busy.p99.Milliseconds()), 250),
		atMost("s-to-normal", (lateAt - ended).Seconds(), 3),
	}
}

// outage cuts two of the four brokers off for 15 s.
func outage(l *load, rate int) []figure {
	l.phase(rate, 2*time.Second)
	before := l.phase(rate, 3*time.Second)
	l.Partition(l.brokers[2].Machine, l.brokers[3].Machine)
	l.phase(rate, 15*time.Second)
	l.Heal()
	ended, after := l.Elapsed(), l.phase(rate, 5*time.Second)
	l.heal(rate)
	normal := min(before.requests, l.phase(rate, 3*time.Second).requests)
	return []figure{
		noted("p99-ms-before", float64(before.p99.Milliseconds())),
		noted("normal-requests/s", normal),
		atMost("requests-after/normal", after.requests/normal, 1.1),
		atMost("s-to-normal", (l.lateAt() - ended).Seconds(), 5),
	}
}
