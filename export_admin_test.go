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
