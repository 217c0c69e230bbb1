package intake_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// lag sends a bundle to the first five members, and returns how long after the first the last executes it.
func (r *rogue) lag(number uint64, size int) time.Duration {
	executed := func(id wire.MemberID) func() bool {
		return func() bool { return r.executed[id] > number }
	}
	b := r.bundle(number, r.batch(size))
	for _, conn := range r.conns[:5] {
		conn.Send(nil, b.Bytes)
	}
	r.Await("it is executed", time.Second, executed(0))
	first := r.Elapsed()
	r.Await("it is pulled", time.Second, executed(6))
	return r.Elapsed() - first
}

func startRogue(t *testing.T, stores ...int) *rogue {
	r := newRogue(t, start(t, identitytest.Stores(stores...)))
	r.send(everyone)
	r.RunFor(300 * time.Millisecond)
	return r
}

func TestStoresPullWhatARelayWithholdsBeforeItIsMissed(t *testing.T) {
	const size = 100 << 10
	r := startRogue(t, 3, 2, 1)
	first, rest := r.lag(0, size), time.Duration(0)
	for number := range uint64(20) {
		rest += r.lag(1+number, size) / 20
	}
	if first > 10*time.Millisecond || rest > 2*time.Millisecond || pulled(r.Cluster, 6) > 22 {
		t.Errorf("it lagged by %v and then by %v, and pulled %d bundles", first, rest, pulled(r.Cluster, 6))
	}
	for _, node := range r.Nodes {
		for _, member := range everyone {
			if read := node.Usage.ReadFrom(member); read > 10*size {
				t.Errorf("%s read %d bytes from member %d", node.Machine.Address, read, member)
			}
		}
	}
}

func TestMembersWithAndWithoutStoresPullFromEachOther(t *testing.T) {
	for _, stores := range [][]int{{2, 2, 2, 2, 2, 0, 0}, {0, 0, 0, 0, 0, 2, 2}} {
		if lag := startRogue(t, stores...).lag(0, 1); lag > 20*time.Millisecond {
			t.Errorf("with %v stores, it lagged by %v", stores, lag)
		}
	}
}

func TestTwoSilentSuppliersCostOneWait(t *testing.T) {
	r := startRogue(t, 1)
	// They are the first to be asked.
	for _, id := range everyone[:2] {
		r.Cut(r.Nodes[id].Stores[0].Machine, r.Nodes[6].Stores[0].Machine)
	}
	first := r.lag(0, 1)
	if next := r.lag(1, 1); first > 15*time.Millisecond || next > 4*time.Millisecond {
		t.Errorf("it lagged by %v, and then by %v", first, next)
	}
}

func TestAMemberWhoseStoresAreAllBehindPullsLittle(t *testing.T) {
	l := startLoaded(t, 4, 1000, 1000, 1000, 1000)
	for _, store := range l.Nodes[3].Stores {
		store.Machine.Latency = 20 * time.Millisecond
	}
	// Its relays send 200 bundles in that time.
	if l.RunFor(time.Second); pulled(l.Cluster, 3) > 10 {
		t.Errorf("it pulled %d bundles", pulled(l.Cluster, 3))
	}
}

func TestAMembersStoresTogetherSupplyNoMoreThanAVoterWould(t *testing.T) {
	r := startRogue(t, 4)
	b := r.bundle(0, r.batch(1<<20))
	r.send(everyone, b)
	r.RunFor(100 * time.Millisecond)
	ask, flooder := wire.Encode(pull.For(b.Ref)), r.Nodes[6].Stores[0]
	for _, to := range pull.Channel.ServersOf(r.Keys.Cluster, 0) {
		flooder.Network.Dial(flooder.Loop, pull.Channel, to, func(c transport.Conn) transport.Handler {
			loop.Every(flooder.Loop, 5*time.Millisecond, func() { c.Send(ask) })
			return transport.Handler{Receive: func(transport.Frame) (func(), error) { return nil, nil }}
		}, func(err error) { t.Error(err) })
	}
	read := &flooder.Usage.With(simhost.Party{Channel: pull.Channel.Name, Member: 0}).Read
	r.RunFor(500 * time.Millisecond)
	before := *read
	if r.RunFor(time.Second); *read-before < 50<<20 || *read-before > 110<<20 {
		t.Errorf("it was sent %d MiB in a second", (*read-before)>>20)
	}
}

func TestANarrowLinkCarriesEachPulledBundleAboutOnce(t *testing.T) {
	t.Parallel()
	for stores := range 2 {
		r := newRogue(t, start(t, identitytest.Stores(stores)))
		link, machine := &simhost.Link{BytesPerSecond: 500_000}, r.Nodes[6].Machine
		if stores > 0 {
			machine = r.Nodes[6].Stores[0].Machine
		}
		machine.Link = link
		const count, size = 10, 1_000_000
		for number := range uint64(count) {
			r.send(everyone[:6], r.bundle(number, r.batch(size)))
			r.Await("the others execute it", time.Second, func() bool { return r.executed[0] > number })
			height := r.Nodes[0].Broker.Status().Executed
			for waited := 0; r.Nodes[6].Broker.Status().Executed < height; waited++ {
				if r.RunFor(time.Second / 2); waited > 40 {
					t.Fatalf("with %d stores, bundle %d did not come", stores, number)
				}
			}
		}
		if read := traffic(r.Cluster, 6, pull.Channel.Name, false).Read; read > count*size*3/2+size/2 {
			t.Errorf("with %d stores, it pulled %d bytes for %d", stores, read, count*size)
		}
	}
}
