// Command jetstream runs a lab scenario's load against NATS JetStream on this
// machine, and judges it with the lab's checker. It is a module of its own, so that
// nothing that ships depends on NATS.
//
// Each lane is a stream with five replicas, the most that JetStream allows, and all
// links are mutual TLS 1.3. Nothing is signed. JetStream does not deal lanes out among
// workers, so this process does, at no cost to it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/devnet"
	"github.com/tallyway/tallylog/internal/heap"
	"github.com/tallyway/tallylog/internal/lab/clock"
	"github.com/tallyway/tallylog/internal/lab/load"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/report"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

const (
	replicas = 5
	// serverCores is what the lab gives each broker of Tallylog.
	serverCores = 8
)

func main() {
	heap.Floor() // as Tallylog's servers and load have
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
	dir, err := os.MkdirTemp("", "jetstream-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if err := writeCertificate(dir); err != nil {
		return nil, err
	}
	port, ports, err := devnet.ClaimPorts()
	if err != nil {
		return nil, err
	}
	defer func() { _ = ports.Close() }()
	started := time.Now()
	servers, err := startServers(serverFlags{dir: dir, port: port, origin: started.UnixNano(), sync: sync})
	defer devnet.Stop(servers...)
	if err != nil {
		return nil, err
	}
	peer := &peer{scenario: s, servers: devnet.Loopback(port, replicas), groups: newGroups(s)}
	if peer.tls, err = mutualTLS(dir); err != nil {
		return nil, err
	}
	if err := peer.create(ctx); err != nil {
		return nil, fmt.Errorf("making the streams: %w", err)
	}
	return play(ctx, peer, dir, started)
}

// play starts the scenario's setup only now, since the time that JetStream takes to form varies.
func play(ctx context.Context, peer *peer, dir string, started time.Time) (*report.Report, error) {
	s := peer.scenario
	origin := time.Now().Add(-s.Opening(0, 1))
	all := load.Part{Of: 1}
	result := load.Run(ctx, load.Config{Share: load.Share{Producers: all, Workers: all}, Scenario: s, Clock: clock.New(origin), Origin: origin, Peer: peer})
	result.CPU = record.OwnUsage().CPU
	run, err := record.Gather(dir)
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	for i := range run.Notes {
		run.Notes[i].At -= origin.Sub(started)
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
		cmd := exec.Command(self, flags.args()...)
		cmd.Env = append(cmd.Environ(), fmt.Sprint("GOMAXPROCS=", min(serverCores, runtime.GOMAXPROCS(0))))
		p, err := devnet.Start(cmd, filepath.Join(flags.dir, flags.name()+".log"))
		if err != nil {
			return servers, err
		}
		servers = append(servers, p)
	}
	return servers, nil
}
