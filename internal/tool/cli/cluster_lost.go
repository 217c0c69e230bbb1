package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
)

func (a *app) clusterDeclareLost() *cobra.Command {
	var reason string
	var without []string
	cmd := &cobra.Command{
		Use:   "declare-lost",
		Short: "Propose to go on without the events that no broker has",
		Long: `Propose to go on without the events that no broker has, which tallylog status lists.

First try to restore one broker from a backup. Once a quorum of members have approved, no broker
serves those offsets again. Readers are told of each, and retention and backups go on.

--without names up to f members whose brokers are down, or claim events that they do not supply.
An event that only they have is lost too.`,
		Example: "  tallylog cluster declare-lost\n  tallylog cluster declare-lost --without bank-6",
		Args:    arguments(0),
		RunE: a.timed(func(ctx context.Context, c *tallylog.Client, _ []string) error {
			p, err := c.Admin().DeclareLost(ctx, reason, without...)
			if err != nil {
				return err
			}
			return a.printProposal(p)
		}),
	}
	noteFlag(cmd, &reason)
	cmd.Flags().StringSliceVar(&without, "without", nil, "`MEMBERS` whose brokers need not say that they lack the events")
	return cmd
}
