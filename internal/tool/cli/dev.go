package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

const (
	devBrokers = 7
	devLanes   = 512
	devCache   = 64 << 20
)

func (a *app) dev() *cobra.Command {
	var dir string
	var basePort uint16
	var brokers, stores uint8
	cmd := &cobra.Command{
		Use:   "dev --dir FOLDER",
		Short: "Run a cluster on this machine",
		Long: `Run seven broker processes on loopback, or as many as --brokers says, until interrupted.

The first run makes keys, the topic "payments" with 512 lanes, the group "settlement",
and FOLDER/client.toml, a profile that may do everything. Later runs reuse them,
and upgrade the cluster if an older release made it. With --stores, each member also has
a standalone relay, since a broker that has stores keeps its link for votes.
A process that dies stays dead. The folder holds every member's secrets, so it is for
development only. Each server has its metrics 50 ports above its own.`,
		Example: "  tallylog dev --dir /tmp/tally\n  tallylog status --profile /tmp/tally/client.toml",
		Args:    arguments(0),
	}
	requiredFlag(cmd, &dir, "dir", "the `FOLDER` for keys, settings and data")
	cmd.Flags().Uint16Var(&basePort, "base-port", 7400, "the first broker's `PORT`, fixed by the first run")
	cmd.Flags().Uint8Var(&brokers, "brokers", devBrokers, "the `NUMBER` of members, each with a broker, fixed by the first run")
	// Stores gain nothing on one machine, so they are off. Turn them on to rehearse running them. See journal/decisions/stores.md.
	cmd.Flags().Uint8Var(&stores, "stores", 0, "each broker's `NUMBER` of store processes, fixed by the first run")
	cmd.RunE = a.run(func(ctx context.Context, _ []string) error {
		if brokers < identity.MinSeats || brokers > identity.MaxVoters {
			return badInputf("--brokers must be from %d to %d", identity.MinSeats, identity.MaxVoters)
		}
		if stores > identity.MaxStores {
			return badInputf("--stores must be from 0 to %d", identity.MaxStores)
		}
		if highest := 1<<16 - 1 - devPort(devSize(int(brokers), int(stores))-1); basePort == 0 || int(basePort) > highest {
			return badInputf("--base-port must be from 1 to %d", highest)
		}
		lock, err := prepareDev(devnet.Dir(dir), devSpec(int(basePort), int(brokers), int(stores)), cmd.Flags().Changed)
		if err != nil {
			return badInput(err)
		}
		return errors.Join(a.runDev(ctx, devnet.Dir(dir)), lock.Close())
	})
	return cmd
}

// devPort is how far above the base port the ith server listens. It skips the ports of metrics.
func devPort(i int) int { return i + i/config.MetricsOffset*config.MetricsOffset }

// devSize counts the brokers, their stores and, if there are any, the relays.
func devSize(brokers, stores int) int { return brokers * (1 + stores + min(stores, 1)) }

func devSpec(basePort, brokers, stores int) devnet.Spec {
	var servers []devnet.Server
	for i := range devSize(brokers, stores) {
		servers = append(servers, devnet.Loopback(basePort+devPort(i), 1)...)
	}
	spec := devnet.Spec{Terms: devnet.DefaultTerms(devLanes), Brokers: servers[:brokers], CacheBytes: devCache, Metrics: true}
	spec.Relays = servers[brokers*(1+stores):]
	for m := range brokers {
		spec.Stores = append(spec.Stores, servers[brokers+m*stores:][:stores])
	}
	return spec
}

// devMembers returns how many members a folder has.
func devMembers(dir devnet.Dir) int { return countPaths(dir.Member) }

// devStores returns how many stores a folder has for a member.
func devStores(dir devnet.Dir, m int) int {
	return countPaths(func(k int) string { return dir.Store(m, k) })
}

// countPaths returns the first number whose path does not exist.
func countPaths(path func(int) string) (n int) {
	for ; ; n++ {
		if _, err := os.Stat(path(n)); err != nil {
			return n
		}
	}
}

