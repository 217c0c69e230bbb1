package credit

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
)

const (
	// CountEvery is how often brokers count producers.
	CountEvery = 250 * time.Millisecond
	// SpareParts divides the budget of signatures into what each member may spend beyond its share.
	SpareParts = 4
	// SlowestPace is the most that producers leave between batches, on the word of their own member's relay.
	SlowestPace = 5 * time.Second
	// minPace is the least time between one producer's small batches.
	minPace = time.Millisecond
	// goodPace is what a producer is taken to want when the budget is short.
	goodPace = 10 * time.Millisecond
	// A member yields none of its share until its pace is slowPace.
	slowPace = 2 * goodPace
)

// Checks returns the signatures a second that a member may have checked, whose producers are paced to
// so many batches. The spare part covers bundles' own signatures, guests, and producers that have just
// come. Of a small budget it is too little, since each batch may then have a bundle to itself.
func Checks(budget, batches float64) float64 {
	return batches + max(budget/SpareParts, min(batches, 1/MinGap.Seconds()))
}

// Batches returns the batches a second to which producers are paced. Of a small budget, it leaves
// room for their bundles' signatures, so that Checks never gives more than the budget and its spare part.
func Batches(budget float64) float64 {
	most := budget + budget/SpareParts
	return min(budget, max(most/2, most-1/MinGap.Seconds()))
}

// Burst returns the signatures that a member may have checked at once. However small the budget,
// that covers two producers and their relay at a good pace, until they have been counted and told of it.
func Burst(budget int) int { return max(budget, 4*int(2*CountEvery/goodPace)) }

// Busy counts the producers that send as often as they may, from their batches since the last count.
// A quieter one counts in part.
func Busy(batches map[wire.SessionID]int, pace time.Duration) float64 {
	full := max(1, int(CountEvery/max(pace, goodPace)))
	total := 0
	for _, n := range batches {
		total += min(n, full)
	}
	return float64(total) / float64(full)
}

// BusyOver corrects what Busy gave for a longer time than CountEvery. Guests may send from ever new sessions,
// so they count only for CountEvery. Else a longer count would slow their host's pace, and so lengthen the next.
func BusyOver(budget, busy float64, over time.Duration) float64 {
	guests := min(busy, budget/(2*SpareParts)*over.Seconds())
	return busy - guests*max(1-CountEvery.Seconds()/over.Seconds(), 0)
}

// BudgetPaces returns the pace of each member's busy producers. It is one for all while it is
// a good one. Past that, members with more than their share slow down. Those that are
// slow already then yield a part, since the slowest producers decide the worst latency.
func BudgetPaces(budget float64, busy []float64) []time.Duration {
	var producers float64
	for _, n := range busy {
		producers += n
	}
	even := max(minPace, seconds(producers/budget))
	wanted := lengthen(budget, busy, slices.Repeat([]time.Duration{min(even, goodPace)}, len(busy)))
	for i, pace := range wanted {
		wanted[i] = min(even, pace+2*max(pace-slowPace, 0))
	}
	return lengthen(budget, busy, wanted)
}

// lengthen raises the wanted paces of the members that would take most of the budget.
func lengthen(budget float64, busy []float64, wanted []time.Duration) []time.Duration {
	demands := make([]float64, len(busy))
	for i := range demands {
		demands[i] = busy[i] / wanted[i].Seconds()
	}
	level := fair.Level(budget, demands)
	for i := range wanted {
		wanted[i] = max(wanted[i], seconds(busy[i]/level))
	}
	return wanted
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
