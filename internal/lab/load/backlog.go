package load

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/devnet"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/clock"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

func uncommitted(l tallylog.GroupLane) bool { return l.Committed < l.End }

// AwaitDrained reports whether every group has committed all that was acknowledged by a time.
func AwaitDrained(ctx context.Context, client *tallylog.Client, s *scenario.Scenario, c *clock.Clock, by time.Duration) bool {
	ctx, cancel := c.Deadline(ctx, by)
	defer cancel()
	groups := slices.Clone(s.Groups)
	for next := s.LastAck(); len(groups) > 0 && c.Until(ctx, next); next = c.Now() + describeEvery {
		groups = slices.DeleteFunc(groups, func(g scenario.Group) bool {
			info, err := client.DescribeGroup(ctx, g.Name)
			return err == nil && !slices.ContainsFunc(info.Lanes, uncommitted)
		})
	}
	return len(groups) == 0
}

// readBacklog reads this process's share of what the groups have not committed by the end,
// so that the checker can tell a late event from a lost one. It gives up after the overtime.
func (p *process) readBacklog(ctx context.Context) error {
	s := p.Scenario
	ctx, cancel := p.Clock.Deadline(ctx, s.End()+s.Overtime.Duration)
	defer cancel()
	if !p.Clock.Until(ctx, s.LastAck()) {
		return nil
	}
	client, err := p.dial(ctx, 0)
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	if AwaitDrained(ctx, client, s, p.Clock, s.End()) {
		return nil
	}
	for _, g := range s.Groups {
		// There may be no quorum yet, or a last commit may have let retention pass the start.
		for err := p.readUncommitted(ctx, client, g.Name); err != nil; err = p.readUncommitted(ctx, client, g.Name) {
			if !p.Clock.Until(ctx, p.Clock.Now()+describeEvery) {
				// The group may have drained just now, and the servers gone. If not, the checker says so.
				slog.Warn("the overtime ended before the backlog was read", "group", g.Name, "error", err)
				return nil
			}
		}
	}
	return nil
}

func (p *process) readUncommitted(ctx context.Context, client *tallylog.Client, group string) error {
	info, err := client.DescribeGroup(ctx, group)
	if err != nil {
		return err
	}
	span := tallylog.Span{Topic: devnet.Topic, From: map[int]uint64{}, UntilEnd: true}
	for _, l := range info.Lanes {
		if p.Workers.has(l.Lane) && uncommitted(l) {
			span.Lanes, span.From[l.Lane] = append(span.Lanes, l.Lane), l.Committed
		}
	}
	if len(span.Lanes) == 0 {
		return nil
	}
	_, err = p.read(ctx, client, span, check.Owner{Worker: "backlog", BacklogOf: group})
	return err
}
