package fetch

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/feed"
	"github.com/tallyway/tallylog/internal/broker/link/homelink"
	"github.com/tallyway/tallylog/internal/broker/voter/queries"
	"github.com/tallyway/tallylog/internal/broker/voter/requests"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch/sources"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/liar"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

const (
	spareStay = 30 * time.Second
	brokers   = 7
	blockTime = 5 * time.Millisecond
)

// setup is how a rig differs from seven honest brokers with 16 lanes.
type setup struct {
	seed       uint64
	lanes      uint32
	copies     wire.Copies
	cacheBytes int64
	lies       map[wire.Seat]string
}

// rig is real feeds on a simulated network, all given the blocks of one state machine.
type rig struct {
	setup
	t         testing.TB
	world     *simhost.World
	keys      *identitytest.Keys
	log       *statetest.Log
	brokers   []*broker
	consumers []*consumer
	truth     map[uint32][]lane.Entry
	appended  map[uint32][]time.Time
	heights   map[uint32][]uint64 // of each event
	asked     int                 // where a lane ended
	expired   bool                // whether retention has removed the answer to that
	starts    map[uint32]uint64   // of the lanes, for queries
	serial    uint64              // of the last recovery
	lying     bool
	lost      lost.Set // that the members have voted
	toldLost  int
	sent      int // copies of events
	tally     liar.Tally
	accused   map[wire.Seat]int // evidence handed in
	clients   []*simhost.Process
	// Every worker has this certificate, and a session that owns no lane.
	credential *identity.Credential
	workers    group.Workers
}

type broker struct {
	dawdle      time.Duration
	startTakes  time.Duration          // for a lane that is not open here already
	delayed     bool                   // its new events are held up
	misstate    func(*wire.FeedStatus) // if set, it changes each status
	misvouches  bool                   // it signs vouchers badly
	unvouching  bool                   // it sends none
	understated uint64                 // if set, the height that each frame names
	sendBuffer  int                    // of its kernel, beyond the simulated host's own
	rig         *rig
	process     *simhost.Process
	trust       *identity.Trust
	feed        *feed.Feed
	queries     *queries.Server
	latest      feed.Block
	lateUntil   time.Time            // it executes no block before then
	lag         func() time.Duration // if set, how long after the others it now executes a block
	unpublished []feed.Block
	cutOff      bool                               // from the other brokers, so that it executes nothing
	gap         bool                               // its disk has nothing
	start       uint64                             // of every lane
	lacks       func(lane uint32, offset int) bool // if set, the holes in what its disk has
}

func newRig(t testing.TB, s setup) *rig {
	keys := identitytest.New(brokers, 1, func(c *wire.Cluster) {
		c.Topics[0].Lanes, c.Groups[0].Copies = max(s.lanes, identitytest.Lanes), s.copies
	}).Cheap()
	r := &rig{
		setup: s, t: t, world: simhost.New(s.seed), keys: keys, log: statetest.New(keys), lying: true,
		truth: map[uint32][]lane.Entry{}, appended: map[uint32][]time.Time{}, accused: map[wire.Seat]int{},
		heights: map[uint32][]uint64{},
	}
	r.credential = keys.Credential(0, identity.Reader|identity.Worker)
	sessions := &wire.WorkerChanges{}
	for id := range uint64(256) {
		sessions.Changed = append(sessions.Changed, &wire.LiveWorker{
			Group: identitytest.Group, Topic: uint32(identitytest.TopicID), Copies: s.copies, Key: r.credential.Peer.Key[:], Assignment: &wire.Assignment{Worker: id + 1},
		})
	}
	r.workers, _ = r.workers.With(sessions)
	for id := range wire.Seat(brokers) {
		r.brokers = append(r.brokers, r.startBroker(id))
	}
	r.log.Executed = r.executed
	r.log.Advance(blockTime)
	return r
}

func (r *rig) startBroker(id wire.Seat) *broker {
	b := &broker{rig: r, trust: identity.NewTrust(r.keys.Cluster)}
	p := r.world.Machine(r.keys.Cluster.Member(wire.MemberID(id)).Address).Start(b.trust, r.keys.Credential(wire.MemberID(id), identity.Broker))
	network := p.Network
	if lie := r.lies[id]; lie != "" {
		network, _ = liar.Wrap(liar.Config{
			Loop: p.Loop, Network: p.Network, Trust: b.trust, Notary: r.keys.Notary(id),
			Lies: []string{lie}, Active: func() bool { return r.lying }, Tally: &r.tally,
		})
	}
	network = dawdling{network, &b.dawdle}
	network = starting{network, &b.startTakes}
	network = misstating{network, b}
	b.process = p
	b.feed = feed.New(feed.Config{
		Loop: p.Loop, Network: network, Trust: b.trust, Notary: r.keys.Notary(id), History: b, CacheBytes: r.cacheBytes, Log: p.Log,
		Delayed: func() bool { return b.delayed },
	})
	b.feed.SetServing(true)
	b.queries = queries.New(queries.Config{Loop: p.Loop, Network: p.Network, Trust: b.trust, Notary: r.keys.Notary(id), History: endsOf{rig: r}})
	b.queries.Executed(math.MaxUint64)
	requests.New(requests.Config{
		Loop: p.Loop, Network: p.Network, Trust: b.trust, Steady: func() int64 { return 0 }, Accused: r.judge,
		MembersChanges: func() []*wire.MembersChange { return nil },
	})
	return b
}

