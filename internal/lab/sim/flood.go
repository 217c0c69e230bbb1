package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/costly"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

const (
	floodOneIn = 10
	// Passing a member's window of results takes millions of events, so few seeds try.
	hoardOneIn = 250
)

// What a flood may leave at any honest broker. Each has room for the honest load too.
const (
	maxHeld     = 64 << 20 // beside bundles
	maxSnapshot = state.MemberWindowBytes + 1<<20
	// The disk may grow by keptPerByte times what the member sent, and by one file of each kind.
	keptPerByte = 8
	keptAnyway  = 64 << 20
)

// flood is a way for one member to make others spend as much as it can.
type flood struct {
	name string
	// settings, if any, bring the flood's bound within reach of a short storm.
	settings func(*wire.Cluster)
	// start begins it, and returns the check of its own bound, for the end of the storm.
	start func(*flooder) (judge func())
	// asBroker says that it uses its member's broker's key, in that broker's place.
	asBroker bool
	// atStore says that it may be aimed at a store. Each member then has one.
	atStore bool
}

var floods = []flood{
	{name: "flood-withheld-bundles", settings: budget(250), start: withholdBundles, atStore: true},
	{name: "flood-stray-bundles", settings: budget(200), start: strayBundles, atStore: true},
	{name: "flood-as-guest", settings: budget(1600), start: crowdRelays},
	{name: "flood-requests", start: submitRequests},
	{name: "flood-commits", start: submitCommits},
	{name: "flood-padded-calls", start: padCalls},
	{name: "flood-forged-calls", start: forgeCalls},
	{name: "flood-queries", start: padQueries},
	{name: "flood-heartbeats", settings: wideSandbox, start: reaskAssignments},
	{name: "flood-hellos", start: padHellos, atStore: true},
	{name: "flood-skipped-results", start: skipResults},
	{name: "flood-agreement", start: breakAgreementLinks, asBroker: true},
	{name: "flood-results", start: padResults, asBroker: true},
}

var hoard = flood{name: "flood-last-results", settings: rareCheckpoints, start: hoardResults}

// withoutBroker reports whether the flooder's broker never runs. The hoard then costs a quarter less.
func (f *flood) withoutBroker() bool { return f.asBroker || f == &hoard }

func budget(batchesPerSecond uint32) func(*wire.Cluster) {
	return func(c *wire.Cluster) { c.Settings.BatchesPerSecond = batchesPerSecond }
}

func wideSandbox(c *wire.Cluster) { c.Topics[sandboxTopic-1].Lanes = 2048 }

func rareCheckpoints(c *wire.Cluster) {
	c.Settings.CheckpointBytes, c.Settings.RetentionBytes = 8<<20, ampleRetention
}

// drawFlood turns some plans into a flood by the last of four members. It is then the only
// trouble, since every restart renews a broker's allowances and would blur the bounds.
func (p *plan) drawFlood(r *rand.Rand) {
	switch {
	case r.IntN(hoardOneIn) == 2: // with 0, one of the first few dozen seeds would be this slow
		p.flood, p.storm = &hoard, 10*time.Second
		p.latency, p.scheduling, p.work, p.syncTime = simhost.Delay{Max: time.Millisecond}, simhost.Delay{}, simhost.Delay{}, 0
	case r.IntN(floodOneIn) == 0:
		p.flood, p.storm = &floods[r.IntN(len(floods))], between(r, 4*time.Second, 6*time.Second)
	default:
		return
	}
	p.characters, p.lies, p.faults, p.vandal = slices.Repeat([]character{sound}, 4), nil, nil, false
}

func (p *plan) floodSettings(c *wire.Cluster) {
	if p.flood != nil && p.flood.settings != nil {
		p.flood.settings(c)
	}
}

// flooder is the hostile member's process.
type flooder struct {
	*client.Client
	run     *run
	process *simhost.Process
	seat    wire.Seat
	member  wire.MemberID
	victim  *brokerNode // of the floods that need only one
}

