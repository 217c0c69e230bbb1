package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/liar"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

const (
	faulty    = 2 // f
	members   = 3*faulty + 1
	lanes     = 16
	relays    = 3
	producers = 3
	workers   = 4
	liesEach  = 3

	// patience is how long anything may take, once no fault holds it up, before it counts as hung.
	patience = 90 * time.Second
)

// fatalLie is told by a member's stores to their own voter, which must stop once it sees that it has diverged.
const fatalLie = "forge-manifests"

// mutingLie makes a broker's WRITEs count for nothing, as if it had stopped.
const mutingLie = "deny-eager"

var relayLies = []string{"garble", "send-to-few", "send-gaps", "replay-batches", "skip-batches"}

// Config describes one run.
type Config struct {
	// Dir is a new folder. The run leaves its record and every process's log there.
	Dir string
	// Seed picks the liars, their lies, the stores, the kind of copies and the faults. Timing is the machine's.
	Seed uint64
	// Duration is how long faults go on starting, and Rate the events a second meanwhile.
	Duration time.Duration
	Rate     int
	// Stores is the most that a member starts with, up to MaxStores. With 0, none is added either.
	Stores int
	// FullDisks gives brokers and stores small disks, and starts the workers only once those are full. It
	// caught a build that could not drain on 4 seeds of 4. It is off, since most other checks cannot judge its
	// record. Turn it on after a change to retention or disks. See journal/decisions/lab.md.
	FullDisks bool
	// Operations are done one after another, amid faults that go on until the last is over.
	Operations []Operation
	// Command makes a process that passes its argument to Play.
	Command func(part string) *exec.Cmd
}

// run is the conductor of one audit.
type run struct {
	Config
	diary
	client *tallylog.Client
	nodes  map[role][]*node
	// gateway is the address for Kafka clients.
	gateway string
	// honest and liars are the founders' brokers.
	honest, liars, newcomers []*node
	// turns has a lock for each role, held by whoever is stopping or starting its nodes.
	// The stores' may be taken by one who has the brokers' or the admins'.
	turns map[role]*sync.Mutex
	// losing is held while a disk is lost, so that only one member's is at a time. It is taken last.
	losing sync.Mutex
	// saved is the first proof that proveAny got.
	saved   []byte
	savedAt position
}

// takeTurns returns a function that gives them back.
func (r *run) takeTurns(roles ...role) func() {
	for _, role := range roles {
		r.turns[role].Lock()
	}
	return func() {
		for _, role := range roles {
			r.turns[role].Unlock()
		}
	}
}

func clusterDir(dir string) devnet.Dir { return devnet.Dir(filepath.Join(dir, "cluster")) }

// Run plays one audit, and leaves its record for Load. What goes wrong in the cluster
// is in the record, so an error means that the audit itself could not run.
func Run(ctx context.Context, cfg Config) error {
	r := &run{Config: cfg, nodes: map[role][]*node{}, turns: map[role]*sync.Mutex{store: {}, admin: {}}}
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
	if r.client, err = tallylog.Dial(ctx, clusterDir(r.Dir).MemberProfile(r.honest[0].Member), tallylog.OnLie(r.accuse)); err != nil {
		return err
	}
	r.note(Entry{Kind: Cast, Brokers: indexes(r.liars), Note: r.storeCounts()})
	play := r.play
	if r.FullDisks {
		play = r.fillAndDrain
	}
	if err = play(ctx); err != nil {
		status, _ := r.client.Status(ctx) // an empty one tells as much
		r.note(Entry{Kind: Examined, Status: &status})
	}
	if err := errors.Join(err, each(r.all(everyRole...), (*node).kill)); err != nil {
		r.note(Entry{Kind: Hung, Note: err.Error()})
	}
	return errors.Join(ctx.Err(), r.client.Close(), r.file.Close())
}

func (r *run) all(roles ...role) (nodes []*node) {
	for _, role := range roles {
		nodes = append(nodes, r.nodes[role]...)
	}
	return slices.DeleteFunc(nodes, func(n *node) bool { return n.vacant })
}

func indexes(nodes []*node) (list []int) {
	for _, n := range nodes {
		list = append(list, n.Index)
	}
	return list
}

