package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/salvage"
)

func (a *app) recoverRewind() *cobra.Command {
	var path string
	cmd := a.brokerCommand(&cobra.Command{
		Use:   "rewind --plan FILE --config FILE",
		Short: "Have a stopped broker give up the blocks that no broker can execute",
		Long: `Have a stopped broker give up the blocks that no broker can execute.

It is for a plan that goes on saying that no broker has executed the last block. All that was
acknowledged in the blocks that are given up is lost. Every member stops its broker, copies its
folder and runs this. Only then do they start their brokers, and recover with a new plan.`,
		Example: "  tallylog recover rewind --plan recovery.plan --config bank-a/broker.toml",
	}, func(_ context.Context, cfg *config.Broker) error {
		file, err := os.ReadFile(path)
		if err != nil {
			return badInput(err)
		}
		plan, err := recovery.ParseFile(cfg.Cluster, file)
		if err != nil {
			return badInputf("%s: %w", path, err)
		}
		height, err := plan.LastExecuted(cfg.Credential.Member)
		if err != nil {
			return badInput(err)
		}
		if err := checkStuck(cfg, plan, height); err != nil {
			return err
		}
		if err := server.Rewind(cfg, height); err != nil {
			return err
		}
		return a.print(map[string]any{"height": height, "given_up_to": plan.Statement.GetHeight()}, func(t *table) {
			t.row(fmt.Sprintf("The broker is back at block %d. ALL EVENTS AND COMMITS OF BLOCKS %d TO %d, AND OF ANY LATER ONES, ARE GIVEN UP.", height, height+1, plan.Statement.GetHeight()))
			t.row("Start it only once every member has done this, and then make a new plan.")
		})
	})
	requiredFlag(cmd, &path, "plan", "the `FILE` of a plan whose last block no broker has executed")
	return cmd
}

func checkStuck(cfg *config.Broker, plan *recovery.Plan, height uint64) error {
	folder, err := openFolder(cfg.Data)
	if err != nil {
		return err
	}
	defer func() { _ = folder.Close() }()
	view, err := datadir.OpenView(folder)
	if err != nil {
		return fmt.Errorf("%s: %w", cfg.Data, err)
	}
	return salvage.CheckStuck(cfg.Cluster.First(), plan.Cluster, view, height)
}
