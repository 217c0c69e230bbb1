package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

func (a *app) clusterUpgrade() *cobra.Command {
	var reason string
	var without []string
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Propose the newest rules that brokers have",
		Long: `Propose the newest rules that brokers have. If they are in force already, do nothing.

Once a quorum of members have approved, the rules take force as soon as every broker has them.
From then on, older brokers, relays and clients stop until they are upgraded.

--without names up to f members whose brokers are not waited for. Each of those that
lacks the rules stops, and is one of the f faults until it is upgraded.`,
		Example: "  tallylog cluster upgrade\n  tallylog cluster upgrade --without bank-6",
		Args:    arguments(0),
		RunE: a.timed(func(ctx context.Context, c *tallylog.Client, _ []string) error {
			// Status alone would take a cluster that is down for one with nothing newer.
			cluster, err := c.DescribeCluster(ctx)
			if err != nil {
				return unwritten(err)
			}
			status, err := operator.Health(ctx, c)
			if err != nil {
				return unwritten(err)
			}
			if status.RulesOffered() <= status.Rules {
				return a.print(map[string]int{"rules": status.Rules}, func(t *table) {
					t.row(fmt.Sprintf("The cluster follows version %d of the rules, the newest that its brokers have.", status.Rules))
				})
			}
			p, err := c.Admin().Upgrade(ctx, reason, status.RulesOffered(), without...)
			if err != nil {
				return err
			}
			if !identity.Rules(status.Rules).HavePrivateTopics() {
				noteRestricted(cluster)
			}
			return a.printProposal(p)
		}),
	}
	noteFlag(cmd, &reason)
	cmd.Flags().StringSliceVar(&without, "without", nil, "`MEMBERS` whose brokers are not waited for")
	return cmd
}

// upgradeDev returns once a development cluster follows the newest rules.
func upgradeDev(ctx context.Context, c *tallylog.Client) error {
	status, err := operator.Health(ctx, c)
	if err != nil || status.Rules == tallylog.NewestRules {
		return err
	}
	note("upgrading the cluster from version %d of the rules to version %d", status.Rules, tallylog.NewestRules)
	if _, err := c.Admin().Upgrade(ctx, "by tallylog dev", tallylog.NewestRules); err != nil {
		return err
	}
	return poll(ctx, func() (bool, error) {
		status, err := operator.Health(ctx, c)
		return status.Rules == tallylog.NewestRules, err
	})
}
