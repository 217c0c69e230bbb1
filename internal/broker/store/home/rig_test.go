package home_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/store/home"
	"github.com/tallyway/tallylog/internal/broker/voter/homes"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	ms   = time.Millisecond
	wait = 20 * ms // for all that is under way
)

// rig is member 0's voter and two homes on a simulated host, given the blocks of a real state
// machine. It plays the index and the stores.
type rig struct {
	*simhost.World
	payloads.Stores
	t       testing.TB
	keys    *identitytest.Keys
	log     *statetest.Log
	voter   *homes.Homes
	process *simhost.Process // the voter's
	homes   []*store

	bundles  map[batch.Ref][]byte
	rows     map[uint32][]payloads.Row
	truth    map[uint32][]lane.Event
	pulled   bool // the voter has new bundles whole
	skipping bool // it will get past new blocks by a checkpoint
	delay    time.Duration
	// pushed, if set, says which new events are at a home before their block.
	pushed func(payloads.Part) bool
	// spoil, if set, changes what the stores give for a part.
	spoil              func(payloads.Part, []byte) []byte
	calls              int // to the stores
	diagnosed, checked int // rows and bundles
}

// store counts the parts that its home reads.
type store struct {
	*home.Home
	*simhost.Process
	live, bulk int
	peeked     []batch.Ref // for each event
	forgotten  int
	expected   []lane.ID
	frames     int64 // bytes that siblings have pushed
}

func newRig(t testing.TB) *rig {
	keys := identitytest.New(4, 1, identitytest.Stores(2)).Cheap()
	r := &rig{
		World: simhost.New(1), t: t, keys: keys, log: statetest.New(keys),
		bundles: map[batch.Ref][]byte{}, rows: map[uint32][]payloads.Row{}, truth: map[uint32][]lane.Event{},
	}
	r.startVoter(r.Machine(keys.Cluster.Member(0).Address))
	for _, address := range keys.Cluster.Stores(0) {
		s, trust := &store{}, identity.NewTrust(keys.Cluster)
		s.Process = r.Machine(address).Start(trust, keys.Credential(0, identity.Broker))
		s.Home = home.Start(home.Config{
			Loop: s.Loop, Network: s.Network, Trust: trust, Notary: keys.Notary(0), Log: s.Log,
			SendBytes: 1, Live: live{counted{r, &s.live}, s}, Bulk: counted{r, &s.bulk},
		})
		s.SetServing(true)
		r.homes = append(r.homes, s)
	}
	r.log.Executed = r.executed
	r.log.Execute(nil)
	r.RunFor(wait)
	return r
}

func (r *rig) startVoter(machine *simhost.Machine) {
	trust := identity.NewTrust(r.keys.Cluster)
	p := machine.Start(trust, r.keys.Credential(0, identity.Broker))
	r.process = p
	r.voter = homes.New(homes.Config{Loop: p.Loop, RowsLoop: p.Loop, Network: p.Network, Trust: trust, History: homes.History{Index: r, Stores: r}})
	r.voter.StartServing()
}

func (r *rig) executed(_ *control.Decided, o *state.Outcome) {
	for _, b := range o.Bundles {
		r.bundles[b.Ref] = b.Bytes
	}
	for i, run := range o.Runs() {
		n := run.Lane.Number
		for j, e := range run.Entries {
			row := o.Grown[i].Rows[j]
			part := payloads.Part{Name: payloads.Name{Ref: o.Bundles[row.Bundle].Ref}, At: row.At, Length: row.Size}
			r.rows[n], r.truth[n] = append(r.rows[n], payloads.Row{Part: part, Origin: e.Origin, Chain: e.Chain}), append(r.truth[n], e.Event)
		}
	}
	if o = new(*o); !r.pulled {
		o.Bundles = slices.Clone(o.Bundles)
		for i, whole := range o.Bundles {
			o.Bundles[i], _ = batch.ParseManifest(whole.Manifest())
		}
	}
	if !r.skipping {
		r.voter.Executed(r.log.Signed(0, o))
	}
}

func (r *rig) Locate(id lane.ID, from uint64, maxBytes int) (lane.Head, []payloads.Row, error) {
	rows, before := r.rows[id.Number], lane.Head{End: from}
	if from >= uint64(len(rows)) {
		return before, nil, errors.New("past the end")
	} else if from > 0 {
		before.Chain = rows[from-1].Chain
	}
	to := int(from)
	for ; to < min(len(rows), int(from)+1024) && maxBytes > 0; to++ {
		maxBytes -= int(rows[to].Length)
	}
	return before, slices.Clone(rows[from:to]), nil
}

func (r *rig) LocateWithin(id lane.ID, from uint64, maxBytes, firstBytes int) (lane.Head, []payloads.Row, error) {
	before, rows, err := r.Locate(id, from, maxBytes)
	if len(rows) > 0 && int(rows[0].Length) > firstBytes {
		rows = nil
	}
	return before, rows, err
}

func (r *rig) Diagnose(lane.ID, uint64) error {
	r.diagnosed++
	return errors.New("the bundle is not here")
}

func (r *rig) Manifest(l loop.Loop, _ payloads.Name, done func(payloads.ID, *batch.Bundle)) {
	r.checked++
	l.Post(func() { done(0, nil) })
}

type counted struct {
	*rig
	parts *int
}

func (c counted) Read(l loop.Loop, parts []payloads.Part, done func([][]byte)) {
	*c.parts += len(parts)
	c.calls++
	found := make([][]byte, len(parts))
	for i, p := range parts {
		if found[i] = c.bundles[p.Ref][p.At:][:p.Length]; c.spoil != nil {
			found[i] = c.spoil(p, found[i])
		}
	}
	l.After(c.delay, func() { done(found) })
}