// startOver restarts every broker on an empty log. The same calls as before give the same blocks.
func (r *rig) startOver() {
	clear(r.truth)
	clear(r.heights)
	clear(r.appended)
	for id, b := range r.brokers {
		b.process.Kill()
		r.brokers[id] = r.startBroker(wire.Seat(id))
	}
	r.log = statetest.New(r.keys)
	r.log.Executed = r.executed
	r.log.Advance(blockTime)
}

func (r *rig) judge(_ wire.MemberID, e *wire.Evidence) {
	broker := wire.Seat(e.Broker)
	if _, err := evidence.Verify(r.keys.Cluster, e); err != nil || r.lies[broker] == "" {
		r.t.Fatalf("bad evidence against broker %d: %v", broker, err)
	}
	r.accused[broker]++
}

func (r *rig) executed(_ *control.Decided, o *state.Outcome) {
	for _, run := range o.Runs() {
		n := run.Lane.Number
		r.truth[n] = append(r.truth[n], run.Entries...)
		r.heights[n] = append(r.heights[n], slices.Repeat([]uint64{o.Height}, len(run.Entries))...)
		r.appended[n] = append(r.appended[n], slices.Repeat([]time.Time{r.world.Now()}, len(run.Entries))...)
	}
	for id, b := range r.brokers {
		if !b.cutOff {
			// Each broker executes in the era that it has been shown.
			own := *o
			own.Cluster = o.Cluster.In(b.trust.Cluster().Era())
			b.queries.Outlined(&own)
			block := feed.BlockOf(&state.Executed{Outcome: &own, Signed: r.keys.Notary(wire.Seat(id)).In(own.Cluster.Era()).Sign(identity.DomainRoot, o.Root)})
			block.Lanes, block.Workers = trimmed{block.Lanes, b.start}, r.workers
			if b.latest = block; b.lag != nil {
				b.publishLate(block)
				continue
			}
			b.unpublished = append(b.unpublished, block)
		}
		if !r.world.Now().Before(b.lateUntil) {
			for _, block := range b.unpublished {
				b.feed.Publish(block)
			}
			b.unpublished = nil
		}
	}
}

func (b *broker) publishLate(block feed.Block) {
	b.unpublished = append(b.unpublished, block)
	b.lateUntil = sources.Later(b.lateUntil, b.rig.world.Now().Add(b.lag()))
	b.rig.world.After(b.lateUntil.Sub(b.rig.world.Now()), func() {
		b.feed.Publish(b.unpublished[0])
		b.unpublished = b.unpublished[1:]
	})
}

// loads counts each broker's consumers.
func (r *rig) loads() []int {
	counts := make([]int, brokers)
	for _, c := range r.consumers {
		for _, id := range c.sourceIDs() {
			counts[id]++
		}
	}
	return counts
}

// misstating is a network that changes a feed's statuses and heights.
type misstating struct {
	transport.Network
	broker *broker
}

type misstatingConn struct {
	transport.Conn
	broker *broker
}

func (n misstating) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	n.Network.Serve(l, ch, func(c transport.Conn) transport.Handler { return open(&misstatingConn{c, n.broker}) })
}

func (c *misstatingConn) Queued() int { return max(c.Conn.Queued()-c.broker.sendBuffer, 0) }

func (c *misstatingConn) Send(head []byte, body ...[]byte) {
	var down wire.FeedDown
	if b := c.broker; (b.misstate != nil || b.understated > 0 || b.misvouches || b.unvouching) && wire.Decode(head, &down) == nil {
		if b.misstate != nil && down.Status != nil {
			b.misstate(down.Status)
		}
		if b.misvouches && down.Voucher != nil {
			down.Voucher.Voucher.Signature[0] ^= 1
		}
		if b.unvouching {
			down.Voucher = nil
		}
		down.Height = cmp.Or(b.understated, down.Height)
		head = wire.Encode(&down)
	}
	c.broker.rig.sent += len(body)
	c.Conn.Send(head, body...)
}

type trimmed struct {
	feed.Lanes
	start uint64
}

