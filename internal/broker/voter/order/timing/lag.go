package timing

import (
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
)

const (
	// A timer is up to timerSlack late on a machine with time to spare. One long pause, as for a
	// garbage collection, counts for no more than maxSurprise over twice the mean.
	timerSlack, maxSurprise = 1500 * time.Microsecond, 5 * time.Millisecond
	lagTicks                = 64
)

// Lag is how late a broker's timers are. It has no bound while that lasts, so a very crowded machine stands out among crowded ones.
type Lag struct {
	late measure.Average[time.Duration] // past timerSlack
}

// Add takes how late one tick was.
func (l *Lag) Add(late time.Duration) {
	l.late.Add(min(max(late-timerSlack, 0), 2*l.late.Mean+maxSurprise), lagTicks)
}

// Mean is that of the last few seconds.
func (l *Lag) Mean() time.Duration { return l.late.Mean }
