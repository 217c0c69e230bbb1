package order

import "time"

const (
	// A failure is forgotten after patienceDecay in which blocks were decided, or after
	// strainDecay if they were quick enough to need no patience.
	patienceDecay = 20 * time.Second
	// Patience adds at most maxDoublings, and takes no limit past maxPatience.
	maxDoublings = 9
	maxPatience  = time.Minute
)

// patience makes limits grow until one term is long enough. Pings cannot promise that, since
// liars may answer them quickly and then cast no vote. Brokers lead in turn, so the first f
// failures earn nothing: hostile leaders can cause those. Nor can one keep what it inherits.
type patience struct {
	failures int           // terms that ended lately, though their leaders were in reach
	changed  time.Duration // when that last rose or fell
	needed   time.Duration // when a block last took longer than pings explain
}

func (p *patience) fail(now time.Duration) { p.failures, p.changed = p.failures+1, now }

// decided follows each block.
func (p *patience) decided(now time.Duration, needed bool, faulty int) {
	if needed {
		p.needed = now
	}
	if p.failures > 0 && (now-p.changed >= patienceDecay || now-max(p.changed, p.needed) >= strainDecay) {
		p.failures, p.changed = min(p.failures, faulty+maxDoublings)-1, now
	}
}

// extend doubles a limit for each failure past the f-th.
func (p *patience) extend(limit time.Duration, faulty int) time.Duration {
	return max(limit, min(limit<<min(max(p.failures-faulty, 0), maxDoublings), maxPatience))
}
