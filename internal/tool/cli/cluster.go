package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

func (a *app) cluster() *cobra.Command {
	return parent("cluster", "Show and change the settings that all members share",
		a.clusterDescribe(), a.clusterHistory(), a.clusterUpdate(), a.clusterUpgrade(), a.clusterDeclareLost(), clusterReopen(a), a.clusterExport())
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

func clusterReopen(a *app) *cobra.Command {
	return a.proposing(&cobra.Command{
		Use: "reopen", Aliases: []string{"resume-retention"}, Short: "Propose to let clients work and events expire again, after a recovery",
		Long: `Propose to let clients work and events expire again, after a recovery.

A recovery that may lose blocks may lose the votes in them, such as a ban, a shorter list of readers or a longer age.
So the cluster then appends and removes nothing, no worker joins, and only voters' admins read.
First repeat every lost vote, revocation and request to pause. tallylog cluster history lists the votes that were kept.`,
		Example: "  tallylog cluster reopen", Args: arguments(0),
	}, offline(func([]string) tallylog.Change { return tallylog.Reopen() }))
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

func (a *app) clusterDeclareLost() *cobra.Command {
	var reason string
	var without []string
	cmd := &cobra.Command{
		Use:   "declare-lost",
		Short: "Propose to go on without the events that no broker has",
		Long: `Propose to go on without the events that no broker has, which tallylog status lists.

First try to restore one broker from a backup. Once a quorum of members have approved, no broker
serves those offsets again. Readers are told of each, and retention and backups go on.

--without names up to f members whose brokers are down, or claim events that they do not supply.
An event that only they have is lost too.`,
		Example: "  tallylog cluster declare-lost\n  tallylog cluster declare-lost --without bank-6",
		Args:    arguments(0),
		RunE: a.timed(func(ctx context.Context, c *tallylog.Client, _ []string) error {
			p, err := c.Admin().DeclareLost(ctx, reason, without...)
			if err != nil {
				return err
			}
			return a.printProposal(p)
		}),
	}
	noteFlag(cmd, &reason)
	cmd.Flags().StringSliceVar(&without, "without", nil, "`MEMBERS` whose brokers need not say that they lack the events")
	return cmd
}

func (a *app) clusterUpgrade() *cobra.Command {
	var reason string
	var without []string
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Propose the newest rules that brokers have",
		Long: `Propose the newest rules that brokers have. If they are in force already, do nothing.

Once a quorum of members have approved, the rules take force as soon as every broker has them.
From then on, older brokers, relays and clients stop until they are upgraded.

--without names up to f members whose brokers are not waited for. Each of those that
lacks the rules stops, and is one of the f faults until it is upgraded.`,
		Example: "  tallylog cluster upgrade\n  tallylog cluster upgrade --without bank-6",
		Args:    arguments(0),
		RunE: a.timed(func(ctx context.Context, c *tallylog.Client, _ []string) error {
			// Status alone would take a cluster that is down for one with nothing newer.
			cluster, err := c.DescribeCluster(ctx)
			if err != nil {
				return unwritten(err)
			}
			status, err := operator.Health(ctx, c)
			if err != nil {
				return unwritten(err)
			}
			if status.RulesOffered() <= status.Rules {
				return a.print(map[string]int{"rules": status.Rules}, func(t *table) {
					t.row(fmt.Sprintf("The cluster follows version %d of the rules, the newest that its brokers have.", status.Rules))
				})
			}
			p, err := c.Admin().Upgrade(ctx, reason, status.RulesOffered(), without...)
			if err != nil {
				return err
			}
			if !identity.Rules(status.Rules).HavePrivateTopics() {
				noteRestricted(cluster)
			}
			return a.printProposal(p)
		}),
	}
	noteFlag(cmd, &reason)
	cmd.Flags().StringSliceVar(&without, "without", nil, "`MEMBERS` whose brokers are not waited for")
	return cmd
}

// upgradeDev returns once a development cluster follows the newest rules.
func upgradeDev(ctx context.Context, c *tallylog.Client) error {
	status, err := operator.Health(ctx, c)
	if err != nil || status.Rules == tallylog.NewestRules {
		return err
	}
	note("upgrading the cluster from version %d of the rules to version %d", status.Rules, tallylog.NewestRules)
	if _, err := c.Admin().Upgrade(ctx, "by tallylog dev", tallylog.NewestRules); err != nil {
		return err
	}
	return poll(ctx, func() (bool, error) {
		status, err := operator.Health(ctx, c)
		return status.Rules == tallylog.NewestRules, err
	})
}
