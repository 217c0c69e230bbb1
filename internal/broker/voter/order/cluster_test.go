package order_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/liar"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// cluster is brokers that run only Order, on a simulated host. It fails the test if
// two of them decide differently, or an honest one is caught voting twice.
type cluster struct {
	*simhost.World
	t       testing.TB
	keys    *identitytest.Keys
	brokers []*broker
	clients []*identity.Credential

	chain   []*control.Block
	sent    map[identity.RequestID]time.Duration
	waits   []time.Duration // from each request's submission to its first decision
	lastAt  time.Duration   // of the last new block
	longest time.Duration   // between two new blocks
	bundles int

	gang             []wire.Seat
	lying            bool
	losingComplaints bool
	edit             func(from, to wire.Seat, frame *wire.OrderFrame) // may be nil
	told             liar.Tally
	tip              *control.Decided       // of the last block of the chain
	plans            []*wire.SignedRecovery // that admins have made
	exposed          map[wire.Seat]bool
}

type broker struct {
	*simhost.Machine
	id          wire.Seat
	process     *simhost.Process
	order       *order.Order
	votes       *datadir.Votes
	lies        []string
	height      uint64
	checkpoint  uint64 // the height that it starts from
	reports     int
	behind      bool
	hasty       bool // it leads with no regard to the pace
	robbed      bool // its host is what makes its timers late
	failure     error
	lacks       uint64                      // the first block, if any, whose bundles it cannot find
	lacksOthers bool                        // it cannot find those of undecided blocks
	boast       func(*wire.RecoveryAccount) // changes what it tells admins
	limit       uint64                      // of execution
	// state is set for a broker that was set up from a copy of its keys, and so anchors a log that nothing vouches for.
	state *simhost.Disk
	// stateFull has that disk refuse every write, as a full one does that copies on write.
	stateFull bool
}

func newCluster(t testing.TB, n int, seed uint64, edits ...func(*wire.Cluster)) *cluster {
	c := &cluster{
		World: simhost.New(seed), t: t, keys: identitytest.New(n, 1, edits...).Cheap(),
		sent: map[identity.RequestID]time.Duration{}, exposed: map[wire.Seat]bool{},
	}
	if os.Getenv("TALLYLOG_TEST_LOG") != "" {
		c.Log = os.Stderr
	}
	for id := range wire.Seat(n) {
		b := &broker{Machine: c.Machine(c.keys.Cluster.Member(wire.MemberID(id)).GetAddress()), id: id}
		b.SyncTime = 500 * time.Microsecond
		c.must(datadir.Create(b.Disk.Mount(), c.keys.Cluster.ID, wire.MemberID(id)))
		c.brokers = append(c.brokers, b)
		c.clients = append(c.clients, c.keys.Credential(wire.MemberID(id), identity.Reader))
	}
	return c
}

// running returns a cluster in which all vote and requests flow.
func running(t testing.TB, n int, seed uint64) *cluster {
	c := newCluster(t, n, seed)
	c.run()
	return c
}

func (c *cluster) run() {
	c.start(c.brokers...)
	c.awaitVoting(time.Second, c.brokers...)
	c.load(10 * time.Millisecond)
	c.RunFor(300 * time.Millisecond)
	c.measure()
}

func (c *cluster) complaint(term uint64) agree.Claim {
	return control.New(c.keys.Cluster).Instance().Complaint(term)
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) start(brokers ...*broker) {
	for _, b := range brokers {
		c.startFrom(b, c.stateAt(b.checkpoint))
	}
}

