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
	var path string
	cmd := &cobra.Command{
		Use:     "relay --config FILE",
		Short:   "Run one standalone relay in the foreground, or list the open relays",
		Example: "  tallylog relay --config bank-a/relay-1.toml",
		Args:    arguments(0),
	}
	tie := addTiedFlag(cmd)
	cmd.RunE = a.run(func(ctx context.Context, _ []string) error {
		cfg, err := config.LoadRelay(path)
		if err != nil {
			return badInput(err)
		}
		prepareHeap(ctx, cfg.Advertise, gc.RelayHeap)
		return server.RunRelay(tie(ctx), cfg, a.logger())
	})
	requiredFlag(cmd, &path, "config", "the relay's settings `FILE`")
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
