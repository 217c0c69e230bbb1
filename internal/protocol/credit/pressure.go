package credit

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/host/fair"
)

const (
	// Bundles count as delayed once they take easyQueueing longer than twice their least time.
	// Members that send far more than the rest are held from there on.
	easyQueueing = 30 * time.Millisecond
	// MaxQueueing is the queueing from which all are held.
	MaxQueueing = 150 * time.Millisecond
	// Silence is how long a bundle may be missing before it is sent a second time. A full window is
	// no fault, so this must be longer than the queue that grants allow.
	Silence = MaxQueueing + 100*time.Millisecond
	// MinWindow keeps a slow cluster going, and is what it starts from after a stall.
	MinWindow = 4 << 20
	// floodFactor times what all but the f busiest members have in flight is no flood either.
	// It leaves room for one member of seven to send half of all traffic.
	floodFactor = 2.75
	// StartGrant is what a stream may send before its rate has earned more: a bundle on its way, and the next.
	StartGrant = 2 * MinGrant
	// headway is what it may send beyond what it has earned. All of that queues on a full link, unseen.
	headway = MinGrant / 2
	// MinGrant is what a relay may always have outstanding, so that liars and one broken link cannot stop a stream.
	MinGrant = 256 << 10
)

// pressure is what a receiver knows of its own progress.
type pressure struct {
	rate  float64       // bytes executed in a second
	least time.Duration // from a bundle's arrival to its execution
	// demands are the bytes that each member has in flight. Up to faulty of them may be
	// floods, unless there is no other sender for them to delay.
	demands []float64
	faulty  int
}

// patience is the time that a bundle may take, given the least and the queueing that is allowed.
func patience(least, queueing time.Duration) time.Duration { return 2*least + queueing }

// size returns the bytes that may be in flight. By Little's law, a rate times a delay keeps
// the wait to that delay whichever resource is short, and grows for as long as there is less.
func (p pressure) size() float64 {
	easy := max(p.innocent(), p.rate*patience(p.least, easyQueueing).Seconds())
	return max(MinWindow, min(easy, p.rate*patience(p.least, MaxQueueing).Seconds()))
}

// innocent returns the most that can be in flight with no flood among it.
func (p pressure) innocent() float64 {
	var modest float64
	for _, demand := range slices.Sorted(slices.Values(p.demands))[:max(len(p.demands)-p.faulty, 0)] {
		modest += demand
	}
	return floodFactor * modest
}

// tolerance returns the most that a broker which is waiting for a payload takes of one member. If honest
// members are past its level too, the others' grants set their pace, and only a flood is worth holding.
func (p pressure) tolerance(level float64) float64 {
	if quorum.Count(p.demands, func(demand float64) bool { return demand > level }) <= max(p.faulty, 1) {
		return level
	}
	return max(level, fair.Level(p.innocent(), p.demands))
}

// share returns the most that one member may have, when the window is split max-min fairly.
func (p pressure) share() float64 { return fair.Level(p.size(), p.demands) }

// grant returns what one of a member's streams may have sent and not yet executed. The receiver
// cannot see what queues on a full link, so the stream's own rate bounds its part too.
func grant(part, rate float64, least time.Duration) int64 {
	return int64(min(part, max(StartGrant, headway+rate*patience(least, MaxQueueing).Seconds())))
}

// ProducerGrant splits a relay's window for one member max-min fairly among its producers, given the bytes
// that each has there. They get up to ahead more, so that the next bundles are waiting when results free some.
func ProducerGrant(window, ahead int, demands []float64) int {
	return int(fair.Level(float64(window+min(window, ahead)), demands))
}
