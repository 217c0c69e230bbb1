package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
)

func (a *app) cluster() *cobra.Command {
	return parent("cluster", "Show and change the settings that all members share",
		a.clusterDescribe(), a.clusterHistory(), a.clusterUpdate(), a.clusterUpgrade(), a.clusterDeclareLost(), a.clusterExport())
}

func (a *app) clusterDescribe() *cobra.Command {
	return &cobra.Command{
		Use: "describe", Short: "Show the configuration in force", Example: "  tallylog cluster describe", Args: arguments(0),
		RunE: a.query(func(ctx context.Context, c *tallylog.Client, _ []string) error {
			cluster, err := c.DescribeCluster(ctx)
			if err != nil {
				return err
			}
			return a.print(cluster, func(t *table) {
				t.row("name", cluster.Name)
				t.row("fingerprint", cluster.Fingerprint)
				t.row("version", cluster.Version)
				t.row("members", members.names(cluster))
				t.row("topics", topics.names(cluster))
				t.row("groups", groups.names(cluster))
				t.fields(cluster.Settings)
			})
		}),
	}
}

func (a *app) clusterUpdate() *cobra.Command {
	var flags tallylog.Settings
	cmd := &cobra.Command{
		Use: "update", Short: "Propose other settings; 0 restores a default",
		Example: "  tallylog cluster update --retention-age 72h --retention-bytes 2TB", Args: arguments(0),
	}
	f := cmd.Flags()
	f.DurationVar(&flags.RetentionAge.Duration, "retention-age", 0, "how long events are kept")
	f.TextVar(&flags.RetentionBytes, "retention-bytes", tallylog.Size(0), "the `SIZE` of the events kept")
	f.TextVar(&flags.CheckpointBytes, "checkpoint-bytes", tallylog.Size(0), "the `SIZE` of the events between checkpoints")
	f.Uint32Var(&flags.BatchesPerSecond, "batches-per-second", 0, "the cluster's budget of producers' signatures")
	f.Uint32Var(&flags.MaxWorkers, "max-workers", 0, "of each member")
	f.Uint32Var(&flags.MaxJoinsPerMinute, "max-joins-per-minute", 0, "of each member")
	f.Uint32Var(&flags.MaxProducers, "max-producers", 0, "of each member")
	f.Uint32Var(&flags.MaxStreams, "max-streams", 0, "each member's relays, with the embedded one")
	f.Lookup("retention-bytes").DefValue, f.Lookup("checkpoint-bytes").DefValue = "", ""
	return a.proposing(cmd, offline(func([]string) tallylog.Change {
		return tallylog.UpdateSettings(func(s *tallylog.Settings) {
			given(cmd, "retention-age", &s.RetentionAge, flags.RetentionAge)
			given(cmd, "retention-bytes", &s.RetentionBytes, flags.RetentionBytes)
			given(cmd, "checkpoint-bytes", &s.CheckpointBytes, flags.CheckpointBytes)
			given(cmd, "batches-per-second", &s.BatchesPerSecond, flags.BatchesPerSecond)
			given(cmd, "max-workers", &s.MaxWorkers, flags.MaxWorkers)
			given(cmd, "max-joins-per-minute", &s.MaxJoinsPerMinute, flags.MaxJoinsPerMinute)
			given(cmd, "max-producers", &s.MaxProducers, flags.MaxProducers)
			given(cmd, "max-streams", &s.MaxStreams, flags.MaxStreams)
		})
	}))
}

func (a *app) clusterExport() *cobra.Command {
	return a.writingClusterFile(&cobra.Command{
		Use: "export --out FILE", Short: "Write the cluster file, with proof of every change of keys and addresses",
		Example: "  tallylog cluster export --out cluster.toml",
	}, (*tallylog.Client).ClusterFile)
}

func (a *app) writingClusterFile(cmd *cobra.Command, get func(*tallylog.Client, context.Context) ([]byte, error)) *cobra.Command {
	var out string
	cmd.Args = arguments(0)
	cmd.RunE = a.query(func(ctx context.Context, c *tallylog.Client, _ []string) error {
		text, err := get(c, ctx)
		if err != nil {
			return err
		}
		if err := config.Replace(out, text, config.Public); err != nil {
			return badInput(err)
		}
		return a.report("cluster", out)
	})
	requiredFlag(cmd, &out, "out", "the `FILE` to write or replace")
	return cmd
}