func (r *run) addFlooder() {
	if r.plan.flood == nil {
		return
	}
	own := r.brokers[len(r.brokers)-1]
	machine, credential := r.Machine("flooder"), r.keys.Credential(own.member, identity.Clients|identity.Relay)
	if r.plan.flood.asBroker {
		machine, credential = own.Machine, own.credential
	}
	own.gone = r.plan.flood.withoutBroker()
	trust := identity.NewTrust(r.keys.Cluster)
	p := machine.Start(trust, credential)
	f := &flooder{
		Client: client.New(client.Config{Loop: p.Loop, Network: p.Network, Trust: trust, Credential: credential}),
		run:    r, process: p, member: own.member, seat: own.id, victim: r.brokers[0],
	}
	judge := r.plan.flood.start(f)
	r.After(r.plan.storm, func() {
		r.result.Fired[r.plan.flood.name]++
		judge()
		f.judgeWhatIsKept()
		p.Kill()
	})
}

// mustCostAtMost fails the run if the flood has cost more than a rate allows, after a burst.
func (f *flooder) mustCostAtMost(perSecond float64, burst, cost int, what string) {
	bound := int(perSecond*f.run.Elapsed().Seconds()) + burst
	f.run.log.Info("metered", "what", what, "cost", cost, "bound", bound)
	if cost > bound {
		f.run.violate(BoundedCost, "%s cost %d %s, and the bound is %d", f.run.plan.flood.name, cost, what, bound)
	}
}

func (f *flooder) judgeWhatIsKept() {
	b, read := f.victim, 0
	for _, s := range b.servers() {
		for _, usage := range s.usages { // an upgrade restarts it
			read += usage.ReadFrom(f.member)
		}
	}
	for _, s := range b.servers() {
		free, total, _ := s.Disk.Mount().Space()
		f.mustCostAtMost(0, keptAnyway+keptPerByte*read, int(total-free), "bytes of disk at "+s.Address)
	}
	for _, s := range b.stores {
		f.mustCostAtMost(0, maxHeld, simhost.Held(s.store), "bytes of memory at "+s.Address)
	}
	f.mustCostAtMost(0, maxSnapshot, largestCheckpoint(b.Disk.Mount()), "bytes in a snapshot")
	if f.run.plan.flood != &hoard {
		f.mustCostAtMost(0, maxHeld, simhost.Held(b.broker), "bytes of memory")
	}
}

func largestCheckpoint(folder disk.FS) (largest int) {
	names, _ := folder.List()
	for _, name := range names {
		if strings.HasPrefix(name, "checkpoint-") {
			content, _ := disk.ReadFile(folder, name)
			largest = max(largest, len(content))
		}
	}
	return largest
}

// submit calls done only if the request succeeds.
func (f *flooder) submit(request *wire.Request, done func(*wire.Result)) {
	f.Submit(request, max(f.run.plan.storm, requestDeadline), func(result *wire.Result, err error) {
		if err == nil {
			done(result)
		}
	})
}

func (f *flooder) author() *costly.Author {
	return &costly.Author{Cluster: f.Trust.Cluster(), Peer: f.Credential.Peer, Notary: f.run.keys.Notary(f.seat), Rand: f.run.rand, Group: sandbox}
}

// submitRequests keeps the dearest requests of some operations under way.
func submitRequests(f *flooder) func() {
	a := f.author()
	requests := a.Requests()
	var repeat func(op string)
	repeat = func(op string) {
		a.Cluster, a.Now = f.Trust.Cluster(), f.Loop.Wall().UnixNano()
		f.Submit(requests[op](), requestDeadline, func(result *wire.Result, _ error) {
			a.Learn(result)
			f.Loop.After(200*time.Millisecond, func() { repeat(op) })
		})
	}
	for _, op := range some(f.run.rand, slices.Sorted(maps.Keys(requests)), 0.5) {
		repeat(op)
	}
	return f.bytesAtMost(channel.Request, 16*mib)
}

// submitCommits owns a lane with an event, and fills its share of a block with commits of that.
func submitCommits(f *flooder) func() {
	const atOnce = 128
	a := f.author()
	requests := a.Requests()
	openProducer(producer.Config{Client: f.Client}, func() {}, func(p *producer.Producer, _ int) {
		_, _, _ = p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: sandboxTopic}}})
	})
	loop.Every(f.Loop, time.Second, func() {
		a.Worker = 0 // it sends no heartbeats, so its last session is ending
		f.submit(requests["join"](), a.Learn)
		f.Loop.After(300*time.Millisecond, func() {
			f.submit(requests["describe"](), func(result *wire.Result) {
				a.Learn(result)
				for range atOnce {
					f.submit(requests["commit"](), a.Learn)
				}
			})
		})
	})
	return f.bytesAtMost(channel.Request, 16*mib)
}
