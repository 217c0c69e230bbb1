package store

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/keep"
	"github.com/tallyway/tallylog/internal/broker/link/pass"
	"github.com/tallyway/tallylog/internal/broker/voter/hub"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const self wire.MemberID = 0

// rig is one member's voter and stores. Its voter keeps every bundle that comes, unless told otherwise.
type rig struct {
	*simhost.World
	t        *testing.T
	keys     *identitytest.Keys
	producer *identity.Credential
	voter    *testVoter
	stores   []*testStore
	breaker  breaker
}

type testVoter struct {
	*simhost.Process
	*hub.Hub
	trust *identity.Trust
	own   keep.Disk
	floor uint64

	connected map[payloads.ID][]batch.Ref // with the loose bundles of each
	downs     int
	damaged   []payloads.Chapter
	outcomes  map[batch.Ref]error
	keptAt    map[batch.Ref]payloads.ID
	relays    []identity.Peer
	frames    int
	malformed int
	// ignoresErrors keeps a connection open after a malformed frame.
	ignoresErrors bool
	// answer, if set, replaces the keeping of a bundle.
	answer func(payloads.ID, *batch.Bundle)
}

type testStore struct {
	*simhost.Process
	*Store
	trust *identity.Trust
	disk  *datadir.Store
}

// live reads as a home does what it lacks, and gives all that has come once the read is over.
func (s *testStore) live() payloads.Reader {
	return reader(func(l loop.Loop, parts []payloads.Part, done func([][]byte)) {
		s.Live().Await(l, parts, func(found [][]byte, over bool) {
			if over {
				done(found)
			}
		})
	})
}

func newRig(t *testing.T, stores int) *rig {
	r := &rig{World: simhost.New(1), t: t, keys: identitytest.New(4, 1, identitytest.Stores(stores)).Cheap()}
	if testing.Verbose() {
		r.Log = t.Output()
	}
	r.producer = r.keys.Credential(1, identity.Producer)
	r.startVoter(r.Machine(r.keys.Cluster.Member(self).GetAddress()))
	for _, address := range r.keys.Cluster.Stores(self) {
		r.stores = append(r.stores, r.startStore(r.Machine(address), address))
	}
	r.awaitServing()
	return r
}

func (r *rig) await(what string, limit time.Duration, done func() bool) {
	r.t.Helper()
	if !r.RunUntil(limit, done) {
		r.t.Fatalf("%v passed before %s", limit, what)
	}
}

func (r *rig) awaitServing() {
	r.t.Helper()
	r.await("every store serves", 10*time.Second, func() bool {
		return len(r.voter.connected) == 1+len(r.stores) && !slices.ContainsFunc(r.stores, func(s *testStore) bool {
			return !s.Serving() || len(s.siblings.all) != len(r.stores)-1 || s.siblings.outOfReach(false) != ""
		})
	})
}

func (r *rig) start(m *simhost.Machine) (*simhost.Process, *identity.Trust, *datadir.Store) {
	trust := identity.NewTrust(r.keys.Cluster)
	p := m.Start(trust, r.keys.Credential(self, identity.Broker))
	disk, err := datadir.OpenStore(p.Disk, r.keys.Cluster.ID, self)
	if err != nil {
		r.t.Fatal(err)
	}
	return p, trust, disk
}

func (r *rig) fatal(err error) { r.t.Errorf("a process stopped: %v", err) }

func (r *rig) startStore(m *simhost.Machine, address string) *testStore {
	s := &testStore{}
	s.Process, s.trust, s.disk = r.start(m)
	s.Store = Start(Config{
		Loop: s.Loop, Network: breaking{s.Network, &r.breaker}, Trust: s.trust, Self: self, Address: address, Disk: s.disk,
		Credential: r.keys.Credential(self, identity.Broker), Log: s.Log, Fatal: r.fatal, Serving: func(bool) {}, Cut: func(uint32) {},
	})
	return s
}

func (r *rig) startVoter(m *simhost.Machine) {
	p, trust, disk := r.start(m)
	v := &testVoter{
		Process: p, trust: trust, own: disk,
		connected: map[payloads.ID][]batch.Ref{}, outcomes: map[batch.Ref]error{}, keptAt: map[batch.Ref]payloads.ID{},
	}
	network := pass.Network(breaking{p.Network, &r.breaker}, trust, self)
	v.Hub = hub.New(hub.Config{
		Doubt: func() {},
		Loop:  p.Loop, Network: network, Trust: trust, Self: self, Own: disk, Log: p.Log, Fatal: r.fatal,
		Floor: func() uint64 { return v.floor }, Delayed: func() bool { return false },
	})
	v.Watch(p.Loop, func(id payloads.ID, loose []batch.Ref) { v.connected[id] = loose }, func(id payloads.ID) {
		delete(v.connected, id)
		v.downs++
	}, func(c payloads.Chapter) { v.damaged = append(v.damaged, c) })
	network.Serve(p.Loop, channel.Stream, v.openStream)
	r.voter = v
}

// openStream answers each bundle with a frame, as intake does with results.
func (v *testVoter) openStream(c transport.Conn) transport.Handler {
	v.relays = append(v.relays, c.Peer())
	at, parse := pass.StoreOf(c), batch.ParseManifest
	if at == payloads.Own {
		parse = batch.ParseBundle
	}
	return transport.Handler{Receive: func(f transport.Frame) (func(), error) {
		v.frames++
		b, err := parse(f.Body)
		if err != nil {
			if v.malformed++; v.ignoresErrors {
				return nil, nil
			}
			return nil, err
		}
		return func() {
			if v.answer != nil {
				v.answer(at, b)
				return
			}
			v.Keep(v.Loop, at, c.Peer().Member, b, func(err error) {
				v.outcomes[b.Ref], v.keptAt[b.Ref] = err, at
				transport.Send(c, &wire.ToRelay{Stream: uint64(b.Stream)})
			})
		}, nil
	}}
}

