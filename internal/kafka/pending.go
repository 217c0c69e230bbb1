package kafka

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
)

// pending is what this member's consumers could still commit of a topic.
type pending struct {
	groups []string       // that they may join
	first  map[int]uint64 // the first such offset, for each lane that one may have owned
}

func (c *catalog) describePending(ctx context.Context, topic string) (pending, error) {
	info, err := c.info.since(ctx, time.Now())
	if err != nil {
		return pending{}, err
	}
	p := pending{first: map[int]uint64{}}
	for _, g := range info.Groups {
		if g.Topic != topic || !slices.Contains(g.Members, "*") && !slices.Contains(g.Members, c.client.Member()) {
			continue
		}
		group, err := c.client.DescribeGroup(ctx, g.Name)
		if errors.Is(err, tallylog.ErrNotFound) {
			continue
		} else if err != nil {
			return pending{}, err
		}
		p.groups = append(p.groups, g.Name)
		for _, l := range group.Lanes {
			if offset, ok := p.first[l.Lane]; l.Epoch > 0 && (!ok || l.Committed < offset) {
				p.first[l.Lane] = l.Committed
			}
		}
	}
	return p, nil
}

// withoutEpoch returns those of a lane's events that may be served with no epoch now. If more
// may be later, it reports a doubt, since nothing wakes the fetch for that.
func (c call) withoutEpoch(w wanted, events []tallylog.Record) (_ []tallylog.Record, doubt bool, err error) {
	known, asking := w.topic.pending.latest(time.Time{})
	if asking != nil {
		return nil, true, nil // the probation must not end while the topic's groups are unknown
	}
	since, on := c.peer.OnProbation(w.topic.name, known.groups, w.lane, w.offset)
	if !on {
		return events, false, nil
	}
	if known, asking = w.topic.pending.latest(since); asking != nil {
		return nil, true, nil
	}
	first, owned := known.first[w.lane]
	if !owned || w.offset < first && uint64(len(events)) <= first-w.offset {
		return events, false, nil
	}
	w.topic.pending.latest(time.Now().Add(-rangesRenewal))
	if len(events) > 0 && w.offset >= first {
		err = c.peer.Withhold(w.topic.name, w.lane, w.offset)
	}
	return events[:max(first, w.offset)-w.offset], true, err
}
