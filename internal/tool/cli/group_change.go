package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

func groupFlags(cmd *cobra.Command, g *tallylog.GroupConfig) {
	f := cmd.Flags()
	f.StringSliceVar(&g.Members, "members", nil, "the `MEMBERS` that may work in it, or '*' for all")
	// Digest cut p99 by a quarter in one run, but weakens what a commit shows, so it is off. It suits workers
	// whose links are the limit. See journal/decisions/measurement.md.
	f.StringVar(&g.Copies, "copies", "", "full, or digest: a third of the traffic, but a broker in league with a worker can stand in for its receipt")
	f.DurationVar(&g.SessionTimeout.Duration, "session-timeout", 0, "how long a silent worker keeps its lanes")
	f.DurationVar(&g.HandoffDeadline.Duration, "handoff-deadline", 0, "how long an owner may take to give up a lane")
	f.DurationVar(&g.StallAge.Duration, "stall-age", 0, "how old an uncommitted event may get before its lane moves")
	f.Uint32Var(&g.MayStall, "may-stall", 0, "how many of its members may be hostile; 0 for f and every participant that has a worker")
	// It lets Kafka programs seek forward (gain not measured). It is off, since one stray seek skips payments
	// for every member. It suits programs that keep offsets elsewhere. See journal/decisions/kafka.md.
	f.BoolVar(&g.AllowSkips, "allow-skips", false, "let Kafka consumers seek past uncommitted events, which are then listed as rejected")
}

// groupStart is where a new group begins.
type groupStart struct {
	offset offsetFlag
	since  timeFlag
	lanes  laneOffsetsFlag
}

func (a *app) groupCreate() *cobra.Command {
	var group tallylog.GroupConfig
	var start groupStart
	var until timeFlag
	cmd := &cobra.Command{
		Use:   "create GROUP --topic TOPIC... (--members MEMBERS | --own)",
		Short: "Propose a new group, from the oldest kept events or any later place",
		Example: `  tallylog group create audit --topic payments --members bank-0
  tallylog group create replay --topic payments --members '*' --since 2h
  tallylog group create netting --topic orders --topic cancellations --members '*'
  tallylog group create bank-0/fraud --topic payments --own`,
		Args: arguments(1),
	}
	cmd.Flags().StringSliceVar(&group.Topics, "topic", nil, "the `TOPIC` that it works on; with several, a block's events come in this order")
	require(cmd, "topic")
	groupFlags(cmd, &group)
	// It saves a vote, and an idle group then stops nobody's events. It is off, since such a group can miss events.
	// It suits one member's analytics. See journal/decisions/own-groups.md.
	own := cmd.Flags().Bool("own", false, "make it at once, as MEMBER/NAME, for your member alone; retention will not wait for it")
	startFlags(cmd, &start.offset, &start.since)
	cmd.Flags().Var(&start.lanes, "lane-offsets", "start some lanes elsewhere: `LANE=OFFSET`,...")
	cmd.Flags().Var(&until, "until", "end before the first event appended from this "+timeUsage)
	return a.proposing(cmd, func(ctx context.Context, c *tallylog.Client, args []string) (tallylog.Change, error) {
		switch group.Name = args[0]; {
		case *own != (identity.OwnerOf(group.Name) != ""):
			return tallylog.Change{}, badInputf("a member's own group, for which retention does not wait, takes both --own and a name of the form MEMBER/NAME")
		case !*own && !cmd.Flags().Changed("members"):
			return tallylog.Change{}, badInputf("--members is required, unless the group is made with --own")
		case len(group.Topics) > 1 && start.lanes != nil:
			return tallylog.Change{}, badInputf("--lane-offsets is for a group of one topic: give one of several --since")
		}
		names := group.AllTopics()
		cuts := make([]tallylog.Cut, len(names))
		for i := 0; i < len(names) && !until.IsZero(); i++ {
			var err error
			if cuts[i], err = c.Cut(ctx, names[i], until.Time); err != nil {
				return tallylog.Change{}, err
			}
		}
		starts, err := start.resolveAll(ctx, c, names, cuts)
		if err != nil {
			return tallylog.Change{}, err
		} else if until.IsZero() {
			return tallylog.CreateGroup(group, starts), nil
		}
		return tallylog.CreateGroupUntil(group, starts, cuts[0], cuts[1:]...), nil
	})
}

