package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

func (a *app) clusterHistory() *cobra.Command {
	return &cobra.Command{
		Use: "history", Short: "List every applied change, with who proposed and approved it, and when",
		Example: "  tallylog cluster history", Args: arguments(0),
		RunE: a.query(func(ctx context.Context, c *tallylog.Client, _ []string) error {
			history, err := operator.ClusterHistory(ctx, c)
			if err != nil {
				return err
			}
			if len(history) > 0 && history[0].Follows > 1 {
				note("versions before %d were made under the first rules, which kept no history", history[0].Follows+1)
			}
			for _, change := range history {
				if change.Version > change.Follows+1 {
					note("a recovery put versions %d to %d in force again as one, so only the last one's proposer and approvers are known", change.Follows+1, change.Version)
				}
			}
			return a.print(map[string]any{"changes": history}, func(t *table) {
				t.row("VERSION", "APPLIED", "PROPOSER", "APPROVED BY", "SUBJECT", "SETTING", "CHANGE")
				for _, change := range history {
					for _, d := range change.Changes {
						t.row(change.Version, change.Time, change.Proposer, change.Approvers, d.Subject, d.Setting, oldToNew(d))
					}
				}
			})
		}),
	}
}
