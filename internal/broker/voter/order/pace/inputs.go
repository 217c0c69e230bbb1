package pace

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/protocol/tempo"
)

const (
	// A timer is up to timerSlack late on a machine with time to spare. One long pause,
	// as for a garbage collection, counts for no more than maxSample.
	timerSlack, maxSample = 1500 * time.Microsecond, 5 * time.Millisecond
	samplesAveraged       = 64
)

// Lateness tells from the loop's ticks whether its machine is short of processors.
// Queues cannot: a full link makes them too, and fewer blocks do not relieve that.
type Lateness struct {
	late measure.Average[time.Duration] // past timerSlack
}

// Add takes how late one tick was. That does not count while robbed, which may be nil, says that the
// machine's host is the cause: fewer blocks would free nothing, and only add to each wait.
func (l *Lateness) Add(late time.Duration, robbed func() bool) {
	if late <= timerSlack || robbed != nil && robbed() {
		late = timerSlack
	}
	l.late.Add(min(late-timerSlack, maxSample), samplesAveraged)
}

// Mean is that of recent ticks.
func (l *Lateness) Mean() time.Duration { return l.late.Mean }

// Claimed bounds the Mean that a peer says it has.
func Claimed(lateness time.Duration) time.Duration { return min(max(lateness, 0), maxSample) }

// recountEvery is the blocks between two counts of the workers, who may be thousands.
const recountEvery = 16

// Audience follows how many workers blocks feed. It may be read from any goroutine.
type Audience struct {
	workers      atomic.Int64
	live, blocks int
}

// Fed takes the workers after an executed block, and how many lanes that gave events. The f members
// with the most workers count as the next. Calls must not overlap.
func (a *Audience) Fed(faulty int, workers group.Workers, lanes int) {
	if a.blocks++; a.blocks%recountEvery == 1 {
		counts := map[wire.MemberID]float64{}
		for w := range workers.All() {
			counts[w.Member]++
		}
		a.live = int(tempo.Modest(faulty, slices.Collect(maps.Values(counts))))
	}
	a.workers.Store(max(int64(min(a.live, lanes)), a.workers.Load()*15/16))
}

// Size is the workers that a recent block fed.
func (a *Audience) Size() int { return int(a.workers.Load()) }
