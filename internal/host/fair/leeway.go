package fair

import (
	"math"
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
)

// New events may take one part in slowerParts longer than usual, and slowerBy more.
const slowerParts, slowerBy = 8, 2 * time.Millisecond

// Leeway is how fast history may be moved. No setting knows what the disks, links and processors have spare.
// So it starts slowly, and goes faster for as long as new events take hardly longer than they did without it.
type Leeway struct {
	Rate    float64                        // bytes a second
	Pressed bool                           // new events were twice as much slower as they may be
	usual   measure.Average[time.Duration] // the delay of new events, where history has no part in it

	delays time.Duration // summed since the last adjustment
	notes  int
}

// Note takes how long new events now take, or 0 if none are coming.
func (l *Leeway) Note(delay time.Duration) {
	if delay > 0 {
		l.delays, l.notes = l.delays+delay, l.notes+1
	}
}

// Adjust takes the rate that was used since its last call, and the least that the caller will use whatever Rate is.
// With heavy, even that least may be delaying new events.
func (l *Leeway) Adjust(used, least float64, heavy bool) {
	if l.notes == 0 {
		return
	}
	delay := l.delays / time.Duration(l.notes)
	if l.delays, l.notes = 0, 0; l.usual.Mean == 0 {
		l.usual.Add(delay, 1)
	}
	allowed := l.usual.Mean + l.usual.Mean/slowerParts + slowerBy
	l.Pressed = delay > 2*allowed-l.usual.Mean
	switch atLeast := used <= 1.25*least; {
	case atLeast && heavy && delay > l.usual.Mean:
		l.usual.Add(min(delay, 2*allowed), 64) // or the delay that a backlog causes would let it go faster still
	case atLeast || delay < l.usual.Mean:
		l.usual.Add(min(delay, 2*allowed), 8) // a queue that it caused may still be draining
	}
	if delay <= allowed {
		l.Rate = min(max(l.Rate, least)*1.25, 2*used)
	} else {
		l.GiveWay(min(l.Rate, used))
	}
}

// GiveWay is for a time in which new events are held up, whatever their delay shows.
func (l *Leeway) GiveWay(used float64) { l.Rate = min(l.Rate, used*0.75) }

// Lift is for a time in which there are no new events to delay.
func (l *Leeway) Lift() { l.Rate, l.Pressed = math.Inf(1), false }

const (
	pacePeriod = 250 * time.Millisecond
	// After a longer pause, the load may be another.
	paceLasts = 2 * time.Second
)

// Pace is a Leeway that needs no timer, for work that comes in many steps.
type Pace struct {
	Delay func() time.Duration // as for Note; without it there is no limit
	Least float64

	leeway Leeway
	since  time.Time
	bytes  int
}

// Rate counts a step's bytes, and returns how many may now be moved in a second.
func (p *Pace) Rate(now time.Time, bytes int) float64 {
	var delay time.Duration
	if p.Delay != nil {
		delay = p.Delay()
	}
	switch passed := now.Sub(p.since); {
	case delay == 0:
		return math.MaxFloat64
	case passed > paceLasts:
		p.leeway, p.since, p.bytes = Leeway{}, now, 0
	case passed >= pacePeriod:
		p.leeway.Adjust(float64(p.bytes)/passed.Seconds(), p.Least, false)
		p.since, p.bytes = now, 0
	}
	p.leeway.Note(delay)
	p.bytes += bytes
	return max(p.leeway.Rate, p.Least)
}