// id returns that of a store's present connection.
func (r *rig) id(s *testStore) payloads.ID { return payloads.ID(r.condition(s).GetId()) }

func (r *rig) condition(s *testStore) *wire.StoreCondition {
	for _, c := range r.voter.Conditions() {
		if c.Address == s.cfg.Address {
			return c
		}
	}
	return nil
}

// testRelay is one connection of a relay.
type testRelay struct {
	conn       transport.Conn
	credential *identity.Credential
	answers    int
	closed     bool
}

func (r *rig) relay(member wire.MemberID, to *simhost.Process) *testRelay {
	relay := &testRelay{credential: r.keys.Credential(member, identity.Relay)}
	p := r.Machine("relay:7400").Start(identity.NewTrust(r.keys.Cluster), relay.credential)
	p.Network.Dial(p.Loop, channel.Stream, transport.Target{Member: self, Address: to.Machine.Address}, func(c transport.Conn) transport.Handler {
		relay.conn = c
		return transport.Handler{
			Receive: func(transport.Frame) (func(), error) { return func() { relay.answers++ }, nil },
			Closed:  func(error) { relay.closed = true },
		}
	}, func(err error) { r.t.Fatal(err) })
	r.await("the relay connects", time.Second, func() bool { return relay.conn != nil })
	return relay
}

func (r *rig) bundle(number uint64, size int) *batch.Bundle {
	event := lane.Fields{Lane: lane.ID{Topic: 1}, Value: bytes.Repeat([]byte{byte(number)}, size)}
	return batchtest.Bundle(r.keys.Cluster, r.producer, 1, number, batchtest.Batch(r.keys.Cluster, r.producer, batch.Terms{Sequence: number}, event))
}

// send has a relay bring a bundle to a process, and returns the outcome of keeping it.
func (r *rig) send(to *simhost.Process, b *batch.Bundle) error {
	r.t.Helper()
	relay := r.relay(1, to)
	relay.conn.Send(nil, b.Bytes)
	r.await("the relay is answered", time.Second, func() bool { return relay.answers == 1 })
	return r.voter.outcomes[b.Ref]
}

// wait runs the world until a call is done, and returns what it gave. It checks that done runs once.
func wait[T any](r *rig, call func(done func(T))) (result T) {
	r.t.Helper()
	finished := false
	call(func(v T) {
		if finished {
			r.t.Error("a call was done twice")
		}
		result, finished = v, true
	})
	r.await("a call is done", 30*time.Second, func() bool { return finished })
	return result
}

func (r *rig) read(from payloads.Reader, l loop.Loop, parts ...payloads.Part) [][]byte {
	r.t.Helper()
	return wait(r, func(done func([][]byte)) { from.Read(l, parts, done) })
}

func (r *rig) keep(at payloads.ID, b *batch.Bundle) error {
	r.t.Helper()
	return wait(r, func(done func(error)) { r.voter.Keep(r.voter.Loop, at, 1, b, done) })
}

func (r *rig) mend(bs ...*batch.Bundle) error {
	r.t.Helper()
	return wait(r, func(done func(error)) { r.voter.Mend(r.voter.Loop, bs, done) })
}

func (r *rig) file(c payloads.Chapter, t chapter.Table) []bool {
	r.t.Helper()
	return wait(r, func(done func([]bool)) { r.voter.File(r.voter.Loop, c, t, done) })
}

func (r *rig) manifest(n payloads.Name) (at payloads.ID, b *batch.Bundle) {
	r.t.Helper()
	b = wait(r, func(done func(*batch.Bundle)) {
		r.voter.Manifest(r.voter.Loop, n, func(id payloads.ID, b *batch.Bundle) {
			at = id
			done(b)
		})
	})
	return at, b
}

// eventOf returns the part that is a bundle's one event, and its bytes.
func eventOf(b *batch.Bundle) (payloads.Part, []byte) {
	item := b.Batches[0].Events[0]
	return payloads.Part{Name: payloads.Name{Ref: b.Ref, Size: uint32(b.Size())}, At: item.At, Length: item.Size}, item.Event
}

func tableOf(bundles ...*batch.Bundle) (t chapter.Table) {
	for _, b := range bundles {
		t = binary.LittleEndian.AppendUint32(append(chapter.AppendRef(t, b.Ref), make([]byte, 16)...), uint32(b.Size()))
	}
	return t
}

// breaker closes the connection that is about to receive a chosen frame, of all the voter's and stores'.
type breaker struct{ frames, at int }

type breaking struct {
	transport.Network
	*breaker
}

func (b breaking) wrap(open transport.Opener) transport.Opener {
	return func(c transport.Conn) transport.Handler {
		h := open(c)
		if receive := h.Receive; receive != nil {
			h.Receive = func(f transport.Frame) (func(), error) {
				if b.frames++; b.frames == b.at {
					return nil, transport.ErrClosed
				}
				return receive(f)
			}
		}
		return h
	}
}

func (b breaking) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	b.Network.Serve(l, ch, b.wrap(open))
}

func (b breaking) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	b.Network.Dial(l, ch, to, b.wrap(open), failed)
}
