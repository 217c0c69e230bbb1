package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
)

func (a *app) group() *cobra.Command {
	return parent("group", "List, describe and change consumer groups, and look up their history",
		a.groupList(), a.groupDescribe(), a.groupLedger(), a.groupRejected(), a.groupMoves(),
		a.groupCreate(), a.groupUpdate(), a.groupDelete(), a.groupPause(), a.groupResume(), a.groupReject(), a.groupWait())
}

// groupSummary has no activity if the profile may not read the group's topic.
type groupSummary struct {
	tallylog.GroupConfig
	Workers *int                `json:"workers,omitempty"`
	State   tallylog.GroupState `json:"state,omitempty"`
	*lagView
}

func (a *app) groupList() *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the groups, with their lag", Example: "  tallylog group list", Args: arguments(0),
		RunE: a.query(func(ctx context.Context, c *tallylog.Client, _ []string) error {
			summaries, err := summariseGroups(ctx, c)
			if err != nil {
				return err
			}
			return a.print(map[string]any{"groups": summaries}, func(t *table) {
				t.row("GROUP", "TOPIC", "WORKERS", "LAG", "OLDEST", "COPIES", "MEMBERS")
				for _, g := range summaries {
					if g.Workers == nil {
						t.row(g.Name, g.AllTopics(), "-", "-", "-", g.Copies, g.Members)
					} else {
						t.row(g.Name, g.AllTopics(), *g.Workers, g.Lag, g.LagSeconds, g.Copies, g.Members, stateRemark(g.State))
					}
				}
			})
		}),
	}
}

func summariseGroups(ctx context.Context, c *tallylog.Client) ([]groupSummary, error) {
	cluster, err := c.DescribeCluster(ctx)
	if err != nil {
		return nil, err
	}
	summaries := make([]groupSummary, len(cluster.Groups))
	for i, g := range cluster.Groups {
		summaries[i].GroupConfig = g
		info, err := c.DescribeGroup(ctx, g.Name)
		if err == nil {
			v := newGroupView(info)
			summaries[i].Workers, summaries[i].State, summaries[i].lagView = new(len(v.Workers)), v.State, &v.lagView
		} else if !errors.Is(err, tallylog.ErrDenied) && !errors.Is(err, tallylog.ErrNotFound) {
			return nil, err
		}
	}
	return summaries, nil
}

func (a *app) groupDescribe() *cobra.Command {
	var late bool
	cmd := &cobra.Command{
		Use:     "describe GROUP",
		Short:   "Show each lane's owner, offsets and lag, and the workers",
		Example: "  tallylog group describe settlement\n  tallylog group describe settlement --late",
		Args:    arguments(1), ValidArgsFunction: groups.complete(a),
		RunE: a.query(func(ctx context.Context, c *tallylog.Client, args []string) error {
			info, err := c.DescribeGroup(ctx, args[0])
			if err != nil {
				return err
			}
			v := newGroupView(info)
			if late {
				_, group, err := groups.fetch(ctx, c, args[0])
				if err != nil {
					return err
				}
				v.keepLate(info, group.StallAge.Duration)
			}
			return a.print(v, v.print)
		}),
	}
	// It picks the few lanes that matter out of hundreds (gain not measured). It is off, since scripts expect
	// every lane. Turn it on when status calls a group late. See journal/decisions/oversight.md.
	cmd.Flags().BoolVar(&late, "late", false, "list only the lanes that are past the group's stall age, and their owners")
	return cmd
}