func (t trimmed) Start(lane.ID) uint64 { return t.start }

func (b *broker) ReadLanes(l loop.Loop, reads ...*homelink.Read) {
	for _, r := range reads {
		var run lane.Run
		var err error
		l.Go(func() { run, err = b.readLane(r.Lane, r.From, r.MaxBytes) }, func() { r.Done(run, err) })
	}
}

func (b *broker) readLane(id lane.ID, from uint64, maxBytes int) (lane.Run, error) {
	lacks := func(offset int) bool { return b.gap || b.lacks != nil && b.lacks(id.Number, offset) }
	if lacks(int(from)) {
		return lane.Run{}, errors.New("missing")
	}
	whole := lane.Run{Entries: b.rig.truth[id.Number]}
	to := int(from)
	for ; to < len(whole.Entries) && maxBytes > 0 && !lacks(to); to++ {
		maxBytes -= len(whole.Entries[to].Event)
	}
	return lane.Run{Lane: id, Before: whole.Head(int(from)), Entries: whole.Entries[from:to]}, nil
}

func (r *rig) hasHoles() bool {
	return slices.ContainsFunc(r.brokers, func(b *broker) bool { return b.lacks != nil })
}

// append runs one block with so many events of a size in each lane.
func (r *rig) append(count, size int, lanes ...uint32) {
	var events []lane.Fields
	for _, n := range lanes {
		for i := range count {
			events = append(events, statetest.Event(n, fmt.Sprintf("%*d", min(size, 1_000_000), len(r.truth[n])+i)))
		}
	}
	r.log.Append(events...)
}

// flow appends two events to each lane at every block.
func (r *rig) flow(d time.Duration, lanes ...uint32) {
	for range d / blockTime {
		r.append(2, 100, lanes...)
		r.world.RunFor(blockTime)
	}
}

// idle makes empty blocks, as a quiet cluster does.
func (r *rig) idle(d time.Duration) {
	const period = 200 * time.Millisecond
	for range d / period {
		r.log.Advance(period)
		r.world.RunFor(period)
	}
}

// consumer checks all that it is given against the truth. As a worker, it also commits.
type consumer struct {
	*Fetcher
	paced     bool          // one commit does not lead straight to the next
	period    time.Duration // if set, the least between commits
	rig       *rig
	next      map[uint32]uint64
	committed map[uint32]uint64
	paused    map[uint32]bool
	failures  map[uint32]error
	vouching  map[uint32]bool
	takes     int
	waits     *[]time.Duration // if set, it gets each event's
	// The longest waits since they were last reset.
	delay, vouchDelay time.Duration
}

func (r *rig) client(roles identity.Roles) *client.Client {
	trust, credential := identity.NewTrust(r.keys.Cluster), r.keys.Credential(0, roles)
	machine := r.world.Machine(credential.Peer.Name)
	if roles.Has(identity.Worker) {
		credential = r.credential
	}
	p := machine.Start(trust, credential)
	r.clients = append(r.clients, p)
	return client.New(client.Config{Loop: p.Loop, Network: p.Network, Trust: trust, Credential: credential})
}

// consume starts a reader, for worker 0, or a worker, whose home sources are the brokers from its id on.
func (r *rig) consume(worker wire.WorkerID, lanes ...uint32) *consumer {
	c := &consumer{
		rig: r, next: map[uint32]uint64{}, committed: map[uint32]uint64{},
		paused: map[uint32]bool{}, failures: map[uint32]error{}, vouching: map[uint32]bool{},
	}
	cfg := Config{
		Client: r.client(identity.Reader | identity.Worker), Topic: identitytest.TopicID, Copies: r.copies, Worker: worker,
		Ready: func(s wire.Strand) { c.take(lane.NumberOf(s)) }, Failed: func(s wire.Strand, err error) { c.failures[lane.NumberOf(s)] = err },
	}
	if worker != 0 {
		cfg.Group = identitytest.Group
	}
	c.Fetcher = New(cfg)
	r.consumers = append(r.consumers, c)
	for _, n := range lanes {
		c.open(n, 0)
	}
	return c
}

func (c *consumer) open(n uint32, from uint64) {
	c.next[n], c.committed[n] = from, from
	c.Open(SoleStrand(n), 1, from)
}

