package order

import (
	"time"

	"github.com/tallyway/tallylog/internal/loop"
)

// rest spaces a leader's blocks while brokers are short of processors. Otherwise blocks
// follow each other at once, and with the deliveries that follow them take all that there is.
type rest struct {
	since time.Duration // the last proposal
	alarm *loop.Alarm
}

// rested reports whether the leader may propose now. If not, it is woken when it may.
// Followers allow it no time for this, so it stays within what they accept of any leader.
func (o *Order) rested() bool {
	r := &o.rest
	left := func(gap time.Duration) time.Duration { return r.since + gap - o.clock.now() }
	wait := left(o.shortage())
	if wait > 0 {
		// Liars may look quick to followers and slow from here, so only f+1 brokers' delay is sure to be allowed.
		wait = min(wait, left(o.rankedDelay(o.state.Cluster().Witnesses(), (*delays).typical)*3/2+slowMargin))
	}
	if wait > 0 && !r.alarm.IsSet() {
		r.alarm.Within(wait)
	}
	return wait <= 0
}
