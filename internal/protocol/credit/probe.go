package credit

import (
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
)

// probe tells a queue from a cluster that has become slower, once a delay has lasted. It halves
// the window for a few trips. That halves the wait in a queue, and leaves enough to keep it busy.
type probe struct {
	// A spell of delay has lasted so long since it began or was probed. It ends after calmAfter without any.
	lasted, calm time.Duration
	// While the window is halved, these are the delay before and the time to go.
	before, left time.Duration
	// One tick's delay is often a quarter off. So the delay before is an average, and after sums those of the last trip.
	usual   measure.Average[time.Duration]
	after   time.Duration
	samples int
	// A delay that is closing the window cannot wait, so it has one hurried probe of little over a trip.
	hurried, hasHurried bool
	inFlight            int // the bytes when that began
}

// probeTrips lets what is in flight land, and what follows it be timed.
const probeTrips = 3

const calmAfter = 500 * time.Millisecond

// tick counts passed towards the next probe, and reports whether a delay has just been shown not to be a queue.
func (p *probe) tick(passed, delay time.Duration, inFlight int, late, closing bool) (slower bool) {
	switch {
	case p.hurried:
		return p.hurry(passed, delay, inFlight)
	case p.halving():
		if p.left -= TickEvery; p.left < p.before && delay > 0 {
			p.after, p.samples = p.after+delay, p.samples+1
		}
		return !p.halving() && p.after > time.Duration(p.samples)*p.before*3/4
	case !late: // as for an instant, whenever a block executes all that was in flight
		if p.calm += TickEvery; p.calm >= calmAfter {
			*p = probe{}
		}
	case closing && !p.hasHurried:
		*p = probe{lasted: p.lasted, usual: p.usual, left: 2 * TickEvery, hasHurried: true, inFlight: inFlight}
		return p.hurry(passed, delay, inFlight)
	case p.lasted < forgetAfter:
		p.lasted, p.calm = p.lasted+passed, 0
		p.usual.Add(delay, 2*smoothing)
	default:
		*p = probe{before: p.usual.Mean, left: probeTrips * p.usual.Mean, hasHurried: p.hasHurried}
	}
	return false
}

// hurry goes by the longest delay so far, since that of a new queue rises until all that was in flight has landed.
// It ends as soon as the delay falls, which after a stall is at once. It shows nothing if senders ignored the window.
func (p *probe) hurry(passed, delay time.Duration, inFlight int) (slower bool) {
	rise := max(delay-p.before, 0)
	p.lasted, p.before, p.left = p.lasted+passed, p.before+rise, p.left+rise*5/4-TickEvery
	p.usual.Add(delay, 2*smoothing)
	stands := delay > p.before*3/4
	if !stands {
		p.left = 0
	}
	p.hurried = p.halving()
	return stands && !p.halving() && inFlight < p.inFlight*3/4
}

func (p *probe) halving() bool { return p.left > 0 }
