package order

import (
	"time"

	"github.com/tallyway/tallylog/internal/loop"
	"github.com/tallyway/tallylog/internal/quorum"
)

const (
	sampleEvery = 10 * time.Millisecond
	// A timer is up to timerSlack late on a machine with time to spare. One long pause,
	// as for a garbage collection, counts for no more than maxSample.
	timerSlack, maxSample = 1500 * time.Microsecond, 5 * time.Millisecond
	samplesAveraged       = 128
	// easyLateness is more than a busy broker shows on a machine of its own.
	easyLateness = 40 * time.Microsecond
	// spacingPerLateness is high, so that work is spaced well before it queues.
	spacingPerLateness = 500
	maxShortage        = 40 * time.Millisecond
)

// lateness tells from a loop's timers whether its machine is short of processors.
// Queues cannot: a full link makes them too, and fewer blocks do not relieve that.
type lateness struct {
	mean time.Duration // past timerSlack
}

func (lt *lateness) watch(l loop.Loop) {
	last := l.Now()
	loop.Every(l, sampleEvery, func() {
		now := l.Now()
		sample := min(max(now.Sub(last)-sampleEvery-timerSlack, 0), maxSample)
		lt.mean, last = lt.mean+(sample-lt.mean)/samplesAveraged, now
	})
}

// shortage is the time to leave between blocks for want of processors, or zero. It goes by
// the median broker, so neither liars nor a few starved machines slow the cluster.
func (o *Order) shortage() time.Duration {
	all := make([]time.Duration, len(o.peers))
	for i, p := range o.peers {
		if p.id == o.self {
			all[i] = o.lateness.mean
		} else if p.link != nil {
			all[i] = min(max(p.link.lateness, 0), maxSample)
		}
	}
	return min(max(quorum.Median(all)-easyLateness, 0)*spacingPerLateness, maxShortage)
}
