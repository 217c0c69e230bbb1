package kafka

import (
	"context"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/groups"
)

// The ends of lanes that a consumer holds are asked for again after endsRenewal, and not used after endsMaxAge.
// Both count from the question, since its answer may have been long on its way.
const (
	endsRenewal = 500 * time.Millisecond
	endsMaxAge  = 2 * endsRenewal
)

// ends is what one connection's fetches have asked of one topic's ends. A client takes a fetch's high watermark
// for the lane's end, so the cluster is asked after the fetch has come. Any fetch may be the start of a read to the
// end, unless it is of lanes that its caller's consumers hold, and goes on from where the connection was in each.
type ends struct {
	topic *topic
	// held has where it is in those, of which it began on the last at heldSince.
	held      map[int]position
	heldSince time.Time
	// due is from when on a fetch wanted ends that have yet to come. Until they do, the cluster may be in an outage.
	due time.Time
}

type position struct {
	standing       groups.Standing
	epochs, offset uint64
}

// hold notes a fetch of a lane that is held.
func (e *ends) hold(lane int, at position, came time.Time) {
	if e.held[lane] != at {
		e.held[lane], e.heldSince = at, came
	}
}

// pass notes that some of a lane's events are being sent.
func (e *ends) pass(lane, count int) {
	if at, ok := e.held[lane]; ok {
		at.offset += uint64(count)
		e.held[lane] = at
	}
}

// ask starts on a fetch's ends, so that those of its topics come together.
func (e *ends) ask(came time.Time, held bool) {
	if held {
		e.topic.ranges.latest(came.Add(-endsRenewal))
		came = e.heldSince
	}
	e.topic.ranges.latest(came)
}

// get returns a fetch's ends. If they do not come within its wait, it returns the last that it had, if any, as stale.
func (e *ends) get(ctx context.Context, came time.Time, wait time.Duration, held bool) (ranges []tallylog.LaneRange, stale bool, err error) {
	waiting, cancel := context.WithDeadline(ctx, came.Add(wait))
	defer cancel()
	all, oldest := &e.topic.ranges, came
	if held {
		oldest = came.Add(-min(came.Sub(e.heldSince), endsMaxAge))
	}
	if e.due.IsZero() {
		e.due = oldest
	}
	if ranges, err = all.since(waiting, e.due); err == nil {
		if e.due = (time.Time{}); all.lastTook() > wait {
			waiting = ctx // the cluster answers, but so slowly that the client would otherwise never be served
		}
		ranges, err = all.since(waiting, oldest)
	}
	if err != nil && ofTopics.of(err) == ofTopics.trouble {
		return ranges, true, nil
	}
	return ranges, false, err
}