func (c *cluster) startFrom(b *broker, state *control.State) {
	trust, credential := identity.NewTrust(c.keys.Cluster), c.keys.Credential(wire.MemberID(b.id), identity.Broker)
	b.process = b.Start(trust, credential)
	folder, err := datadir.Open(b.process.Disk, c.keys.Cluster.ID, wire.MemberID(b.id))
	c.must(err)
	if b.state != nil {
		birth := func(string) (uint64, error) { return 1, nil }
		_, err = folder.Votes.Anchor(datadir.Anchor{Folder: refusing{b.state.Mount(), &b.stateFull}, Name: "voted", Birth: birth, OuterBirth: birth})
		c.must(err)
	}
	network, _ := liar.Wrap(liar.Config{
		Loop: b.process.Loop, Network: b.process.Network, Trust: trust, Credential: credential, Notary: c.keys.Notary(b.id),
		Lies: b.lies, Gang: c.hostileMembers(), Active: func() bool { return c.lying }, Tally: &c.told,
	})
	b.votes, b.height, b.behind, b.failure = folder.Votes, b.checkpoint, false, nil
	b.order, err = order.New(order.Config{
		Loop: b.process.Loop, Network: lossyNetwork{network, c, b.id}, Trust: trust, Notary: c.keys.Notary(b.id), Credential: credential,
		Votes: folder.Votes, State: state, Log: b.process.Log, Bundles: b,
		Checkpoint: func() (*control.State, error) { return c.stateAt(b.checkpoint), nil },
		Fatal:      func(err error) { b.failure = err },
		Decided:    func(d *control.Decided) { c.decided(b, d) },
		Reported:   func(*control.Report, uint64) { b.reports++ },
		Behind:     func(uint64) { b.behind = true },
		Robbed:     func() bool { return b.robbed },
		Rejoined:   func() {},
		Lied:       c.lied,
	})
	c.must(err)
}

func (c *cluster) decided(b *broker, d *control.Decided) {
	block := d.Block
	if block.Height <= b.height {
		c.t.Fatalf("broker %d went from height %d to %d", b.id, b.height, block.Height)
	}
	b.height = block.Height
	if len(c.plans) > 0 && b.height <= b.limit && (b.lacks == 0 || b.height < b.lacks) { // only plans look at execution
		b.order.Progress(b.height, proof.Hash{})
	}
	if b.hasty {
		b.order.SkipPause()
	}
	if block.Height <= uint64(len(c.chain)) {
		if c.chain[block.Height-1].Hash != block.Hash {
			c.t.Fatalf("broker %d forked at height %d", b.id, block.Height)
		}
		return
	}
	c.tip = d
	c.chain, c.bundles = append(c.chain, block), c.bundles+len(d.Bundles)
	c.longest, c.lastAt = max(c.longest, c.Elapsed()-c.lastAt), c.Elapsed()
	for _, r := range block.Requests {
		if at, ok := c.sent[r.ID]; ok {
			c.waits = append(c.waits, c.Elapsed()-at)
			delete(c.sent, r.ID)
		}
	}
}

func (c *cluster) lied(_ *identity.Era, first, _ *wire.Signed) {
	if !slices.Contains(c.gang, wire.Seat(first.Broker)) {
		c.t.Fatalf("honest broker %d voted twice", first.Broker)
	}
	c.exposed[wire.Seat(first.Broker)] = true
}

// load has the members' clients take turns to send a request to every broker.
func (c *cluster) load(period time.Duration) {
	var turn int
	var next func()
	next = func() {
		turn++
		c.submit(c.request(wire.Seat(turn%len(c.clients))), c.brokers...)
		c.After(period, next)
	}
	next()
}

func (c *cluster) request(member wire.Seat) *identity.Request {
	cluster, recoveries := c.keys.Cluster, control.Recoveries(nil)
	if c.tip != nil {
		cluster, recoveries = c.tip.Cluster, c.tip.Recoveries
	}
	r, err := c.clients[member].SignRequest(cluster, &wire.Request{
		Recovery: recoveries.Signed(),
		Nonce:    fmt.Append(nil, c.Rand().Uint64()),
		Expires:  c.Now().Add(control.Lifetime).UnixNano(),
		Op:       &wire.Request_CloseProducer{CloseProducer: &wire.CloseProducer{}},
	})
	c.must(err)
	return r
}

func (c *cluster) submit(r *identity.Request, to ...*broker) {
	c.sent[r.ID] = c.Elapsed()
	for _, b := range to {
		if b.order != nil {
			b.order.Submit(r)
		}
	}
}

