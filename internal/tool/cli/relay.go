package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/gc"
	"github.com/tallyway/tallylog/internal/server"
)

func (a *app) relay() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "relay --config FILE",
		Short:   "Run one standalone relay in the foreground, or list and retire relays",
		Example: "  tallylog relay --config bank-a/relay-1.toml",
	}
	tie := addTiedFlag(cmd)
	withSettings(a, cmd, "relay", config.LoadRelay, func(ctx context.Context, cfg *config.Relay) error {
		prepareHeap(ctx, cfg.Advertise, gc.RelayHeap)
		return runServer(tie(ctx), a, server.RunRelay, cfg, cfg.AuditLog)
	})
	cmd.AddCommand(
		relays.list(a, printRelays), relayRetire(a),
		relays.describe(a, "HOST:PORT", "127.0.0.1:7400", func(t *table, r tallylog.RelayInfo) { t.fields(r) }))
	return cmd
}

func relayRetire(a *app) *cobra.Command {
	return &cobra.Command{
		Use: "retire HOST:PORT", Short: "Say that one of your member's standalone relays is gone for good",
		Long: `Say that one of your member's standalone relays is gone for good, so that status stops naming it.

It needs an admin's profile, and no vote. A relay that is stopped in good order retires itself.
One that runs again is watched again.`,
		Example: "  tallylog relay retire relay.bank-a.example:7400", Args: arguments(1),
		RunE: a.timed(func(ctx context.Context, c *tallylog.Client, args []string) error {
			if err := c.Admin().RetireRelay(ctx, args[0]); err != nil {
				return err
			}
			return a.print(map[string]string{"retired": args[0]}, func(t *table) { t.row("The relay at " + args[0] + " is retired.") })
		}),
	}
}

func printRelays(t *table, all ...tallylog.RelayInfo) {
	t.row("ADDRESS", "MEMBER", "EMBEDDED", "STREAM", "BUNDLES")
	for _, r := range all {
		t.row(r.Address, r.Member, r.Embedded, r.Stream, r.Bundles)
	}
}
