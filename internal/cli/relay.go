package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/server"
)

func (a *app) relay() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:     "relay --config FILE",
		Short:   "Run one standalone relay in the foreground",
		Example: "  tallylog relay --config bank-a/relay-1.toml",
		Args:    arguments(0),
		RunE: a.run(func(ctx context.Context, _ []string) error {
			cfg, err := config.LoadRelay(path)
			if err != nil {
				return badInput(err)
			}
			return server.RunRelay(ctx, cfg, a.logger())
		}),
	}
	requiredFlag(cmd, &path, "config", "the relay's settings `FILE`")
	return cmd
}
