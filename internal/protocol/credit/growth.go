package credit

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
)

const (
	// The budget of signatures grows towards a pace of crowdPace, and by maxGrowth at most.
	crowdPace = 32 * time.Millisecond
	maxGrowth = 4
	// At each count it grows by boldStep, or by waryStep for waryCounts after it has caused a queue.
	boldStep, waryStep, waryCounts = 1.25, 1.01, 120
)

// Growth lets a crowd of producers have more than the cluster's budget of signatures, for as long as
// bundles queue for less than half their pace. See journal/decisions/many-producers.md.
type Growth struct {
	budget float64
	queued time.Duration // at the last count
	wary   int
}

// Paces is BudgetPaces for each count, given the queueing that bundles now meet. It also returns the paces that there
// would be with none. A broker must allow those, since the others may have no queue.
func (g *Growth) Paces(budget float64, faulty int, busy []float64, queueing time.Duration) (asked, allowed []time.Duration) {
	crowd := modest(faulty, busy)
	g.budget, g.wary = max(g.budget, budget), max(g.wary-1, 0)
	switch tolerated := max(seconds(crowd/g.budget), crowdPace) / 2; {
	case g.budget > budget && min(queueing, g.queued) > tolerated && queueing > g.queued-tolerated/2: // it is no passing stall, and is not draining
		g.budget, g.wary = g.budget*7/8, waryCounts
	case queueing > tolerated:
	case g.wary > 0:
		g.budget *= waryStep
	default:
		g.budget *= boldStep
	}
	wanted := min(max(crowd/crowdPace.Seconds(), budget), maxGrowth*budget)
	g.budget, g.queued = min(max(g.budget, budget), wanted), queueing
	split := func(grown float64) []time.Duration {
		paces := BudgetPaces(grown, busy)
		for i := range paces {
			paces[i] = max(paces[i], seconds(busy[i]/budget)) // no one member has more than before
		}
		return paces
	}
	return split(g.budget), split(wanted)
}

// modest adds up members' producers, with the f busiest counted as the next.
func modest(faulty int, busy []float64) (all float64) {
	most := quorum.Reached(faulty+1, busy)
	for _, n := range busy {
		all += min(n, most)
	}
	return all
}

// Eased gives back growth that a relay or its producers cannot keep up with, which no broker sees. Each producer
// has so many batches that are on their way to the relay, or whose results are on their way back.
func Eased(pace time.Duration, astray float64) time.Duration {
	if pace < crowdPace/2 {
		return pace
	}
	return max(pace, min(time.Duration(float64(pace)*astray), maxGrowth*crowdPace))
}
