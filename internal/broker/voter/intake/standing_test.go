package intake_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// passingOver is a rogue with a steady stream, in a cluster whose hops take a millisecond.
type passingOver struct {
	*rogue
	next uint64
	size int
}

func startPassingOver(t *testing.T, size int, edits ...func(*wire.Cluster)) *passingOver {
	r := &passingOver{rogue: newRogue(t, start(t, edits...)), size: size}
	for _, node := range r.Nodes {
		for _, p := range append(slices.Clone(node.Stores), node.Process) {
			p.Machine.Latency = 500 * time.Microsecond
		}
	}
	r.connect()
	return r
}

func (r *passingOver) connect() {
	r.send(everyone)
	r.RunFor(300 * time.Millisecond)
}

// flow sends some members 200 bundles in a second. It returns how many of those the last
// member executes over a hop after the first, and how many bundles' worth of bytes it pulls.
func (r *passingOver) flow(to []wire.MemberID) (late, copies int) {
	const count, step = 200, 250 * time.Microsecond
	read := func() int { return traffic(r.Cluster, 6, pull.Channel.Name, false).Read }
	before, first, waits := read(), r.next, make([]time.Duration, count)
	for range count {
		b := r.bundle(r.next, r.batch(r.size))
		for _, id := range to {
			r.conns[id].Send(nil, b.Bytes)
		}
		r.next++
		for range time.Second / count / step {
			r.RunFor(step)
			for n := max(r.executed[6], first); n < r.executed[0]; n++ {
				waits[n-first] += step
			}
		}
	}
	var sum time.Duration
	for _, wait := range waits {
		if sum += wait; wait > 1500*time.Microsecond {
			late++
		}
	}
	if r.executed[6]+20 < r.next {
		r.t.Fatalf("it has executed %d bundles of %d", r.executed[6], r.next)
	}
	copies = (read() - before) / r.size
	r.t.Logf("%d late, by %v on average and %v at most, and %d copies", late, sum/count, slices.Max(waits), copies)
	return late, copies
}

func TestAMemberThatARelayPassesOverGetsItsBundlesInTimeAndOnce(t *testing.T) {
	t.Parallel()
	r := startPassingOver(t, 20<<10, identitytest.Stores(2))
	r.flow(everyone[:5])
	if late, copies := r.flow(everyone[:5]); late > 0 || copies > 206 {
		t.Error("while it was passed over, bundles were late, or came twice")
	}
	if _, copies := r.flow(everyone); copies > 34 {
		t.Error("its orders outlasted the need for them")
	}
}

func TestStandingOrdersCarryMoreThanOneStoreMaySupply(t *testing.T) {
	t.Parallel()
	r := startPassingOver(t, 100<<10, identitytest.Stores(12, 12, 12, 12, 12, 1, 1))
	r.flow(everyone[:5])
	if late, _ := r.flow(everyone[:5]); late > 0 {
		t.Fail()
	}
}

func TestThereAreNoStandingOrdersUnderEarlierRules(t *testing.T) {
	t.Parallel()
	r := startPassingOver(t, 100, identitytest.Stores(1), func(c *wire.Cluster) { c.Rules = uint32(identity.FifthRules - 1) })
	r.forwardBy(func(transport.Conn, *wire.Pull, [][]byte) { t.Fatal("a bundle was forwarded") }, 1)
	r.flow(everyone[:5])
}

// forwarding is a store's network, or one of its connections, that lets a test send what it forwards.
type forwarding struct {
	transport.Network
	transport.Conn
	send func(transport.Conn, *wire.Pull, [][]byte)
}

func (f forwarding) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	f.Network.Serve(l, ch, func(c transport.Conn) transport.Handler {
		if ch.Name == pull.Channel.Name {
			c = &forwarding{Conn: c, send: f.send}
		}
		return open(c)
	})
}

func (f forwarding) Send(head []byte, body ...[]byte) {
	if m := new(wire.Pull); wire.Decode(head, m) == nil && m.Ahead > 0 {
		f.send(f.Conn, m, body)
	} else {
		f.Conn.Send(head, body...)
	}
}

func (r *passingOver) forwardBy(send func(transport.Conn, *wire.Pull, [][]byte), seats ...wire.Seat) {
	for _, id := range seats {
		r.Nodes[id].Stores[0].Kill()
		r.RestartStore(id, 0, func(cfg *broker.Config) { cfg.Network = forwarding{Network: cfg.Network, send: send} })
	}
	r.RunFor(2 * time.Second)
	r.connect()
}

