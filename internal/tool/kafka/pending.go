package kafka

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
)

// pending has, for each lane that a consumer of this member's may have owned, the first offset that it could still commit.
type pending map[int]uint64

func (c *catalog) describePending(ctx context.Context, topic string) (pending, error) {
	info, err := c.info.since(ctx, time.Now())
	if err != nil {
		return nil, err
	}
	first := pending{}
	for _, g := range info.Groups {
		if g.Topic != topic || !slices.Contains(g.Members, "*") && !slices.Contains(g.Members, c.client.Member()) {
			continue
		}
		group, err := c.client.DescribeGroup(ctx, g.Name)
		if errors.Is(err, tallylog.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		for _, l := range group.Lanes {
			if offset, ok := first[l.Lane]; l.Epoch > 0 && (!ok || l.Committed < offset) {
				first[l.Lane] = l.Committed
			}
		}
	}
	return first, nil
}

// withoutEpoch returns those of a lane's events that may be served with no epoch now. If more
// may be later, it reports a doubt, since nothing wakes the fetch for that.
func (c call) withoutEpoch(w wanted, events []tallylog.Record) (_ []tallylog.Record, doubt bool) {
	since, on := c.peer.OnProbation(w.topic.name, w.lane, w.offset)
	if !on {
		return events, false
	}
	lanes, asking := w.topic.pending.latest(since)
	if asking != nil {
		return nil, true
	}
	first, owned := lanes[w.lane]
	if !owned || w.offset < first && uint64(len(events)) <= first-w.offset {
		return events, false
	}
	w.topic.pending.latest(time.Now().Add(-rangesRenewal))
	return events[:max(first, w.offset)-w.offset], true
}