func (r *run) play(ctx context.Context) error {
	defer meanwhile(ctx, func(ctx context.Context) { r.describe(ctx) }, r.proveAny)()
	return inTurn(ctx, toEach(r.all(everyRole...), (*node).start), r.awaitFlow, r.sabotage(allFaults), r.finish)
}

// lay writes the cluster's files, and casts the parts.
func (r *run) lay(port int) error {
	random := rand.New(rand.NewPCG(r.Seed, 0))
	spec := devnet.Spec{Terms: devnet.DefaultTerms(lanes), Brokers: devnet.Loopback(port, members), Relays: devnet.Loopback(port+members, relays), CacheBytes: 16 << 20}
	spec.Terms.Settings.RetentionBytes, spec.Terms.Settings.CheckpointBytes = 1<<40, 1<<20
	spec.Terms.Groups[0].Copies = []string{"full", "digest"}[random.IntN(2)]
	if r.FullDisks {
		spec.Terms.Settings.RetentionBytes, spec.Terms.Settings.CheckpointBytes = config.Size(r.diskBytes()/8), 0
	}
	if r.Seed%3 != 0 || r.with(Spools) {
		spec.SpoolBytes = tinySpool
	}
	if r.with(Retention) {
		spec.Terms.Settings.RetentionBytes = sharedRetention
	}
	if r.with(Upgrade) {
		spec.Rules = identity.NewestRules - 1
	}
	order := random.Perm(members)
	gang := []wire.MemberID{wire.MemberID(order[0]), wire.MemberID(order[1])}
	spec.RelayOwners = []int{order[0], 1, 2}
	for role, count := range map[role]int{broker: members, relay: relays, producer: producers, worker: workers, reader: 1} {
		r.turns[role] = new(sync.Mutex)
		for i := range count {
			// Clients belong to the first members, whether those are honest or not.
			p := part{Dir: r.Dir, Role: role, Index: i, Member: i, Seed: r.Seed, Rate: max(1, r.Rate/producers), Gang: gang, FullDisks: r.FullDisks, Operations: r.Operations}
			r.nodes[role] = append(r.nodes[role], &node{part: p, command: r.Command})
		}
	}
	for i, m := range order {
		n := r.nodes[broker][m]
		n.address = spec.Brokers[m].Address
		if i < faulty {
			// With both liars stopped for good, one lost disk would be a fault too many.
			n.Lies = slices.DeleteFunc(shuffled(random, liar.Names()), func(lie string) bool { return i > 0 && lie == fatalLie })[:liesEach]
			if r.with(Return) && !slices.Contains(n.Lies, mutingLie) {
				n.Lies[0] = mutingLie
			}
			r.liars = append(r.liars, n)
		} else {
			r.honest = append(r.honest, n)
		}
	}
	// A producer starts on a relay of its own member, so this one meets the lying relay at each session.
	r.nodes[producer][0].Member = order[0]
	r.nodes[relay][0].Lies = []string{"forge-results", shuffled(random, relayLies)[0]}
	if r.with(Relays) {
		for _, n := range r.nodes[relay][1:] {
			n.Member, n.address, spec.RelayOwners[n.Index] = order[faulty], spec.Relays[n.Index].Address, order[faulty]
		}
	}
	if r.with(Siblings) {
		r.nodes[relay] = nil
	}
	r.castStores(random, port+members+relays, &spec)
	for i, server := range devnet.Loopback(port+devnet.ClaimedPorts-1-newcomers, newcomers) {
		p := part{Dir: r.Dir, Role: broker, Index: members + i, Member: members + i}
		r.newcomers = append(r.newcomers, &node{part: p, command: r.Command, address: server.Address})
	}
	if r.with(Sites) {
		r.spread()
	}
	r.gateway = devnet.Loopback(port+devnet.ClaimedPorts-1, 1)[0].Address
	if err := clusterDir(r.Dir).Lay(spec); err != nil {
		return err
	}
	if r.with(Archives) {
		if err := each(r.nodes[broker], r.nameArchive); err != nil {
			return err
		}
	}
	if r.with(Revocation) {
		if err := r.castThieves(); err != nil {
			return err
		}
	}
	return each(r.nodes[broker], func(n *node) error { return n.withConfig(server.CreateData) })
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
