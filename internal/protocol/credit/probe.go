package credit

import "time"

// probe tells a queue from a cluster that has become slower, once a delay has lasted. It halves
// the window for a few trips. That halves the wait in a queue, and leaves enough to keep it busy.
type probe struct {
	lasted time.Duration
	// While the window is halved, these are the delay before and the time to go.
	before, left time.Duration
}

// probeTrips lets what is in flight land, and what follows it be timed.
const probeTrips = 3

// tick counts passed towards the next probe, and reports whether a delay has just been shown not to be a queue.
func (p *probe) tick(passed, delay time.Duration, late bool) (slower bool) {
	switch {
	case p.halving():
		p.left -= TickEvery
		return !p.halving() && delay > p.before*3/4
	case !late:
		p.lasted = 0
	case p.lasted < forgetAfter:
		p.lasted += passed
	default:
		*p = probe{before: delay, left: probeTrips * delay}
	}
	return false
}

func (p *probe) halving() bool { return p.left > 0 }
