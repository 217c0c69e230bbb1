package order

import (
	"time"

	"github.com/tallyway/tallylog/internal/loop"
)

const (
	// A block costs every broker the same votes, syncs and signatures whatever it orders, so the
	// gap from one proposal to the next bounds that cost. An event waits for half of it on
	// average, unless the cluster is quiet or a height takes longer anyway.
	minGap, maxGap = 8 * time.Millisecond, 40 * time.Millisecond
	// A height's messages queue for about one and a half round trips. A gap of gapPerQueue
	// times a round trip's queueing leaves the queues time to empty between heights.
	gapPerQueue = 4
	// voteGap is well under minGap, so that an honest leader's proposal seldom waits for it.
	voteGap = 5 * time.Millisecond
	// reportMargin allows for a late timer, so that a report is not just too late for its block.
	reportMargin = time.Millisecond
)

// schedule is when the steps towards a block may be taken, counted from the last proposal.
type schedule struct {
	// report is when brokers tell the leader what they hold. It is zero if heights are slower than the pace.
	report time.Duration
	// vote is the earliest that a follower takes a proposal. Members' shares of requests are
	// for each block, so a hostile leader must not be able to multiply blocks.
	vote    time.Duration
	propose time.Duration
}

// scheduleFor sets the pace of blocks. The lead is the time that a proposal takes to reach a
// follower and its report to come back, and queueing is a round trip's time above its least.
func scheduleFor(lead, queueing time.Duration) schedule {
	gap := min(max(gapPerQueue*queueing, minGap), maxGap)
	return schedule{report: max(gap-lead-reportMargin, 0), vote: voteGap, propose: gap}
}

// pace holds the schedule that follows the last proposal.
type pace struct {
	schedule
	since time.Duration
	alarm *loop.Alarm
}

// restartPace follows a height's first proposal, or its decision if this broker saw none.
func (o *Order) restartPace() {
	// Liars may look quick to followers and slow from here, so only f+1 brokers' queueing is sure to be allowed for.
	queueing := o.ranked(o.state.Cluster().Witnesses(), 0, (*delays).queueing)
	o.pace.since, o.pace.schedule = o.clock.now(), scheduleFor(o.quorumDelay((*delays).typical)/4, queueing)
}

// until returns what is left of a part of the schedule.
func (o *Order) until(step time.Duration) time.Duration {
	return max(o.pace.since+step-o.clock.now(), 0)
}

// reached reports whether a part of the schedule has passed. If not, the loop is woken when it has.
func (o *Order) reached(step time.Duration) bool {
	wait := o.until(step)
	if wait > 0 && !o.pace.alarm.IsSet() {
		o.pace.alarm.Within(wait)
	}
	return wait == 0
}
