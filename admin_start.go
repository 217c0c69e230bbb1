package tallylog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// checkStarts refuses a configuration with a new group whose start a lane does not hold now, or whose end retention has passed.
// Votes are counted ahead of execution, which alone knows the lanes, so brokers cannot refuse one for that.
func (a Admin) checkStarts(ctx context.Context, current *identity.Cluster, next *wire.Cluster) error {
	var parts []*wire.Group
	for _, g := range next.GetGroups() {
		if current.Group(g.Name) == nil && len(g.MoreTopics) > 0 {
			if err := checkSplits(ctx, a.client, current, g); err != nil {
				return err
			}
		}
		parts = append(parts, identity.PartsOf(g)...)
	}
	for _, g := range parts {
		until := identity.BoundsOf(g).Until
		if len(g.Start)+len(until) == 0 || current.Group(g.Name) != nil {
			continue
		}
		if err := a.client.conn.Core.Trust.TakesWork(); err != nil { // those rules would move a start that a lane does not hold
			return invalid(err)
		}
		lanes := &wire.TopicInfo{}
		if topic := current.Topic(wire.TopicID(g.Topic)); topic != nil {
			o, err := a.client.conn.CurrentOutline(ctx, topic.Name)
			switch {
			case errors.Is(err, ErrDenied):
				continue // a member votes on topics that it may not see, and execution checks
			case err != nil:
				return client.Unasked(err)
			}
			if lanes = o.Lanes.GetTopic(); o.Topic.Id != topic.Id || o.Topic.Lanes%topic.Lanes != 0 {
				return fmt.Errorf("%w: %w: topic %s, as group %s was to have it", ErrRefused, ErrHistoryLost, topic.Name, g.Name)
			}
			if len(g.Start) == 0 && group.Emptied(lanes.Starts, until) {
				return fmt.Errorf("%w: the events before the end of group %s are %w", ErrRefused, g.Name, ErrTrimmed)
			} else if len(g.Start) == 0 {
				continue
			}
			if err := a.client.lowerStarts(ctx, o, g.Start); errors.Is(err, ErrDenied) {
				clear(lanes.Starts) // only a reader can ask how far archives go
			} else if err != nil {
				return client.Unasked(err)
			}
		}
		for number := range max(len(g.Start), len(lanes.Ends)) {
			if start, first, end := lane.At(g.Start, number), lane.At(lanes.Starts, number), lane.At(lanes.Ends, number); start < first {
				return fmt.Errorf("%w: group %s is to start at offset %d of lane %d, which is %w: the lane starts at %d, so propose it again with a later start", ErrRefused, g.Name, start, number, ErrTrimmed, first)
			} else if start > end {
				return invalid(fmt.Errorf("group %s is to start at offset %d of lane %d, which ends at %d", g.Name, start, number, end))
			}
		}
	}
	return nil
}

// checkSplits refuses a new group that would read across a split which its topics did not have together.
func checkSplits(ctx context.Context, c *Client, current *identity.Cluster, g *wire.Group) error {
	topics := lane.TopicsOf(g)
	splits, starts := make([]lane.Splits, len(topics)), make([][]uint64, len(topics))
	for place, part := range identity.PartsOf(g) {
		topic := current.Topic(topics[place])
		if topic.GetFirstLanes() == 0 {
			continue
		}
		o, err := c.conn.CurrentOutline(ctx, topic.Name)
		if errors.Is(err, ErrDenied) {
			return nil // execution checks
		} else if err != nil {
			return client.Unasked(err)
		}
		if splits[place], starts[place] = o.Lanes.GetTopic().GetSplits(), part.Start; len(part.Start) == 0 {
			starts[place] = o.Lanes.GetTopic().GetStarts()
		}
	}
	if place := lane.SplitApart(splits, starts); place >= 0 {
		return invalid(fmt.Errorf("topic %s was split without the other topics of group %s, so a key's earlier events lie in lanes of different numbers: start the group after that split",
			current.Topic(topics[place]).Name, g.Name))
	}
	return nil
}

// lowerStarts moves an outline's starts toward some offsets, as far as brokers' archives go.
func (c *Client) lowerStarts(ctx context.Context, o blocking.Outline, wanted []uint64) error {
	q, starts := &wire.OffsetsQuery{Topic: o.Topic.Id, Archived: true}, o.Lanes.GetTopic().GetStarts()
	for number, start := range starts {
		if from := lane.At(wanted, number); from < start && o.Archived() {
			q.Lanes = append(q.Lanes, &wire.LaneRange{Lane: uint32(number), From: from, To: start})
		}
	}
	if q.Lanes == nil {
		return nil
	}
	found, err := c.conn.Ask(ctx, &wire.Query{Height: o.Lanes.Height, Question: &wire.Query_Offsets{Offsets: q}})
	for i, offset := range found.GetAnswer().GetOffsets() {
		starts[q.Lanes[i].Lane] = offset
	}
	if errors.Is(err, ErrTrimmed) {
		return nil
	}
	return err
}

// checkStart refuses a group whose start the first three rules moved into its lanes' ranges. Execution does that too,
// but not once a worker has joined under those rules. Until the first commit, the offsets and a whole ledger still show it.
func (c *Client) checkStart(ctx context.Context, g *wire.Group) error {
	if len(g.Start) == 0 || len(g.MoreTopics) > 0 {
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
		if group.VotedPast(g, lane, at) {
			continue
		}
		var committed bool
		err := c.scanRecords(ctx, HistoryFilter{Group: g.Name, GroupID: &id, FromHeight: 1}, wire.GroupRecord_COMMIT, func(*identity.Era, *wire.GroupRecord) bool {
			committed = true
			return false
		})
		if errors.Is(err, ErrTrimmed) || errors.Is(err, ErrLost) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrDenied) {
			return nil
		} else if err != nil || committed {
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
