package fetch

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch/sources"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// Old events come from disks, and only as fast as each broker has room for them. So sources
// send them lane by lane and out of step, and a spare would do no better.
const (
	// backlogPatience is how long an old event may lack copies, and flowingPatience the same
	// while other old events are being verified.
	backlogPatience = 500 * time.Millisecond
	flowingPatience = 2 * time.Second
	// liveSpan is the most block time that a source's unverified events cover, if they are new.
	liveSpan = 2 * time.Second
	// lastStretch is how long the other sources have to reach a lane's end, once the first has.
	lastStretch = 5 * time.Second
	// handoffCost bounds what a lane gathers while it changes hands. That is read like a backlog, but is none.
	handoffCost = delivery.FrameCost / 2
)

// live reports whether the source is sending the lane's newest events, not a backlog.
func (t *track) live() bool {
	claim := t.Pending()
	if c := t.cursor; claim != nil && claim.Latest && c.flowing && !c.behind(claim.Arrived) {
		return true // however long the others take, or one slow source would turn the lane into a backlog, and be excused
	}
	return claim != nil && t.Span() <= liveSpan && (claim.Latest || t.LastAtBlock() && t.Ahead() < handoffCost)
}

// live takes any one source's word, so that liars cannot buy themselves time.
func (c *cursor) live() bool { return slices.ContainsFunc(c.tracks, (*track).live) }

func (c *cursor) awaitsOldEvents() bool {
	return !c.live() && slices.ContainsFunc(c.tracks, func(t *track) bool { return t.Pending() != nil })
}

// behind reports whether the lane is catching up.
func (c *cursor) behind(now time.Time) bool { return now.Before(c.behindUntil) }

// surveyBacklog takes no lane that is behind at just one survey for a backlog, since a takeover is not.
func (f *Fetcher) surveyBacklog(now time.Time) {
	// A liar can claim old events of any lane, so claims count only while some are being verified.
	borneOut := now.Sub(f.choice.backlogAt) < flowingPatience
	behind := quorum.Count(f.cursors, func(c *cursor) bool { return c.behind(now) || borneOut && c.awaitsOldEvents() })
	if behind > 0 && f.choice.lanesBehind > 0 {
		f.choice.catchingUpUntil = now.Add(lastStretch)
	}
	f.choice.lanesBehind = behind
}

// noteBacklog is called after each release.
func (c *cursor) noteBacklog(cost uint64, sentLive bool, now time.Time) {
	handedOver := !c.flowing && cost < handoffCost
	c.flowing, c.movedAt, c.fetcher.choice.flowing = true, now, true
	switch {
	case slices.ContainsFunc(c.tracks, (*track).EndsAtBlock):
		c.behindUntil = time.Time{}
	case !sentLive && handedOver:
		c.fetcher.choice.backlogAt = now
	case !sentLive:
		c.behindUntil, c.fetcher.choice.backlogAt = now.Add(lastStretch), now
	}
}

// patience is how long the lane's next event may lack copies.
func (c *cursor) patience(now time.Time) time.Duration {
	f := c.fetcher
	switch {
	case c.live() && !c.behind(now) && f.shortOfRoom(now):
		return max(f.patience(), min(2*f.choice.delay, flowingPatience)) // most spares would be as late
	case c.live() && !c.behind(now):
		return f.patience()
	case c.behind(now) || now.Sub(f.choice.backlogAt) < flowingPatience:
		return max(flowingPatience, f.patience())
	case !c.flowing && len(f.active) < f.cluster().Quorum() && !f.conditions.Delayed():
		// It may have just changed hands. Among n-f sources, no liars can hold it up.
		return f.patience()
	}
	return max(f.patience(), backlogPatience)
}

// lastMoved is when a wait begins to count. Where a spare takes room, only a standstill brings one, and slowness brings a race.
// Brokers that ration old events take a consumer's lanes in turn, so there it is enough that some lane moves.
func (c *cursor) lastMoved(now time.Time) time.Time {
	switch f := c.fetcher; {
	case !c.live() && f.choice.rationed:
		return sources.Later(c.movedAt, f.choice.backlogAt)
	case !c.live() || c.behind(now) || f.shortOfRoom(now):
		return c.movedAt
	}
	return time.Time{}
}

// waitedSince is how much of the time since then is not excused.
func (c *cursor) waitedSince(since, now time.Time) time.Duration {
	return now.Sub(c.fetcher.conditions.Unexcused(sources.Later(since, c.excusedUntil)))
}
