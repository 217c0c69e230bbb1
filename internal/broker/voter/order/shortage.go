package order

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/host/measure"
)

const (
	// A timer is up to timerSlack late on a machine with time to spare. One long pause,
	// as for a garbage collection, counts for no more than maxSample.
	timerSlack, maxSample = 1500 * time.Microsecond, 5 * time.Millisecond
	samplesAveraged       = 64
)

// lateness tells from the loop's ticks whether its machine is short of processors.
// Queues cannot: a full link makes them too, and fewer blocks do not relieve that.
type lateness struct {
	measure.Average[time.Duration] // past timerSlack
}

func (l *lateness) add(late time.Duration) {
	l.Add(min(max(late-timerSlack, 0), maxSample), samplesAveraged)
}

// medianLateness is moved neither by liars nor by a few starved machines.
func (o *Order) medianLateness() time.Duration {
	all := make([]time.Duration, len(o.peers))
	for i, p := range o.peers {
		if p.id == o.self {
			all[i] = o.lateness.Mean
		} else if p.link != nil {
			all[i] = min(max(p.link.lateness, 0), maxSample)
		}
	}
	return quorum.Median(identity.Counted(o.seating, all))
}
