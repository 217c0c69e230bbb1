package cli

import (
	"context"
	"net"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/gc"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// tiedFlag is how dev makes sure that its servers end with it, even if it is killed.
const tiedFlag = "until-stdin-closes"

// addTiedFlag returns what makes a context obey the flag.
func addTiedFlag(cmd *cobra.Command) func(context.Context) context.Context {
	// It leaves no orphan behind a parent that is killed (gain not measured). It is off, since a service's
	// input is closed from the start. Only a parent that holds the pipe turns it on. See
	// journal/decisions/switches.md.
	tied := cmd.Flags().Bool(tiedFlag, false, "")
	cmd.Flags().Lookup(tiedFlag).Hidden = true
	return func(ctx context.Context) context.Context {
		if *tied {
			return devnet.Tied(ctx)
		}
		return ctx
	}
}

func (a *app) broker() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "broker --config FILE",
		Short: "Run one broker, with its embedded relay, in the foreground",
		Long: `Run one broker, with its embedded relay, in the foreground.

On SIGINT or SIGTERM it hands over leadership, and then stops. It serves /metrics,
/alive and /ready on loopback, 50 ports above its own, unless its settings say otherwise.`,
		Example: "  tallylog broker --config bank-a/broker.toml",
	}
	tie := addTiedFlag(cmd)
	withSettings(a, cmd, "broker", config.LoadBroker, func(ctx context.Context, cfg *config.Broker) error {
		prepareHeap(ctx, cfg.Advertise, gc.ServerHeap)
		go gc.CalmMonitor(ctx)
		return runServer(tie(ctx), a, server.RunBroker, cfg, cfg.AuditLog)
	})
	cmd.AddCommand(a.brokerSafeToStop(), a.brokerMarkRestored(), a.brokerAdopt())
	return cmd
}

// prepareHeap spares a server on loopback the memory, since it shares a developer's machine with all the others.
func prepareHeap(ctx context.Context, advertised string, size uint64) {
	gc.HugePages()
	if host, _, _ := net.SplitHostPort(advertised); host != "localhost" && !net.ParseIP(host).IsLoopback() {
		go gc.KeepWarm(ctx, size)
	}
}

func (a *app) brokerMarkRestored() *cobra.Command {
	return withSettings(a, &cobra.Command{
		Use:   "mark-restored --config FILE",
		Short: "Mark a data folder that came from a backup or snapshot",
		Long: `Mark a data folder that came from a backup or snapshot, before the broker starts on it.

A broker does this itself for a copied or rolled-back folder. It cannot if a snapshot took
its state folder back too, as one of the whole machine does. Once marked, it does not vote
until the other brokers have ordered its return and it has caught up.`,
		Example: "  tallylog broker mark-restored --config bank-a/broker.toml",
	}, "broker", config.LoadBroker, func(_ context.Context, cfg *config.Broker) error {
		if err := server.MarkRestored(cfg); err != nil {
			return err
		}
		return a.report("marked", cfg.Data)
	})
}

func (a *app) brokerAdopt() *cobra.Command {
	return withSettings(a, &cobra.Command{
		Use:   "adopt --config FILE",
		Short: "Vouch once for a data folder that one of the first three releases wrote last",
		Long: `Vouch once for a data folder that one of the first three releases wrote last, before the broker starts on it.

Those left nothing that tells their folders from old or forged copies. Adopt one only if it is as the
broker left it when it last stopped. For one from a backup or snapshot, use mark-restored.`,
		Example: "  tallylog broker adopt --config bank-a/broker.toml",
	}, "broker", config.LoadBroker, func(_ context.Context, cfg *config.Broker) error {
		needed, err := server.Adopt(cfg)
		if err != nil {
			return err
		} else if !needed {
			return a.report("needless", cfg.Data)
		}
		return a.report("adopted", cfg.Data)
	})
}

// withSettings completes a command that acts on one server's settings.
func withSettings[T any](a *app, cmd *cobra.Command, whose string, load func(string) (*T, error), do func(context.Context, *T) error) *cobra.Command {
	var path string
	requiredFlag(cmd, &path, "config", "the "+whose+"'s settings `FILE`")
	cmd.Args = arguments(0)
	cmd.RunE = a.run(func(ctx context.Context, _ []string) error {
		cfg, err := load(path)
		if err != nil {
			return badInput(err)
		}
		return do(ctx, cfg)
	})
	return cmd
}