func TestPeersThatFailTheirStandingOrdersGetNoMore(t *testing.T) {
	t.Parallel()
	signedBy := func(c *identity.Credential, r *rogue, number uint64) [][]byte {
		return [][]byte{batchtest.Bundle(r.Keys.Cluster, c, r.stream, number).Bytes}
	}
	for name, lie := range map[string]func(r *rogue, number uint64, bundle []byte) [][]byte{
		"silence":          func(*rogue, uint64, []byte) [][]byte { return nil },
		"half":             func(_ *rogue, _ uint64, b []byte) [][]byte { return [][]byte{b[:len(b)/2]} },
		"another number":   func(r *rogue, n uint64, _ []byte) [][]byte { return signedBy(r.core.Credential, r, n+1) },
		"the relay's twin": func(r *rogue, n uint64, _ []byte) [][]byte { return signedBy(r.core.Credential, r, n) },
		"another key": func(r *rogue, n uint64, _ []byte) [][]byte {
			return signedBy(r.Keys.Credential(4, identity.Relay), r, n)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startPassingOver(t, 20<<10, identitytest.Stores(1))
			r.forwardBy(func(c transport.Conn, m *wire.Pull, body [][]byte) {
				for _, b := range lie(r.rogue, m.Number, body[0]) {
					transport.Send(c, m, b)
				}
			}, 3, 4)
			r.flow(everyone[:5])
			if late, copies := r.flow(everyone[:5]); late > 0 || copies > 206 {
				t.Fail()
			}
		})
	}
}

func TestStandingOrdersEndIfPullsOvertakeThem(t *testing.T) {
	t.Parallel()
	r := startPassingOver(t, 20<<10, identitytest.Stores(1))
	r.forwardBy(func(c transport.Conn, m *wire.Pull, body [][]byte) {
		r.core.Loop.After(100*time.Millisecond, func() { transport.Send(c, m, body...) })
	}, 0, 1, 2, 3, 4)
	r.flow(everyone[:5])
	if _, copies := r.flow(everyone[:5]); copies > 206 {
		t.Fail()
	}
}

// Real links do that, so it must not end the orders.
func TestStandingOrdersGoOnThoughEveryPeerIsLateNowAndThen(t *testing.T) {
	t.Parallel()
	r := startPassingOver(t, 20<<10, identitytest.Stores(1))
	r.forwardBy(func(c transport.Conn, m *wire.Pull, body [][]byte) {
		if m.Number%37 > 0 {
			transport.Send(c, m, body...)
		}
	}, 0, 1, 2, 3, 4)
	r.flow(everyone[:5])
	r.flow(everyone[:5])
	if late, _ := r.flow(everyone[:5]); late > 12 {
		t.Fail()
	}
}

// Each first copy earns it more orders, and each second one ends its connection.
func TestPeersThatForwardEverythingTwiceDelayFewBundles(t *testing.T) {
	t.Parallel()
	r := startPassingOver(t, 20<<10, identitytest.Stores(1))
	r.forwardBy(func(c transport.Conn, m *wire.Pull, body [][]byte) {
		transport.Send(c, m, body...)
		transport.Send(c, m, body...)
	}, 3, 4)
	r.flow(everyone[:5])
	if late, copies := r.flow(everyone[:5]); late > 20 || copies > 212 {
		t.Fail()
	}
}

func TestStandingOrdersGetNoMoreThanPullsWould(t *testing.T) {
	t.Parallel()
	r := startRogue(t, 1)
	r.send(everyone, r.bundle(0, r.batch(1<<20)))
	order, flooder := &wire.Pull{Stream: uint64(r.stream), Ahead: pull.MaxAhead}, r.Nodes[6].Stores[0]
	flooder.Network.Dial(flooder.Loop, pull.Channel, pull.Channel.ServersOf(r.Keys.Cluster, 0)[0], func(c transport.Conn) transport.Handler {
		loop.Every(flooder.Loop, time.Millisecond, func() { transport.Send(c, order) })
		return transport.Handler{Receive: func(transport.Frame) (func(), error) { return nil, nil }}
	}, func(err error) { t.Error(err) })
	r.RunFor(time.Second)
	if read := traffic(r.Cluster, 6, pull.Channel.Name, false).Read; read < 50<<20 || read > 120<<20 {
		t.Errorf("it was sent %d MiB in a second", read>>20)
	}
}

// A member's relay passes another over by fits. Its store saves up the orders that are left open, and fills them with junk.
func TestJunkForStandingOrdersCostsNoMoreThanARelaysWould(t *testing.T) {
	t.Parallel()
	r := startPassingOver(t, 100, identitytest.Stores(1))
	junk, saving := r.batch(1<<20), false
	var saved []func()
	r.forwardBy(func(c transport.Conn, m *wire.Pull, body [][]byte) {
		if saving {
			saved = append(saved, func() {
				transport.Send(c, m, batchtest.Bundle(r.Keys.Cluster, r.core.Credential, r.stream, m.Number, junk, junk, junk).Bytes)
			})
		} else {
			transport.Send(c, m, body...)
		}
	}, 3)
	for range 12 {
		saving = false
		r.flow(everyone[:6])
		saving = true
		r.flow(everyone)
	}
	before := traffic(r.Cluster, 6, pull.Channel.Name, false).Read
	for _, send := range saved {
		send()
		r.RunFor(time.Second / time.Duration(len(saved)))
	}
	// A relay may waste 64 MiB at once, and 16 more in a second.
	if read := traffic(r.Cluster, 6, pull.Channel.Name, false).Read - before; read > 84<<20 {
		t.Errorf("it read %d MiB of junk in a second, for %d orders", read>>20, len(saved))
	}
	r.flow(everyone)
}
