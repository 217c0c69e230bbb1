package tallylog

import (
	"context"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// ProposeAnyStart is Propose for a hostile admin, whose groups start where no lane has been.
func (a Admin) ProposeAnyStart(ctx context.Context, changes ...Change) (*Proposal, error) {
	if _, err := a.client.conn.Describe(ctx); err != nil {
		return nil, err
	}
	current := a.client.conn.Cluster()
	next, err := changed(current, changes)
	if err != nil {
		return nil, err
	}
	return a.propose(ctx, current, &wire.Propose{Next: next})
}

// CheckJoinableAt is a worker's look at a group, had that been approved with another start.
func (c *Client) CheckJoinableAt(ctx context.Context, name string, start ...uint64) error {
	_, err := c.checkJoinable(ctx, &wire.Group{Name: name, Start: start})
	return err
}

// HoldAfter is Hold, with something done between its look at the group and its join.
func (c *Client) HoldAfter(ctx context.Context, config HolderConfig, meanwhile func()) (*Holder, error) {
	group, err := c.awaitGroup(ctx, config.Group, config.Topic, false)
	if err != nil {
		return nil, err
	}
	meanwhile()
	return c.hold(ctx, config, group)
}
