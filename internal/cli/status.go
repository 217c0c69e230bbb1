package cli

import (
	"context"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
)

func (a *app) status() *cobra.Command {
	return &cobra.Command{
		Use:     "status",
		Short:   "Show what each broker says of itself; it needs no quorum",
		Example: "  tallylog status\n  tallylog status --json",
		Args:    arguments(0),
		RunE: a.query(func(ctx context.Context, c *tallylog.Client, _ []string) error {
			status, err := c.Status(ctx)
			if err != nil {
				return err
			}
			return a.print(status, func(t *table) { printBrokers(t, status) })
		}),
	}
}

func printBrokers(t *table, status tallylog.Status) {
	t.row("ID", "MEMBER", "ADDRESS", "STATE", "HEIGHT", "DISK FREE")
	for _, b := range status.Brokers {
		if b.State == tallylog.Unreachable {
			t.row(b.ID, b.Member, b.Address, b.State, "-", "-", when(b.Lied, "LIED ")+b.Problem)
			continue
		}
		leads := status.Leader != nil && *status.Leader == b.ID
		t.row(b.ID, b.Member, b.Address, b.State, b.Height, humanize.IBytes(uint64(b.DiskFree)), when(b.Lied, "LIED ")+when(leads, "leader")+b.Problem)
	}
}