// resolveAll is resolve for each of a group's topics. Their ends must be of one moment,
// or the group could get an event of one topic and miss a later event of another.
func (s *groupStart) resolveAll(ctx context.Context, c *tallylog.Client, topics []string, cuts []tallylog.Cut) (_ []uint64, err error) {
	if len(topics) > 1 && s.offset.fromEnd && cuts[0].Ends == nil {
		if cuts, err = tallylog.CutNow(ctx, c, topics...); err != nil {
			return nil, err
		}
	}
	starts := make([][]uint64, len(topics))
	for i, topic := range topics {
		if starts[i], err = s.resolve(ctx, c, topic, cuts[i].Ends); err != nil {
			return nil, err
		}
	}
	return lane.Joined(starts), nil
}

// resolve turns the start into offsets now, so that approvers see exactly what they sign.
// The last events are those before the group's own ends, if it has any.
func (s *groupStart) resolve(ctx context.Context, c *tallylog.Client, topic string, ends []uint64) ([]uint64, error) {
	if s.offset.text == "" && s.since.IsZero() && s.lanes == nil {
		return nil, nil
	}
	if s.since.After(time.Now()) {
		return nil, badInputf("a group starts at offsets, and those of a time to come are not known yet: propose it after that time")
	}
	offsets, err := c.OffsetsAt(ctx, topic, s.since.Time)
	if err != nil {
		return nil, err
	}
	ranges, err := c.DescribeTopic(ctx, topic)
	for i := 0; s.offset.fromEnd && ends != nil && i < len(ranges); i++ {
		ranges[i].End = lane.At(ends, i)
	}
	unnamed := func(lane int) bool {
		_, named := s.lanes[lane]
		return !named
	}
	if err := cmp.Or(err, s.offset.reachIntoArchives(ctx, c, topic, ranges, unnamed)); err != nil {
		return nil, err
	}
	offsets = append(offsets, make([]uint64, max(len(ranges)-len(offsets), 0))...) // for a split in between
	unused := len(s.lanes)
	for i, l := range ranges {
		if offset, ok := s.offset.in(l); ok {
			offsets[i] = offset
		}
		if offset, ok := s.lanes[l.Lane]; ok {
			offsets[i] = offset
			unused--
		}
		if offsets[i] < l.Start && !operator.Archived(c, topic) || offsets[i] > l.End {
			return nil, badInputf("lane %d can start at offsets %d to %d, not %d", l.Lane, l.Start, l.End, offsets[i])
		}
	}
	if unused > 0 {
		return nil, badInputf("--lane-offsets takes lanes from 0 to %d", len(ranges)-1)
	}
	return offsets, nil
}

func (a *app) groupUpdate() *cobra.Command {
	var flags tallylog.GroupConfig
	cmd := &cobra.Command{
		Use: "update GROUP", Short: "Propose other members, copies or timeouts for a group",
		Example: "  tallylog group update settlement --handoff-deadline 45s",
		Args:    arguments(1), ValidArgsFunction: groups.complete(a),
	}
	groupFlags(cmd, &flags)
	return a.proposing(cmd, offline(func(args []string) tallylog.Change {
		return tallylog.UpdateGroup(args[0], func(g *tallylog.GroupConfig) {
			given(cmd, "members", &g.Members, flags.Members)
			given(cmd, "copies", &g.Copies, flags.Copies)
			given(cmd, "session-timeout", &g.SessionTimeout, flags.SessionTimeout)
			given(cmd, "handoff-deadline", &g.HandoffDeadline, flags.HandoffDeadline)
			given(cmd, "stall-age", &g.StallAge, flags.StallAge)
			given(cmd, "may-stall", &g.MayStall, flags.MayStall)
			given(cmd, "allow-skips", &g.AllowSkips, flags.AllowSkips)
		})
	}))
}