func (c *consumer) take(n uint32) {
	if c.paused[n] {
		return
	}
	r := c.rig
	c.takes++
	first, events := c.Take(SoleStrand(n))
	if first != c.next[n] {
		r.t.Fatalf("lane %d went on at %d, not %d", n, first, c.next[n])
	}
	for i, e := range events {
		offset := int(first) + i
		if _, voted := r.lost.At(lane.ID{Topic: identitytest.TopicID, Number: n}, uint64(offset)); voted && e.Lost() {
			r.toldLost++
			continue
		}
		if want := r.truth[n][offset]; !bytes.Equal(e.Event, want.Event) || e.Origin != want.Origin {
			r.t.Fatalf("lane %d has a false event at %d", n, offset)
		}
		wait := r.world.Now().Sub(r.appended[n][offset])
		if c.delay = max(c.delay, wait); c.waits != nil {
			*c.waits = append(*c.waits, wait)
		}
	}
	c.next[n] += uint64(len(events))
	c.commit(n)
}

func (c *consumer) commit(n uint32) {
	if c.cfg.Worker == 0 || c.vouching[n] || c.committed[n] == c.next[n] {
		return
	}
	c.vouching[n] = true
	span, began := StrandSpan{SoleStrand(n), c.committed[n], c.next[n]}, c.rig.world.Now()
	c.Vouch([]StrandSpan{span}, func(v Vouched) {
		if to, short := v.Short[SoleStrand(n)]; short {
			if span.To = to; !c.rig.hasHoles() {
				c.rig.t.Fatalf("the vouchers stop short, at %d", to)
			}
		}
		c.checkVouchers(span, v.Vouchers)
		c.vouchDelay = max(c.vouchDelay, c.rig.world.Now().Sub(began))
		// A commit takes a while to be ordered, so a new source has something to fetch again.
		c.loop.After(4*blockTime, func() {
			c.vouching[n], c.committed[n] = c.period > 0, span.To
			if c.Committed(SoleStrand(n), span.To); c.period > 0 {
				c.loop.After(c.period-c.loop.Now().Sub(began), func() { c.vouching[n] = false })
			} else if !c.paced {
				c.commit(n)
			}
		})
	})
}

func (c *consumer) checkVouchers(span StrandSpan, vouchers []*wire.Signed) {
	ranges := map[uint32][]*wire.VouchedRange{}
	for _, signed := range vouchers {
		var v wire.Voucher
		if c.cluster().Open(group.DomainVoucher, signed, &v) == nil && v.Worker == uint64(c.cfg.Worker) {
			ranges[signed.Broker] = append(ranges[signed.Broker], v.Ranges...)
		}
	}
	for offset := span.From; offset < span.To; offset++ {
		signers := 0
		for _, own := range ranges {
			if slices.ContainsFunc(own, func(r *wire.VouchedRange) bool {
				return r.Strand() == span.Strand && r.Epoch == 1 && r.From <= offset && offset < r.To
			}) {
				signers++
			}
		}
		if signers < c.witnesses() || len(vouchers) > c.cluster().MaxVouchers() {
			c.rig.t.Fatalf("in %d vouchers, %d brokers vouched for offset %d of %+v", len(vouchers), signers, offset, span)
		}
	}
}

func (c *consumer) caughtUp() bool {
	for n, next := range c.next {
		if !c.paused[n] && (next != uint64(len(c.rig.truth[n])) || c.cfg.Worker != 0 && c.committed[n] != next) {
			return false
		}
	}
	return true
}

func (c *consumer) mustCatchUp(limit time.Duration) {
	c.rig.t.Helper()
	for end := c.rig.world.Now().Add(limit); !c.caughtUp(); c.rig.world.RunFor(blockTime) {
		if c.rig.world.Now().After(end) {
			c.rig.t.Fatalf("not caught up after %v, with sources %v", limit, c.sourceIDs())
		}
	}
}

func (c *consumer) sourceIDs() (ids []wire.Seat) {
	for _, s := range c.active {
		ids = append(ids, s.id)
	}
	slices.Sort(ids)
	return ids
}

func (c *consumer) mustAvoid(bad ...wire.Seat) {
	c.rig.t.Helper()
	ids := c.sourceIDs()
	if len(ids) != c.wanted() || slices.ContainsFunc(bad, func(id wire.Seat) bool { return slices.Contains(ids, id) }) {
		c.rig.t.Fatalf("the sources are %v, want %d that are not %v", ids, c.wanted(), bad)
	}
}

func (c *consumer) mustHaveWaitedAtMost(limit time.Duration) {
	c.rig.t.Helper()
	if c.delay > limit {
		c.rig.t.Fatalf("an event waited %v of simulated time, want at most %v", c.delay, limit)
	}
	c.delay = 0
}

func lanesUpTo(n uint32) (lanes []uint32) {
	for i := range n {
		lanes = append(lanes, i)
	}
	return lanes
}

func bothCopies(t *testing.T, test func(t *testing.T, copies wire.Copies)) {
	for _, copies := range []wire.Copies{wire.Copies_COPIES_FULL, wire.Copies_COPIES_DIGEST} {
		t.Run(copies.String(), func(t *testing.T) { test(t, copies) })
	}
}
