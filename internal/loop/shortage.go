package loop

import "time"

const (
	sampleEvery = 20 * time.Millisecond
	// A timer is up to slack late on a machine with time to spare. One long pause, as for a
	// garbage collection, counts for no more than maxSample.
	slack, maxSample = 1500 * time.Microsecond, 8 * time.Millisecond
	samplesAveraged  = 64
	// spacingPerLateness is high, so that work is spaced well before it queues.
	spacingPerLateness = 40
	maxShortageSpacing = 40 * time.Millisecond
)

// Shortage tells from how late a loop's timers run whether its machine is short of
// processors. Queues alone cannot: a full link makes them too, and larger batches
// do not relieve that. Use it only on its loop.
type Shortage struct {
	lateness time.Duration // past slack, on average
}

// WatchShortage starts measuring, for as long as l runs.
func WatchShortage(l Loop) *Shortage {
	s, last := &Shortage{}, l.Now()
	Every(l, sampleEvery, func() {
		now := l.Now()
		sample := min(max(now.Sub(last)-sampleEvery-slack, 0), maxSample)
		s.lateness, last = s.lateness+(sample-s.lateness)/samplesAveraged, now
	})
	return s
}

// Spacing is the time to leave between pieces of work that cost less when joined.
// It is about zero while the machine keeps up.
func (s *Shortage) Spacing() time.Duration {
	return min(s.lateness*spacingPerLateness, maxShortageSpacing)
}