// openStream opens stream 1.
func (c *cluster) openStream() {
	key := c.keys.Key("stream")
	r, err := c.keys.Credential(0, identity.Relay).SignRequest(c.keys.Cluster, &wire.Request{
		Expires: c.Now().Add(control.Lifetime).UnixNano(),
		Op:      &wire.Request_OpenStream{OpenStream: &wire.OpenStream{Address: "relay:1", Key: key[32:]}},
	})
	c.must(err)
	c.submit(r, c.brokers...)
	c.RunFor(100 * time.Millisecond)
}

// hold has brokers report one bundle of stream 1.
func (c *cluster) hold(number uint64, brokers ...*broker) {
	hash := proof.Sum(proof.KindBundle, fmt.Append(nil, number))
	for _, b := range brokers {
		b.order.Hold([]*wire.Holding{{Stream: 1, First: number, Hashes: hash[:]}}, 0)
	}
}

const steadyBundles = 200

// holdEvery has all brokers hold steadyBundles of stream 1, one more in each period. It returns
// the mean time for which they have waited to be ordered.
func (c *cluster) holdEvery(period time.Duration) (wait time.Duration) {
	var hashes []byte
	for held := 1; held <= steadyBundles; held++ {
		hash := proof.Sum(proof.KindBundle, hashes)
		hashes = append(hashes, hash[:]...)
		for _, b := range c.brokers {
			b.order.Hold([]*wire.Holding{{Stream: 1, Hashes: hashes}}, 0)
		}
		c.RunFor(period)
		wait += time.Duration(held-c.bundles) * period
	}
	return wait / steadyBundles
}

// stateAt is what a checkpoint of that height would hold.
func (c *cluster) stateAt(height uint64) *control.State {
	s := control.New(c.keys.Cluster)
	for _, block := range c.chain[:height] {
		s.Apply(block)
	}
	return s
}

func (b *broker) voting() bool {
	_, _, _, voting := b.order.Status()
	return voting
}

func (b *broker) term() uint64 {
	_, term, _, _ := b.order.Status()
	return term
}

func (c *cluster) await(limit time.Duration, what string, done func() bool) {
	c.t.Helper()
	if !c.RunUntil(limit, done) {
		c.t.Fatalf("at %v, still waiting after %v for %s", c.Elapsed(), limit, what)
	}
}

func (c *cluster) awaitVoting(limit time.Duration, brokers ...*broker) {
	c.t.Helper()
	c.await(limit, "brokers to vote", func() bool {
		return !slices.ContainsFunc(brokers, func(b *broker) bool { return !b.voting() })
	})
}

// awaitProgress waits until the brokers have all decided a block that is new now.
func (c *cluster) awaitProgress(limit time.Duration, brokers ...*broker) {
	c.t.Helper()
	goal := uint64(len(c.chain)) + 2
	c.await(limit, "new blocks", func() bool {
		return !slices.ContainsFunc(brokers, func(b *broker) bool { return b.height < goal })
	})
}

// measure forgets the waits and stalls so far.
func (c *cluster) measure() { c.waits, c.longest, c.lastAt = nil, 0, c.Elapsed() }

func (c *cluster) stall() time.Duration { return max(c.longest, c.Elapsed()-c.lastAt) }

func percentile(waits []time.Duration, p int) time.Duration {
	return slices.Sorted(slices.Values(waits))[(len(waits)-1)*p/100]
}

func (c *cluster) atMost(what string, got, limit time.Duration) {
	c.t.Helper()
	c.t.Logf("%s: %v", what, got)
	if got > limit {
		c.t.Errorf("%s is %v of simulated time, over %v", what, got, limit)
	}
}

func (c *cluster) wantTerm(b *broker, term uint64) {
	c.t.Helper()
	if got := b.term(); got != term {
		c.t.Errorf("broker %d is in term %d, want %d", b.id, got, term)
	}
}

func (c *cluster) hostileMembers() (members []wire.MemberID) {
	for _, seat := range c.gang {
		members = append(members, c.keys.Cluster.MemberAt(seat))
	}
	return members
}
