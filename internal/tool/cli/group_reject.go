package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
)

func (a *app) groupReject() *cobra.Command {
	var at tallylog.Position
	var reason string
	cmd := &cobra.Command{
		Use: "reject GROUP --lane N --offset N --reason TEXT", Short: "Propose that a group pass an event which no handler can get past",
		Example: "  tallylog group reject settlement --lane 7 --offset 12 --reason unparsable",
		Args:    arguments(1), ValidArgsFunction: groups.complete(a),
	}
	cmd.Flags().IntVar(&at.Lane, "lane", 0, "the event's lane")
	cmd.Flags().Uint64Var(&at.Offset, "offset", 0, "the event's offset")
	require(cmd, "lane", "offset")
	requiredFlag(cmd, &reason, "reason", "`TEXT` for the ledger, which every broker can read")
	return a.proposing(cmd, func(ctx context.Context, c *tallylog.Client, args []string) (tallylog.Change, error) {
		info, err := c.DescribeGroup(ctx, args[0])
		if err == nil && at.Lane >= 0 && at.Lane < len(info.Lanes) {
			if l := info.Lanes[at.Lane]; at.Offset < l.Committed || at.Offset >= l.End {
				err = badInputf("offset %d is no event that awaits a commit: lane %d is committed up to %d, and ends at %d", at.Offset, at.Lane, l.Committed, l.End)
			}
		}
		return tallylog.RejectEvent(args[0], at, reason), err
	})
}
