package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/devnet"
	"github.com/tallyway/tallylog/internal/lab/liar"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/wire"
)

const (
	faulty    = 2 // f
	members   = 3*faulty + 1
	lanes     = 16
	relays    = 2
	producers = 3
	workers   = 4
	liesEach  = 3

	// patience is how long anything may take, once no fault holds it up, before it counts as hung.
	patience = 90 * time.Second
)

// Config describes one run.
type Config struct {
	// Dir is a new folder. The run leaves its record and every process's log there.
	Dir string
	// Seed picks the liars, their lies, the kind of copies and the faults. Timing is the machine's.
	Seed uint64
	// Duration is how long faults go on starting, and Rate the events a second meanwhile.
	Duration time.Duration
	Rate     int
	// Command makes a process that passes its argument to Play.
	Command func(part string) *exec.Cmd
}

// run is the conductor of one audit.
type run struct {
	Config
	diary
	client    *tallylog.Client
	nodes     map[role][]*node
	honest    []*node // brokers
	addresses []devnet.Server
}

// node is a place in the run, which one process after another fills.
type node struct {
	part
	command func(part string) *exec.Cmd
	process *devnet.Process
}

func (n *node) start() error {
	encoded, err := json.Marshal(n.part)
	if err != nil {
		return err
	}
	process, err := devnet.Start(n.command(string(encoded)), filepath.Join(n.Dir, n.name()+".log"))
	if err == nil {
		n.process = process
	}
	return err
}

// kill fails if the process had ended by itself.
func (n *node) kill() error {
	process := n.process
	if process == nil {
		return nil
	}
	n.process = nil
	_ = process.Signal(os.Kill) // Wait tells
	var exit *exec.ExitError
	if err := process.Wait(); !errors.As(err, &exit) || exit.Exited() {
		return errors.Join(fmt.Errorf("%s ended by itself", n.name()), err)
	}
	return nil
}

// stop ends the process in good order.
func (n *node) stop() error {
	devnet.Stop(n.process)
	n.process = nil
	return nil
}

func each(nodes []*node, do func(*node) error) error {
	failures := make([]error, len(nodes))
	var doing sync.WaitGroup
	for i, n := range nodes {
		doing.Go(func() { failures[i] = do(n) })
	}
	doing.Wait()
	return errors.Join(failures...)
}

func clusterDir(dir string) devnet.Dir { return devnet.Dir(filepath.Join(dir, "cluster")) }

// Run plays one audit, and leaves its record for Load. What goes wrong in the cluster
// is in the record, so an error means that the audit itself could not run.
func Run(ctx context.Context, cfg Config) error {
	r := &run{Config: cfg, nodes: map[role][]*node{}}
	port, ports, err := devnet.ClaimPorts()
	if err != nil {
		return err
	}
	defer func() { _ = ports.Close() }()
	if err := r.lay(port); err != nil {
		return err
	}
	if r.diary, err = openDiary(r.Dir, "audit"); err != nil {
		return err
	}
	if r.client, err = tallylog.Dial(ctx, clusterDir(r.Dir).MemberProfile(r.honest[0].Member)); err != nil {
		return err
	}
	everyone := slices.Concat(r.nodes[broker], r.nodes[relay], r.nodes[producer], r.nodes[worker], r.nodes[reader])
	if err := errors.Join(r.play(ctx, everyone), each(everyone, (*node).kill)); err != nil {
		r.note(Entry{Kind: Hung, Note: err.Error()})
	}
	return errors.Join(ctx.Err(), r.client.Close(), r.file.Close())
}

func (r *run) play(ctx context.Context, everyone []*node) error {
	if err := each(everyone, (*node).start); err != nil {
		return err
	}
	watching, stop := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer stop()
	watcher.Go(func() {
		for pause(watching, retryPause/2) {
			r.describe(watching)
		}
	})
	if err := r.awaitFlow(ctx); err != nil {
		return err
	}
	if err := r.injectFaults(ctx); err != nil {
		return err
	}
	return r.finish(ctx)
}

// lay writes the cluster's files, and casts the parts.
func (r *run) lay(port int) error {
	random := rand.New(rand.NewPCG(r.Seed, 0))
	r.addresses = devnet.Loopback(port, members)
	spec := devnet.Spec{Terms: devnet.DefaultTerms(lanes), Brokers: r.addresses, Relays: devnet.Loopback(port+members, relays), CacheBytes: 16 << 20}
	spec.Terms.Settings.RetentionBytes, spec.Terms.Settings.CheckpointBytes = 1<<40, 1<<20
	spec.Terms.Groups[0].Copies = []string{"full", "digest"}[random.IntN(2)]
	if err := clusterDir(r.Dir).Lay(spec); err != nil {
		return err
	}
	order := random.Perm(members)
	gang := []wire.MemberID{wire.MemberID(order[0]), wire.MemberID(order[1])}
	for role, count := range map[role]int{broker: members, relay: relays, producer: producers, worker: workers, reader: 1} {
		for i := range count {
			// Clients belong to the first members, whether those are honest or not.
			p := part{Dir: r.Dir, Role: role, Index: i, Member: i, Seed: r.Seed, Rate: max(1, r.Rate/producers), Gang: gang}
			r.nodes[role] = append(r.nodes[role], &node{part: p, command: r.Command})
		}
	}
	for i, m := range order {
		n := r.nodes[broker][m]
		if i < faulty {
			n.Lies = shuffled(random, liar.Names())[:liesEach]
		} else {
			r.honest = append(r.honest, n)
		}
	}
	return each(r.nodes[broker], func(n *node) error { return n.withConfig(server.CreateData) })
}

func (n *node) withConfig(use func(*config.Broker) error) error {
	cfg, err := config.LoadBroker(clusterDir(n.Dir).Broker(n.Index))
	if err != nil {
		return err
	}
	return use(cfg)
}

func shuffled[T any](random *rand.Rand, list []T) []T {
	list = slices.Clone(list)
	random.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

// await fails if what it names does not happen within patience.
func await(ctx context.Context, what string, happened func(context.Context) bool) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for !happened(ctx) {
		if !pause(ctx, retryPause/4) {
			return fmt.Errorf("waited in vain for %s", what)
		}
	}
	return nil
}

// describe returns nil if there was no answer.
func (r *run) describe(ctx context.Context) *tallylog.GroupInfo {
	began := now()
	group, err := r.client.DescribeGroup(ctx, devnet.Group)
	if err != nil {
		return nil
	}
	r.note(Entry{Kind: Described, Began: began, Group: group})
	return group
}

// awaitFlow waits for an event appended after the call to be committed.
func (r *run) awaitFlow(ctx context.Context) error {
	var first *tallylog.GroupInfo
	return await(ctx, "a new event to be committed", func(ctx context.Context) bool {
		group := r.describe(ctx)
		if first == nil {
			first = group
		}
		return group != nil && slices.ContainsFunc(group.Lanes, func(l tallylog.GroupLane) bool { return l.Committed > first.Lanes[l.Lane].End })
	})
}
