package timing

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// A failure is forgotten after patienceDecay in which blocks were decided, or after
	// strainDecay if they were quick enough to need no patience.
	patienceDecay = 20 * time.Second
	// Patience adds at most maxDoublings, and takes no limit past maxPatience.
	maxDoublings = 9
	maxPatience  = time.Minute
	// pardonEvery bounds how often one liar can take patience away, by leaving and coming back.
	pardonEvery = time.Minute
	// Patience is waived for one broker once a patienceDecay, and spareWaivers more can be had early.
	spareWaivers = 2
)

// patience makes limits grow until one term is long enough. Pings cannot promise that, since
// liars may answer them quickly and then cast no vote. Brokers lead in turn, so the first f
// failures earn nothing: hostile leaders can cause those. Nor can one keep what it inherits.
type patience struct {
	failures int           // terms that ended lately, though their leaders were in reach
	changed  time.Duration // when that last rose or fell
	needed   time.Duration // when a block last took longer than pings explain
	waived   bool          // in this term, whose end then shows no limit to be too tight
	absences [identity.MaxSeats]absence
}

// absence is the failures that may have been for want of one broker.
type absence struct {
	failures    int
	pardonFrom  time.Duration
	waiversPaid time.Duration // when time will have made up for this broker's waivers
	waivedAt    uint64        // the height of the last
}

// fail counts a term that has ended, and takes the brokers that were not voting.
func (p *patience) fail(now time.Duration, away []wire.Seat) {
	if p.waived {
		p.waived = false
		return
	}
	p.failures, p.changed = p.failures+1, now
	for _, id := range away {
		p.absences[id].failures++
	}
}

// waive reports whether a broker's word that it sits the term out may end it. A liar can
// say that too, so each does so at most once a height, and no more often than patience decays.
func (p *patience) waive(now time.Duration, id wire.Seat, height uint64) bool {
	a := &p.absences[id]
	if a.waiversPaid-now > spareWaivers*patienceDecay || height == a.waivedAt {
		return false
	}
	a.waiversPaid, a.waivedAt, p.waived = max(a.waiversPaid, now)+patienceDecay, height, true
	return true
}

// pardon forgets the failures that a broker missed, now that it votes again. While it was away liars could fail
// any term, however long, so those say nothing of the limits that are needed with it.
func (p *patience) pardon(now time.Duration, id wire.Seat) {
	if a := &p.absences[id]; a.failures > 0 && now >= a.pardonFrom {
		a.pardonFrom = now + pardonEvery
		p.forget(now, a.failures)
	}
}

func (p *patience) forget(now time.Duration, failures int) {
	p.failures, p.changed = p.failures-failures, now
	for id := range p.absences {
		p.absences[id].failures = max(p.absences[id].failures-failures, 0)
	}
}

// decided follows each block.
func (p *patience) decided(now time.Duration, needed bool, faulty int) {
	if needed {
		p.needed = now
	}
	if p.failures > 0 && (now-p.changed >= patienceDecay || now-max(p.changed, p.needed) >= strainDecay) {
		p.forget(now, max(p.failures-faulty-maxDoublings, 0)+1)
	}
}

// extend doubles a limit for each failure past the f-th.
func (p *patience) extend(limit time.Duration, faulty int) time.Duration {
	return max(limit, min(limit<<min(max(p.failures-faulty, 0), maxDoublings), maxPatience))
}
