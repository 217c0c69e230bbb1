package feed

import (
	"math"
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
)

// No setting knows what the disks, links and processors have spare. So old events start slowly, and are
// sent faster for as long as new ones take no longer than they did without them.
//
// They may take one part in slowerParts longer, and slowerBy more.
const slowerParts, slowerBy = 4, 4 * time.Millisecond

// leeway is how fast old events may be sent.
type leeway struct {
	rate  float64                        // bytes a second, paid or earned; infinite while nothing is appended
	usual measure.Average[time.Duration] // the delay of new events, where paid ones have no part in it

	delays time.Duration // summed over the blocks since the last survey
	blocks int
}

func (l *leeway) note(delay time.Duration) {
	if delay > 0 {
		l.delays, l.blocks = l.delays+delay, l.blocks+1
	}
}

// adjust takes the rates at which old events were sent since the last survey.
func (l *leeway) adjust(paid, earned float64) {
	if l.blocks == 0 {
		return
	}
	delay, sent := l.delays/time.Duration(l.blocks), paid+earned
	if l.delays, l.blocks = 0, 0; l.usual.Mean == 0 {
		l.usual.Add(delay, 1)
	}
	allowed := l.usual.Mean + l.usual.Mean/slowerParts + slowerBy
	switch least := sent <= 1.25*leastLeeway(earned); {
	case least && delay > l.usual.Mean && earned > max(paid, minPaid/4):
		l.usual.Add(min(delay, 2*allowed), 64) // or the delay that a backlog causes would let it go faster still
	case least || delay < l.usual.Mean:
		l.usual.Add(min(delay, 2*allowed), 8) // a queue that they caused may still be draining
	}
	if delay <= allowed {
		l.rate = min(max(l.rate, leastLeeway(earned))*1.25, 2*sent)
	} else {
		l.rate = min(l.rate, sent) * 0.75
	}
}

// leastLeeway is left however slow new events are. Readers advance on it, and a group makes up 5 s of load in 4.
func leastLeeway(earned float64) float64 { return max(minPaid, earned*9/8) }

// lift is for a time in which there are no new events to delay.
func (l *leeway) lift() { l.rate = math.Inf(1) }