func (a *app) groupDelete() *cobra.Command {
	var force bool
	cmd := &cobra.Command{
		Use: "delete GROUP", Short: "Propose to forget a group, so that retention no longer waits for it",
		Example: "  tallylog group delete replay",
		Args:    arguments(1), ValidArgsFunction: groups.complete(a),
	}
	// It removes a group whose workers will not stop (gain not measured). It is off, since Kafka consumers go on
	// unawares in any new group of that name. See journal/decisions/kafka-callers.md.
	cmd.Flags().BoolVar(&force, "force", false, "propose it even if the group has workers")
	return a.proposing(cmd, func(ctx context.Context, c *tallylog.Client, args []string) (tallylog.Change, error) {
		if force {
			return tallylog.DeleteGroup(args[0]), nil
		}
		info, err := c.DescribeGroup(ctx, args[0])
		if errors.Is(err, tallylog.ErrNotFound) { // it never began, or the change will say that there is none
			err = nil
		} else if err == nil && len(info.Workers) > 0 {
			err = fmt.Errorf("%w: group %q has workers, such as one of %s. Stop them first, since Kafka consumers would go on in any new group of that name, or pass --force",
				tallylog.ErrRefused, args[0], info.Workers[0].Member)
		}
		return tallylog.DeleteGroup(args[0]), err
	})
}

// applyOwn stands in for a proposal, if its group is a member's own.
func (a *app) applyOwn(ctx context.Context, c *tallylog.Client, name string, change tallylog.Change) error {
	if err := c.Admin().ApplyOwn(ctx, change); err != nil {
		return err
	}
	return a.print(map[string]any{"group": name, "applied": true}, func(t *table) {
		t.row("group", name)
		t.row("state", "applied, with no vote")
	})
}

func (a *app) groupReject() *cobra.Command {
	var at tallylog.Position
	var topic, reason string
	cmd := &cobra.Command{
		Use: "reject GROUP --lane N --offset N --reason TEXT", Short: "Propose that a group pass an event which no handler can get past",
		Example: "  tallylog group reject settlement --lane 7 --offset 12 --reason unparsable",
		Args:    arguments(1), ValidArgsFunction: groups.complete(a),
	}
	cmd.Flags().IntVar(&at.Lane, "lane", 0, "the event's lane")
	cmd.Flags().Uint64Var(&at.Offset, "offset", 0, "the event's offset")
	cmd.Flags().StringVar(&topic, "topic", "", "the event's `TOPIC`, which a group of several needs")
	require(cmd, "lane", "offset")
	requiredFlag(cmd, &reason, "reason", "`TEXT` for the ledger, which every broker can read")
	return a.proposing(cmd, func(ctx context.Context, c *tallylog.Client, args []string) (tallylog.Change, error) {
		info, err := c.DescribeGroup(ctx, args[0])
		if err == nil && topic != "" {
			info = info.In(topic)
		}
		// Without a topic that it needs, the change says so.
		if err == nil && at.Lane >= 0 && at.Lane < len(info.Lanes) && info.Lanes[0].Topic == info.Lanes[len(info.Lanes)-1].Topic {
			if l := info.Lanes[at.Lane]; at.Offset < l.Committed || at.Offset >= l.End {
				err = badInputf("offset %d is no event that awaits a commit: lane %d is committed up to %d, and ends at %d", at.Offset, at.Lane, l.Committed, l.End)
			}
		}
		return tallylog.RejectEventIn(args[0], topic, at, reason), err
	})
}
