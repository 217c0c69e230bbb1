package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/gc"
	"github.com/tallyway/tallylog/internal/server"
)

func (a *app) store() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "store --config FILE",
		Short: "Run one of a broker's stores in the foreground",
		Long: `Run one of a broker's stores in the foreground.

A store takes events from relays, keeps them, and feeds consumers, so that its broker only
votes. It gets no traffic until the cluster lists its address: see "tallylog member stores".
"tallylog setup store" makes its settings. It serves /metrics, /alive and /ready as a broker does.`,
		Example: "  tallylog store --config store-0/store.toml",
	}
	cmd.AddCommand(a.storeSafeToStop())
	tie := addTiedFlag(cmd)
	withSettings(a, cmd, "store", config.LoadStore, func(ctx context.Context, cfg *config.Store) error {
		prepareHeap(ctx, cfg.Advertise, gc.StoreHeap)
		go gc.CalmMonitor(ctx)
		return runServer(tie(ctx), a, server.RunStore, cfg, cfg.AuditLog)
	})
	return cmd
}