// prepareDev locks the folder, and lays it out on first use.
func prepareDev(dir devnet.Dir, spec devnet.Spec, given func(flag string) bool) (*disk.Dir, error) {
	_, err := os.Stat(dir.Member(0))
	fresh := errors.Is(err, fs.ErrNotExist)
	if fresh {
		// A port in use must not leave a cluster behind that is bound to it.
		for _, s := range slices.Concat(spec.Brokers, slices.Concat(spec.Stores...), spec.Relays) {
			if err := server.CheckListen(s.Address); err != nil {
				return nil, fmt.Errorf("%w: choose another --base-port", err)
			}
		}
	}
	lock, err := disk.OpenDir(string(dir))
	if err != nil {
		return nil, err
	}
	if fresh {
		err = layDev(dir, spec)
	} else {
		err = checkDev(dir, spec, given)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func layDev(dir devnet.Dir, spec devnet.Spec) error {
	if err := dir.Lay(spec); err != nil {
		return err
	}
	for m := range spec.Brokers {
		if err := createData(dir.Member(m)); err != nil {
			return err
		}
	}
	return nil
}

func checkDev(dir devnet.Dir, spec devnet.Spec, given func(flag string) bool) error {
	if n := devStores(dir, 0); given("stores") && n != len(spec.Stores[0]) {
		return fmt.Errorf("the cluster in %s has %d stores for each broker: leave out --stores, or use a new folder", dir, n)
	}
	first, err := config.LoadBroker(dir.Broker(0))
	if err != nil {
		return err
	}
	members := int(first.Genesis.Members())
	if given("brokers") && members != len(spec.Brokers) {
		return fmt.Errorf("the cluster in %s has %d brokers: leave out --brokers, or use a new folder", dir, members)
	}
	if given("base-port") && first.Advertise != spec.Brokers[0].Address {
		return fmt.Errorf("the cluster in %s starts at %s: leave out --base-port, or use a new folder", dir, first.Advertise)
	}
	var brokers []*config.Broker
	for m := range members {
		cfg, err := config.LoadBroker(dir.Broker(m))
		if err != nil {
			return err
		}
		if err := server.CheckListen(cfg.Listen); err != nil {
			return err
		}
		brokers = append(brokers, cfg)
	}
	return server.AdoptData(brokers)
}

func (a *app) runDev(ctx context.Context, dir devnet.Dir) error {
	starting, failed := context.WithCancelCause(ctx)
	defer failed(nil)
	var processes []*devnet.Process
	defer func() { devnet.Stop(processes...) }()
	for _, s := range devServers(dir) {
		p, err := s.start(func(ended error) {
			if ctx.Err() == nil {
				note("%v", ended)
			}
			if ctx.Err() == nil && !errors.Is(ended, errCleanStop) { // as when its member has left
				failed(ended)
			}
		})
		if err != nil {
			return err
		}
		processes = append(processes, p)
	}
	if err := a.awaitDev(starting, dir); err != nil && ctx.Err() == nil {
		return exitWith(exitFailed, fmt.Errorf("the cluster did not start: %w", cmp.Or(context.Cause(starting), err)))
	}
	<-ctx.Done()
	return nil
}

var errCleanStop = errors.New("told to")

// devServer is a process of dev. Its log and id go beside its settings, in files whose names start with prefix.
type devServer struct{ name, command, settings, prefix string }

func devServers(dir devnet.Dir) (all []devServer) {
	for m := range devMembers(dir) {
		all = append(all, devServer{fmt.Sprint("broker ", m), "broker", dir.Broker(m), ""})
		for k := range devStores(dir, m) {
			all = append(all, devServer{fmt.Sprintf("store %d of broker %d", k, m), "store", dir.Store(m, k), ""})
		}
		if _, err := os.Stat(dir.Relay(m)); err == nil {
			all = append(all, devServer{fmt.Sprint("relay ", m), "relay", dir.Relay(m), fmt.Sprintf("relay-%d.", m)})
		}
	}
	return all
}

func (s devServer) start(ended func(error)) (*devnet.Process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	log := config.Beside(s.settings, s.prefix+"log")
	p, err := devnet.Start(exec.Command(self, s.command, "--config", s.settings, "--"+tiedFlag), log)
	if err != nil {
		return nil, err
	}
	go func() {
		how := cmp.Or(p.Wait(), errCleanStop)
		ended(fmt.Errorf("%s stopped (%w): see %s", s.name, how, log))
	}()
	return p, config.Replace(config.Beside(s.settings, s.prefix+"pid"), fmt.Appendln(nil, p.PID()), config.Public)
}

// awaitDev prints the ready line once all brokers vote, all stores and relays serve, the newest rules
// are in force, and an empty batch has gone the whole way of an append.
func (a *app) awaitDev(ctx context.Context, dir devnet.Dir) error {
	a.logOnlyWarnings()
	c, err := dial(ctx, dir.Profile())
	if err != nil {
		return err
	}
	defer func() { _ = c.Close() }()
	slow := time.AfterFunc(a.timeout, func() { note("not ready after %v: see %s/broker-*/log", a.timeout, dir) })
	defer slow.Stop()
	err = poll(ctx, func() (bool, error) {
		status, err := c.Status(ctx)
		if err != nil || slices.ContainsFunc(status.Brokers, notServing) || slices.ContainsFunc(status.Problems, lacksLink) {
			return false, err
		}
		cluster, err := c.DescribeCluster(ctx)
		return err == nil && operator.LackingRelays(cluster) == nil, nil
	})
	if err == nil {
		err = upgradeDev(ctx, c)
	}
	if err == nil {
		err = giveDevReadingKeys(ctx, c, dir)
	}
	if err == nil {
		err = poll(ctx, func() (bool, error) { return appendNothing(ctx, c) == nil, nil })
	}
	if err != nil {
		return err
	}
	profile, err := filepath.Abs(dir.Profile())
	if err != nil {
		return err
	}
	return a.ready(profile, "export "+profileVariable+"="+shellQuoted(profile))
}

func shellQuoted(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

func lacksLink(p tallylog.Problem) bool { return p.Kind == tallylog.ProblemLink }

func notServing(b tallylog.BrokerStatus) bool {
	return !attends(b) && b.State != tallylog.Voting || b.State == tallylog.Voting && slices.ContainsFunc(b.Stores, func(s tallylog.StoreStatus) bool { return s.State == tallylog.StoreUnreachable })
}

func appendNothing(ctx context.Context, c *tallylog.Client) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	p, err := c.OpenProducer(ctx, "")
	if err != nil {
		return err
	}
	pending, err := p.Send(ctx, nil)
	if err == nil {
		_, err = pending.Wait(ctx)
	}
	return errors.Join(err, p.Close(ctx))
}
