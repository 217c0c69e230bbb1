package kafka

import (
	"context"
	"time"

	"github.com/tallyway/tallylog"
)

// The ends of lanes that a consumer holds are asked for again after endsRenewal, and not used after endsMaxAge.
const (
	endsRenewal = 500 * time.Millisecond
	endsMaxAge  = 2 * endsRenewal
)

// ends is what one connection's fetches have asked of one topic's ends. A client takes a fetch's high watermark
// for the lane's end, so the cluster is asked after the fetch has come. Any fetch may be the start of a read to the
// end, unless it is of lanes that its caller's consumers hold, and the connection has fetched them before.
type ends struct {
	topic *topic
	// epochs has those in which it has fetched held lanes, of which it began on the last at heldSince.
	epochs    map[int]uint64
	heldSince time.Time
	// due is when a fetch came whose ends have yet to. Until they do, the cluster may be in an outage.
	due time.Time
}

// hold notes a fetch of a lane that is held.
func (e *ends) hold(lane int, epoch uint64, came time.Time) {
	if e.epochs[lane] != epoch {
		e.epochs[lane], e.heldSince = epoch, came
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
	all := &e.topic.ranges
	if held {
		if ranges, err = all.since(waiting, e.heldSince); err == nil {
			ranges, err = all.recent(waiting, endsMaxAge)
		}
	} else {
		if e.due.IsZero() {
			e.due = came
		}
		if ranges, err = all.since(waiting, e.due); err == nil {
			if e.due = (time.Time{}); all.lastTook() > wait {
				waiting = ctx // the cluster answers, but so slowly that the client would otherwise never be served
			}
			ranges, err = all.since(waiting, came)
		}
	}
	if err != nil && ofTopics.of(err) == ofTopics.trouble {
		return ranges, true, nil
	}
	return ranges, false, err
}
