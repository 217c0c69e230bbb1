package tallylog

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// DeclareLost proposes that the events which every broker lacks count as lost. Readers then get a record with
// [ErrLost] for each, and retention and backups go on. It does not go by the brokers of up to f members that it is
// to do without. An event that only those have is lost too, and no broker serves it again.
func (a Admin) DeclareLost(ctx context.Context, note string, without ...string) (*Proposal, error) {
	if _, err := a.client.conn.Describe(ctx); err != nil {
		return nil, client.Unasked(err)
	}
	current := a.client.conn.Cluster()
	for _, name := range without {
		if _, err := blocking.MemberNamed(current, name); err != nil {
			return nil, err
		}
	}
	report, err := a.client.conn.Health(ctx)
	if err != nil {
		return nil, client.Unasked(err)
	}
	gone, err := report.Lost(current, without)
	if err != nil {
		return nil, invalid(err)
	}
	next := control.Unchanged(current)
	identity.SetLost(next, gone)
	return a.propose(ctx, current, &wire.Propose{Next: next, Note: note})
}

// checkLost keeps an admin from approving a loss that the brokers do not bear out. Nobody could judge one by reading it.
func (a Admin) checkLost(ctx context.Context, proposed *wire.Cluster) error {
	current := a.client.conn.Cluster()
	if !slices.ContainsFunc(proposed.GetTopics(), func(t *wire.Topic) bool { return !bytes.Equal(t.Lost, current.Topic(wire.TopicID(t.Id)).GetLost()) }) {
		return nil
	}
	next, err := current.Instead(proposed)
	if err != nil {
		return invalid(err)
	}
	report, err := a.client.conn.Health(ctx)
	if err != nil {
		return client.Unasked(err)
	}
	if err := report.BearsOut(current, next.Lost()); err != nil {
		return fmt.Errorf("%w: %w: %w", ErrRefused, ErrConflict, err)
	}
	return nil
}
