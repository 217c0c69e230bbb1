package tallylog

import (
	"context"
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// checkStart refuses a group whose start the first three rules moved into its lanes' ranges. Execution does that too,
// but not once a worker has joined under those rules. Until the first commit, the offsets and a whole ledger still show it.
func (c *Client) checkStart(ctx context.Context, g *wire.Group) error {
	if len(g.Start) == 0 {
		return nil
	}
	described, err := c.describeGroup(ctx, g.Name)
	if errors.Is(err, ErrDenied) { // a join says better why
		return nil
	} else if err != nil {
		return err
	}
	info := described.GetGroup().GetInfo()
	id := info.GetIdentity().GetId()
	if id == 0 || id < described.Floor || len(g.Start) > len(info.GetLanes()) {
		return nil
	}
	for lane, start := range g.Start {
		at := info.Lanes[lane].Committed
		if at == start {
			continue
		}
		for _, err := range c.Ledger(ctx, HistoryFilter{Group: g.Name, GroupID: &id, FromHeight: id + 1}) {
			if errors.Is(err, ErrTrimmed) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrDenied) {
				return nil
			}
			return err
		}
		// The name may have passed to a group with another start.
		if _, err := c.conn.Describe(ctx); err != nil || !slices.Equal(c.conn.Cluster().Group(g.Name).GetStart(), g.Start) {
			return err
		}
		return client.RefusalError(group.StartMoved(g.Name, lane, start, at))
	}
	return nil
}