type live struct {
	counted
	store *store
}

func (lv live) Expect(lanes []lane.ID) { lv.store.expected = lanes }

func (lv live) Forget(refs ...batch.Ref) {
	for _, ref := range lv.store.peeked {
		if slices.Contains(refs, ref) {
			lv.store.forgotten++
		}
	}
}

func (lv live) Pushed() int64 { return lv.store.frames }

func (lv live) Peek(ref batch.Ref) func(at, length uint32) *payloads.Hashed {
	return func(at, length uint32) *payloads.Hashed {
		p := payloads.Part{Name: payloads.Name{Ref: ref}, At: at, Length: length}
		if lv.pushed == nil || !lv.pushed(p) {
			return nil
		}
		b := lv.bundles[ref][at:][:length]
		if lv.store.peeked = append(lv.store.peeked, ref); lv.spoil != nil {
			b = lv.spoil(p, b)
		}
		return &payloads.Hashed{Event: b, Digest: lane.Event(b).Digest()}
	}
}

func (lv live) Await(l loop.Loop, parts []payloads.Part, came func([][]byte, bool)) {
	lv.Read(l, parts, func(found [][]byte) {
		if came(found, false); slices.ContainsFunc(found, func(b []byte) bool { return b == nil }) {
			l.After(lv.delay, func() { came(found, true) })
		} else {
			came(found, true)
		}
	})
}

// append runs a block with one event of a size for each mention of a lane.
func (r *rig) append(size int, lanes ...uint32) {
	var events []lane.Fields
	for _, n := range lanes {
		events = append(events, statetest.Event(n, strings.Repeat("x", size)))
	}
	r.log.Append(events...)
}

// worker is a session in the group, which may connect any number of times.
type worker struct {
	credential *identity.Credential
	hello      *wire.FeedHello
}

func (r *rig) join() worker {
	credential := r.keys.Credential(1, identity.Worker)
	join := &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: identitytest.Group, Name: "w"}}}
	id := r.log.Do(credential, &wire.Request{Op: &wire.Request_Group{Group: join}}).GetGroup().GetWorker()
	r.RunFor(wait)
	return worker{credential, &wire.FeedHello{Topic: uint32(identitytest.TopicID), Group: identitytest.Group, Worker: id, NewestRules: uint32(identity.NewestRules)}}
}

func (r *rig) reader() worker {
	return worker{r.keys.Credential(2, identity.Reader), &wire.FeedHello{Topic: uint32(identitytest.TopicID), NewestRules: uint32(identity.NewestRules)}}
}

// peer is a consumer's connection. It fails the test if it is sent anything but true events, in
// order, under the broker's signature.
type peer struct {
	rig     *rig
	conn    transport.Conn
	closed  bool
	delayed bool // as the last status said
	next    map[uint32]int
	missing int          // notices
	old     int          // frames that did not claim the latest heads
	root    *wire.Signed // of the last events
}

func (r *rig) dial(w worker, at *store, lanes ...uint32) *peer {
	p := &peer{rig: r, next: map[uint32]int{}}
	process := r.Machine("consumer").Start(identity.NewTrust(r.keys.Cluster), w.credential)
	process.Network.Dial(process.Loop, delivery.Channel, transport.Target{Address: at.Machine.Address}, func(conn transport.Conn) transport.Handler {
		p.conn = conn
		transport.Send(conn, &wire.FeedUp{Hello: w.hello})
		up := &wire.FeedUp{}
		for _, n := range lanes {
			up.Subscriptions = append(up.Subscriptions, &wire.FeedSubscription{Lane: n, Id: 1, Epoch: 1, Credit: 1 << 60})
		}
		transport.Send(conn, up)
		return transport.Handler{Receive: transport.Decoding(p.receive), Closed: func(error) { p.closed = true }}
	}, func(error) { p.closed = true })
	r.RunFor(wait)
	return p
}

func (p *peer) receive(down *wire.FeedDown, body []byte) (func(), error) {
	r := p.rig
	p.missing += len(down.Notices)
	if down.Status != nil {
		p.delayed = down.Status.Delayed
	}
	if len(down.Parts) > 0 && !down.Latest {
		p.old++
	}
	for _, part := range down.Parts {
		p.root = down.Root
		root, err := delivery.OpenRoot(r.keys.Cluster, down.Root, down.OnDemand)
		if err != nil {
			r.t.Fatal(err)
		}
		head, err := delivery.HeadUnder(&proof.Climber{Root: root}, lane.ID{Topic: identitytest.TopicID, Number: part.Lane}, part.End, part.Chain, part.Path)
		if err != nil || head.Chain != r.rows[part.Lane][head.End-1].Chain {
			r.t.Fatalf("lane %d came with a false head: %v", part.Lane, err)
		}
		for _, event := range r.truth[part.Lane][p.next[part.Lane]:part.End] {
			if len(body) < len(event) || !slices.Equal(body[:len(event)], event) {
				r.t.Fatalf("lane %d came with false bytes", part.Lane)
			}
			body = body[len(event):]
		}
		p.next[part.Lane] = int(part.End)
	}
	return nil, nil
}

func (p *peer) wantAll(lanes ...uint32) {
	p.rig.t.Helper()
	for _, n := range lanes {
		if want := len(p.rig.truth[n]); p.next[n] != want {
			p.rig.t.Errorf("%d events of lane %d came, of %d", p.next[n], n, want)
		}
	}
}
