// Command jetstream runs a lab scenario's load against NATS JetStream on this
// machine, and judges it with the lab's checker. It is a module of its own, so that
// nothing that ships depends on NATS.
//
// Each lane is a stream with five replicas, the most that JetStream allows, and has
// one durable consumer for each group. JetStream does not deal lanes out, so workers
// keep fixed lanes and the scenario's churn is left out. There is no TLS and no signature.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/devnet"
	"github.com/tallyway/tallylog/internal/lab/clock"
	"github.com/tallyway/tallylog/internal/lab/load"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/report"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

const replicas = 5

func main() {
	var changes []string
	var sync, asJSON bool
	root := &cobra.Command{
		Use: "jetstream SCENARIO.toml", Short: "Run a scenario's load against NATS JetStream",
		Args: cobra.ExactArgs(1), SilenceUsage: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := scenario.Read(args[0], changes...)
			if err != nil {
				return err
			}
			r, err := compare(cmd.Context(), s, sync)
			if err != nil {
				return err
			}
			return r.Print(os.Stdout, asJSON)
		},
	}
	root.Flags().StringArrayVar(&changes, "set", nil, "change a setting, as in load.rate=50000 (repeatable)")
	root.Flags().BoolVar(&sync, "sync", false, "run the servers with sync_interval: always")
	root.Flags().BoolVar(&asJSON, "json", false, "print the report as JSON")
	root.AddCommand(serverCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func compare(ctx context.Context, s *scenario.Scenario, sync bool) (*report.Report, error) {
	if len(s.Liars)+len(s.Faults)+len(s.Floods)+len(s.Replays) > 0 || s.Load.Signed {
		return nil, errors.New("only plain load can be compared: no liars, faults, floods, replays or signed events")
	}
	s.Cluster.Brokers, s.Cluster.Relays, s.Load.Shares = replicas, 0, nil
	for i := range s.Groups {
		s.Groups[i].JoinsPerMinute, s.Groups[i].DeparturesPerMinute = 0, 0
	}
	dir, err := os.MkdirTemp("", "jetstream-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	port, ports, err := devnet.ClaimPorts()
	if err != nil {
		return nil, err
	}
	defer func() { _ = ports.Close() }()
	origin := time.Now().Add(s.Setup.Duration)
	servers, err := startServers(serverFlags{dir: dir, port: port, origin: origin.UnixNano(), sync: sync})
	defer devnet.Stop(servers...)
	if err != nil {
		return nil, err
	}

	c, peer := clock.New(origin), &peer{scenario: s, servers: devnet.Loopback(port, replicas)}
	setup, cancel := c.Deadline(ctx, s.Opening(0, 1))
	defer cancel()
	if err := peer.create(setup); err != nil {
		return nil, fmt.Errorf("the streams were not ready in the first quarter of the setup; make it longer: %w", err)
	}
	all := load.Part{Of: 1}
	result := load.Run(ctx, load.Config{Share: load.Share{Producers: all, Workers: all}, Scenario: s, Clock: c, Origin: origin, Peer: peer})
	result.CPU = record.OwnUsage().CPU
	run, err := record.Gather(dir)
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	run.Loads = append(run.Loads, result)
	return report.New(s, []string{result.Name}, run)
}

func startServers(flags serverFlags) (servers []*devnet.Process, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	for flags.index = range replicas {
		p, err := devnet.Start(exec.Command(self, flags.args()...), filepath.Join(flags.dir, flags.name()+".log"))
		if err != nil {
			return servers, err
		}
		servers = append(servers, p)
	}
	return servers, nil
}
