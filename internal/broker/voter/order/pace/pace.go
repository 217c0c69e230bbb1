// Package pace says when a broker may report, vote and propose. It has no loop, clock or connection:
// the caller tells it of each height's first proposal, passes the time, and sets its own alarm.
package pace

import (
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order/timing"
)

// Pace holds the schedule that follows the last proposal.
type Pace struct {
	Schedule
	since  time.Duration
	before time.Duration // the proposal before that
	braked time.Duration // the brake in force
	apart  bool
}

// Restart follows a height's first proposal, or its decision if this broker saw none.
func (p *Pace) Restart(now time.Duration, c Conditions, brake time.Duration) {
	p.before, p.since, p.Schedule = p.since, now, c.schedule()
	p.apart = p.Report > 0 && p.Ahead > 0 && c.height() > p.Propose
	// The backlog dips whenever execution gets through a batch, so the brake is let off by degrees.
	p.braked = max(brake, min(p.braked*7/8, (p.braked+maxBrake)/2))
	p.Vote = max(p.Vote, p.braked)
}

// Since returns when the last proposal was.
func (p *Pace) Since() time.Duration { return p.since }

// Until returns what is left of a part of the schedule.
func (p *Pace) Until(now, step time.Duration) time.Duration { return max(p.since+step-now, 0) }

// OwesReport reports whether a broker that last reported at some time has one to make for the next block.
func (p *Pace) OwesReport(sent time.Duration) bool { return p.Report > 0 && sent < p.since+p.Report }

// UntilReport is what is left until the report, or zero once a whole block has gone by without one. Each
// proposal starts the schedule again, so a hasty leader could otherwise put reports off.
func (p *Pace) UntilReport(now, sent time.Duration) time.Duration {
	if sent < p.before {
		return 0
	}
	return p.Until(now, p.Report)
}

// ReportsApart reports whether the next block is likely to go ahead of this one's decision. A report that waited
// for an ACCEPT would then miss it.
func (p *Pace) ReportsApart() bool { return p.apart }

// Confidence is how long only the leader may have a report, which is until the next proposal should have come.
func (p *Pace) Confidence() time.Duration {
	if p.ReportsApart() {
		return p.Ahead + reportMargin
	}
	return p.Propose
}

// TakesReport reports whether a vote should carry the news of a broker that last reported at some time.
func (p *Pace) TakesReport(now, sent time.Duration) bool {
	return p.UntilReport(now, sent) == 0 && (p.OwesReport(sent) || !p.ReportsApart())
}

// VoteTime is what a vote takes with such a sync. A height has three, so the brake counts as a third of each, and no leader is blamed for it.
func (p *Pace) VoteTime(sync time.Duration) time.Duration { return sync + p.braked/3 }

// Brake keeps agreement from outrunning execution, given how long blocks wait for that and what each takes. Followers
// apply it, so a hostile leader cannot skip it, and it slows blocks only once more than f brokers do.
func Brake(backlog, blockTime time.Duration) time.Duration {
	// A longer brake would only hold up the others while this broker catches up, unless its blocks cost more than that.
	most := min(max(maxBrake, 2*blockTime), timing.MaxDelay)
	return min(max(backlog-easyBacklog, 0)/backlogPerBrake, most)
}
