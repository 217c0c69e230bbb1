package tallylog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Before the fourth rules, execution moves a new group's start into each lane's range. Until a worker
// joins, the group's offsets show that. So clients look before they join, and take such a group for one that never began.

// mayHaveMoved reports whether a group's start may have been moved, given a configuration that may be old.
func mayHaveMoved(known *identity.Cluster, name string) bool {
	g := known.Group(name)
	return known.Rules() < identity.FourthRules || g == nil || len(g.Start) > 0
}

// checkJoinable refuses a group that a worker must not join, since its start was moved. It returns the id of the one that it checked.
func (c *Client) checkJoinable(ctx context.Context, g *wire.Group) (id uint64, err error) {
	if len(g.Start) == 0 {
		return 0, nil
	}
	described, err := c.describeBegunGroup(ctx, g.Name)
	if err == nil {
		err = c.checkUncommitted(ctx, g, described)
	}
	if errors.Is(err, ErrDenied) { // a join says better why
		err = nil
	}
	return described.GetGroup().GetInfo().GetIdentity().GetId(), err
}

// checkUncommitted is for a group that has had a worker. That may be one which found out only after its join,
// and stopped. Until the first commit the offsets still show the move, and a whole ledger shows that there was none.
func (c *Client) checkUncommitted(ctx context.Context, g *wire.Group, described *wire.Result) error {
	info := described.GetGroup().GetInfo()
	id := info.GetIdentity().GetId()
	if id == 0 || id < described.Floor || len(g.Start) != len(info.GetLanes()) {
		return nil
	}
	for lane, start := range g.Start {
		if at := info.Lanes[lane].Committed; at != start {
			for _, err := range c.Ledger(ctx, HistoryFilter{Group: g.Name, GroupID: &id, FromHeight: id + 1}) {
				if errors.Is(err, ErrTrimmed) {
					return nil
				}
				return err
			}
			return client.RefusalError(group.StartMoved(g.Name, lane, start, at))
		}
	}
	return nil
}

// describeBegunGroup is describeGroup, but refuses a group whose start was moved.
func (c *Client) describeBegunGroup(ctx context.Context, name string) (*wire.Result, error) {
	for {
		known := c.conn.Cluster()
		described, err := c.describeGroup(ctx, name)
		info := described.GetGroup().GetInfo()
		if err != nil || !mayHaveMoved(known, name) || showsWork(info) {
			return described, err
		}
		// The name may pass to a group with another start, before the description or after.
		if _, err := c.conn.Describe(ctx); err != nil {
			return nil, err
		}
		if c.conn.Cluster().Version() == known.Version() {
			return described, c.checkStart(ctx, known.Group(name), described)
		}
	}
}

// showsWork reports whether a description alone shows that its group has had a worker.
// One that follows another of its name starts with that one's highest epoch in every lane.
func showsWork(info *wire.GroupInfo) bool {
	return len(info.GetWorkers()) > 0 || slices.ContainsFunc(info.GetLanes(), func(l *wire.GroupLaneInfo) bool {
		return l.Epoch != info.Lanes[0].Epoch || l.Epoch > 0 && info.GetIdentity().GetFollows() == 0
	})
}

func (c *Client) checkStart(ctx context.Context, g *wire.Group, described *wire.Result) error {
	info := described.GetGroup().GetInfo()
	for lane, start := range g.GetStart() {
		l := info.Lanes[lane]
		if l.Committed == start {
			continue
		}
		moved := client.RefusalError(group.StartMoved(g.Name, lane, start, l.Committed))
		if l.Epoch == 0 {
			return moved
		}
		// Its epochs may be inherited. Brokers know, unless they are of an earlier release.
		_, err := c.conn.Ask(ctx, &wire.Query{Height: described.Height, Question: &wire.Query_StartOf{StartOf: g.Name}})
		if !errors.Is(err, ErrInvalid) {
			return err
		}
		for _, err := range c.Moves(ctx, HistoryFilter{Group: g.Name, GroupID: new(info.GetIdentity().GetId())}) {
			return err
		}
		return fmt.Errorf("%w; if it has had a worker, no record of that is kept, so upgrade the brokers, which can then tell", moved)
	}
	return nil
}
