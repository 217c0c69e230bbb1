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
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/host/gc"
	"github.com/tallyway/tallylog/internal/lab/clock"
	"github.com/tallyway/tallylog/internal/lab/load"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/report"
	"github.com/tallyway/tallylog/internal/lab/scenario"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

const (
	replicas = 5
	// serverCores is what the lab gives each broker of Tallylog.
	serverCores = 8
	// shares of the load keep their records apart. With one, its lock sets the highest rate.
	shares = 32
)

func main() {
	gc.Floor() // as Tallylog's servers and load have
	var changes []string
	var synced, asJSON bool
	root := &cobra.Command{
		Use: "jetstream SCENARIO.toml", Short: "Run a scenario's load against NATS JetStream",
		Args: cobra.ExactArgs(1), SilenceUsage: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := scenario.Read(args[0], changes...)
			if err != nil {
				return err
			}
			r, err := compare(cmd.Context(), s, synced)
			if err != nil {
				return err
			}
			return r.Print(os.Stdout, asJSON)
		},
	}
	root.Flags().StringArrayVar(&changes, "set", nil, "change a setting, as in load.rate=50000 (repeatable)")
	// It makes JetStream sync as Tallylog does, at a p99 of 604 ms against 12 at 50,000 events/s. It is off,
	// as in JetStream itself. Turn it on to compare equal durability. See journal/decisions/measurement.md.
	root.Flags().BoolVar(&synced, "sync", false, "run the servers with sync_interval: always")
	// It suits a program that reads the report (gain not measured), and is off since the text is for people.
	// No journal entry covers it.
	root.Flags().BoolVar(&asJSON, "json", false, "print the report as JSON")
	root.AddCommand(serverCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func compare(ctx context.Context, s *scenario.Scenario, synced bool) (*report.Report, error) {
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
	servers, err := startServers(serverFlags{dir: dir, port: port, origin: started.UnixNano(), sync: synced})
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
	loads, names := make([]*record.Load, shares), make([]string, shares)
	var playing sync.WaitGroup
	for i := range shares {
		playing.Go(func() {
			part := load.Part{Index: i, Of: shares}
			loads[i] = load.Run(ctx, load.Config{Share: load.Share{Producers: part, Workers: part}, Scenario: s, Clock: clock.New(origin), Origin: origin, Peer: peer})
			names[i] = fmt.Sprint("load-", i)
			loads[i].Name = names[i]
		})
	}
	playing.Wait()
	loads[0].CPU = record.OwnUsage().CPU
	run, err := record.Gather(dir)
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	for i := range run.Notes {
		run.Notes[i].At -= origin.Sub(started)
	}
	run.Loads = loads
	return report.New(s, names, run)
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
