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
		Short:   "Run one standalone relay in the foreground, or list the open relays",
		Example: "  tallylog relay --config bank-a/relay-1.toml",
	}
	tie := addTiedFlag(cmd)
	withSettings(a, cmd, "relay", config.LoadRelay, func(ctx context.Context, cfg *config.Relay) error {
		prepareHeap(ctx, cfg.Advertise, gc.RelayHeap)
		return runServer(tie(ctx), a, server.RunRelay, cfg, cfg.AuditLog)
	})
	cmd.AddCommand(
		relays.list(a, printRelays),
		relays.describe(a, "HOST:PORT", "127.0.0.1:7400", func(t *table, r tallylog.RelayInfo) { t.fields(r) }))
	return cmd
}

func printRelays(t *table, all ...tallylog.RelayInfo) {
	t.row("ADDRESS", "MEMBER", "EMBEDDED", "STREAM", "BUNDLES")
	for _, r := range all {
		t.row(r.Address, r.Member, r.Embedded, r.Stream, r.Bundles)
	}
}
