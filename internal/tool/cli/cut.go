package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// awaitCut sleeps until a time that is to come, so that --timeout bounds only the cluster's answer.
func (a *app) awaitCut(ctx context.Context, c *tallylog.Client, topic string, at time.Time) (tallylog.Cut, error) {
	wait := max(time.Until(at), 0)
	ctx, cancel := context.WithDeadline(ctx, time.Now().Add(wait).Add(a.timeout))
	defer cancel()
	if _, _, err := topics.fetch(ctx, c, topic); err != nil {
		return tallylog.Cut{}, err
	}
	if wait >= time.Second {
		note("Waiting %v for %s.", wait.Round(time.Second), at.Format(time.RFC3339))
	}
	return c.Cut(ctx, topic, at)
}

func (a *app) printCut(cut tallylog.Cut) error {
	return a.print(cut, func(t *table) {
		var events uint64
		t.row("LANE", "END")
		for lane, end := range cut.Ends {
			t.row(lane, end)
			events += end
		}
		t.row("all", events, "before "+cut.At.Format(time.RFC3339Nano))
	})
}

func (a *app) topicCut() *cobra.Command {
	var at timeFlag
	cmd := &cobra.Command{
		Use: "cut TOPIC --at TIME", Short: "Wait for a time, and show where it divides every lane",
		Example: "  tallylog topic cut payments --at 17:00",
		Args:    arguments(1), ValidArgsFunction: topics.complete(a),
		RunE: a.connected(func(ctx context.Context, c *tallylog.Client, args []string) error {
			cut, err := a.awaitCut(ctx, c, args[0], at.Time)
			if err != nil {
				return unwritten(err)
			}
			return a.printCut(cut)
		}),
	}
	cmd.Flags().Var(&at, "at", "the "+timeUsage)
	require(cmd, "at")
	return cmd
}

func (a *app) groupWait() *cobra.Command {
	var until timeFlag
	cmd := &cobra.Command{
		Use: "wait GROUP", Short: "Wait until a group has committed every event from before a time",
		Long:    "Wait until a group has committed every event from before a time, or all that exist now.\n\nIt waits for as long as that takes, unless it is given --timeout.",
		Example: "  tallylog group wait settlement --until 17:00",
		Args:    arguments(1), ValidArgsFunction: groups.complete(a),
	}
	cmd.RunE = a.connected(func(ctx context.Context, c *tallylog.Client, args []string) error {
		find := func() ([]tallylog.Cut, error) { return a.cutsFor(ctx, c, args[0], until.Time) }
		cuts, err := find()
		if client.Unanswered(err) && !cmd.Flags().Changed("timeout") {
			note("The cluster does not answer, and this waits until it does: try tallylog status.")
			cuts, err = blocking.ThroughOutages(ctx, find)
		}
		if err != nil {
			return unwritten(err)
		}
		if cmd.Flags().Changed("timeout") {
			var cancel func()
			ctx, cancel = context.WithTimeout(ctx, a.timeout)
			defer cancel()
		}
		for _, cut := range cuts {
			if err := c.AwaitCommitted(ctx, args[0], cut); err != nil && ctx.Err() != nil {
				return fmt.Errorf("group %s has not reached the cut: tallylog group describe shows its lag", args[0])
			} else if err != nil {
				return unwritten(err)
			}
		}
		var view any = cuts[0]
		if len(cuts) > 1 {
			view = map[string]any{"cuts": cuts}
		}
		return a.print(view, func(t *table) {
			t.row(fmt.Sprintf("Group %s has committed every event %s.", args[0], cmp.Or(when(cuts[0].At.IsZero(), "up to its end"), "from before "+cuts[0].At.Format(time.RFC3339))))
		})
	})
	cmd.Flags().Var(&until, "until", "the "+timeUsage)
	return cmd
}

// cutsFor returns a cut of each of a group's topics. With no time it is the lanes' ends, which no clock can get wrong.
// If the group ends before those, it is the group's end, and has no time.
func (a *app) cutsFor(ctx context.Context, c *tallylog.Client, name string, at time.Time) ([]tallylog.Cut, error) {
	asking, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	_, group, err := groups.fetch(asking, c, name)
	if err != nil {
		return nil, err
	}
	now, cuts := time.Now(), make([]tallylog.Cut, len(group.AllTopics()))
	for i, topic := range group.AllTopics() {
		if at.IsZero() {
			cuts[i], err = groupEnds(asking, c, name, tallylog.Cut{Topic: topic, At: now})
		} else {
			cuts[i], err = a.awaitCut(ctx, c, topic, at)
		}
		if err != nil {
			return nil, err
		}
	}
	return cuts, nil
}

// groupEnds fills in a cut with where its topic's lanes end for a group.
func groupEnds(ctx context.Context, c *tallylog.Client, group string, cut tallylog.Cut) (tallylog.Cut, error) {
	lanes, err := c.DescribeTopic(ctx, cut.Topic)
	if err != nil {
		return cut, err
	}
	info, err := c.DescribeGroup(ctx, group)
	if err != nil {
		return cut, err
	}
	for _, l := range info.In(cut.Topic).Lanes {
		if cut.Ends = append(cut.Ends, l.End); l.Lane < len(lanes) && l.End < lanes[l.Lane].End {
			cut.At = time.Time{}
		}
	}
	return cut, nil
}
