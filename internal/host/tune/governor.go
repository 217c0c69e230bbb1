package tune

import (
	"math"
	"time"
)

// Go wakes a thread for each goroutine that becomes ready while a processor is idle, and that thread wakes
// another. So a server with few processors to spare does the same work for less.
const (
	reviewEvery = 100 * time.Millisecond
	// A server keeps spareFactor times the processors that it uses, and leastProcessors, so that one long function stops nothing.
	spareFactor     = 2
	leastProcessors = 2
	// It takes twice as many if over one wait in longShare was long, and gives up half of those that it has not needed for calmReviews.
	longWait    = 2 * time.Millisecond
	longShare   = 10
	calmReviews = 5
)

// governor chooses how many processors Go may use.
type governor struct {
	most, now int
	calm      int // reviews in a row at which fewer would have done
}

func newGovernor(most int) *governor { return &governor{most: most, now: most} }

// review takes the cores that were busy since the last, and the goroutines' waits meanwhile.
func (g *governor) review(busy float64, waits, longWaits uint64) int {
	want := max(int(math.Ceil(busy*spareFactor)), leastProcessors)
	if longWaits > 1+waits/longShare {
		want = max(want, 2*g.now)
	}
	if g.calm++; want >= g.now {
		g.now, g.calm = min(want, g.most), 0
	} else if g.calm == calmReviews {
		g.now, g.calm = (g.now+want)/2, 0
	}
	return g.now
}
