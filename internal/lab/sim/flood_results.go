package sim

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// A relay may miss a broker's results until it has reached it, after the run's start or a restart.
const linkedAfter, relinkedAfter = 2 * time.Second, 600 * time.Millisecond

// skipResults has the member's broker leave out every other bundle's results, while a producer
// keeps the victim's relay busy. A producer that is dropped sends all that is in flight again.
func skipResults(f *flooder) func() {
	drops := 0
	unlinked := func(b *brokerNode) bool {
		return b.id != f.seat && (!b.alive() || f.run.Elapsed() <= max(linkedAfter, b.restarted+relinkedAfter))
	}
	f.run.brokers[f.seat].wrapCallers(channel.Stream, func(c transport.Conn) transport.Conn { return &skippingConn{c} })
	f.victim.wrapCallers(channel.Produce, func(c transport.Conn) transport.Conn {
		return &droppedConn{c, func() {
			if !slices.ContainsFunc(f.run.brokers, unlinked) {
				drops++
			}
		}}
	})
	conn, small := f.keep(channel.Produce, f.victim.id), f.batch(0, 1)
	loop.Every(f.Loop, 10*pumpEvery, func() {
		if c := conn(); c != nil {
			c.Send(nil, small.Bytes)
		}
	})
	return func() { f.mustCostAtMost(0, 0, drops, "connections of producers") }
}

// wrapCallers puts a wrapper around each connection that the node accepts on a channel.
func (n *node) wrapCallers(ch transport.Channel, wrap func(transport.Conn) transport.Conn) {
	program := n.program
	n.program = func(p *simhost.Process, trust *identity.Trust) {
		p.Network = wrappingNetwork{p.Network, ch.Name, wrap}
		program(p, trust)
	}
}

type wrappingNetwork struct {
	transport.Network
	channel string
	wrap    func(transport.Conn) transport.Conn
}

func (n wrappingNetwork) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	n.Network.Serve(l, ch, func(c transport.Conn) transport.Handler {
		if ch.Name == n.channel {
			c = n.wrap(c)
		}
		return open(c)
	})
}

type skippingConn struct{ transport.Conn }

func (c *skippingConn) Send(head []byte, body ...[]byte) {
	m := new(wire.ToRelay)
	_ = wire.Decode(head, m) // a real broker encoded it
	m.Bundles = slices.DeleteFunc(m.Bundles, func(b *wire.BundleOutcome) bool { return b.Number%2 == 0 })
	transport.Send(c.Conn, m, body...)
}

type droppedConn struct {
	transport.Conn
	dropped func()
}

func (c *droppedConn) Close() {
	c.dropped()
	c.Conn.Close()
}
