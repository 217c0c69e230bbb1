package kafka

import (
	"context"
	"fmt"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// A grant stops short of the next event that the members have rejected. A consumer that goes back could still reach an earlier one.

// rejected returns the events that the members have voted a group past, in one of its topics.
func (c *catalog) rejected(ctx context.Context, group, topic string) (all []tallylog.Position, _ error) {
	if _, err := c.cluster(ctx); err != nil {
		return nil, err
	}
	for _, r := range c.boundsOf(group, topic).Rejections {
		all = append(all, tallylog.Position{Lane: int(r.Lane), Offset: r.Offset})
	}
	if len(identity.BoundsOf(blocking.Of(c.client).Cluster().Group(group)).Rejections) < identity.MaxVotedRejections { // so none has been taken off the list
		return all, nil
	}
	for r, err := range c.client.Rejected(ctx, tallylog.HistoryFilter{Group: group, Topic: topic}) {
		if err != nil {
			return nil, err
		}
		if r.Approvers != "" {
			all = append(all, tallylog.Position{Lane: r.Lane, Offset: r.Offset})
		}
	}
	return all, nil
}

type groupTopic struct{ group, topic string }

// shortOfRejected cuts some events that a group has committed.
func (c fetching) shortOfRejected(w wanted, group string, events []tallylog.Record) ([]tallylog.Record, error) {
	of := groupTopic{group, w.topic.name}
	if c.fetches.rejected[of] == nil {
		c.fetches.rejected[of] = &cached[[]tallylog.Position]{timeout: c.Timeout, ask: func(ctx context.Context) ([]tallylog.Position, error) {
			return c.catalog.rejected(ctx, of.group, of.topic)
		}}
	}
	rejected, asking := c.fetches.rejected[of].latest(c.fetches.endsOf(w.topic).heldSince)
	if asking != nil {
		c.fetches.again.Reset(strayPoll)
		return nil, nil
	}
	for _, at := range rejected {
		if at.Lane == w.lane && at.Offset == w.offset {
			return nil, fmt.Errorf("the members have rejected offset %d of lane %d for group %s: seek past it, or read it under another client.id: %w",
				at.Offset, at.Lane, group, unreadable)
		} else if at.Lane == w.lane && at.Offset > w.offset {
			events = events[:min(uint64(len(events)), at.Offset-w.offset)]
		}
	}
	return events, nil
}
