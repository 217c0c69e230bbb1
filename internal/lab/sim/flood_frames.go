package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// The rates in this file are stated again, so that a wrong one in the product shows.

const (
	mib       = 1 << 20
	pumpEvery = time.Millisecond
	padding   = 200 << 10
)

// pump sends the frames again and again, whenever the connection has room.
func (f *flooder) pump(conn func() transport.Conn, frames ...transport.Frame) {
	loop.Every(f.Loop, pumpEvery, func() {
		if c := conn(); c != nil && c.Queued() == 0 {
			for _, frame := range frames {
				c.Send(frame.Head, frame.Body)
			}
		}
	})
}

// keep keeps a connection to a broker, which it greets with any heads, and whose answers it ignores.
func (f *flooder) keep(ch transport.Channel, to wire.Seat, greeting ...[]byte) func() transport.Conn {
	return f.Keep(ch, to, func(c transport.Conn) transport.Handler {
		for _, head := range greeting {
			c.Send(head)
		}
		return transport.Handler{}
	}).Conn
}

// redial sends one head on each of a stream of new connections.
func (f *flooder) redial(ch transport.Channel, head []byte) {
	loop.Every(f.Loop, 2*pumpEvery, func() {
		f.Network.Dial(f.Loop, ch, transport.Target{Member: f.victim.member, Address: f.victim.front(ch).Address}, func(c transport.Conn) transport.Handler {
			c.Send(head)
			return transport.Handler{}
		}, func(error) {})
	})
}

func (f *flooder) traffic(b *brokerNode, ch transport.Channel) *simhost.Traffic {
	return b.front(ch).process.Usage.With(simhost.Party{Channel: ch.Name, Member: f.member, Calls: ch.Name != channel.Stream.Name})
}

// bytesAtMost returns a check of what the victim reads and sends. It may save up a second's
// worth, and may read a budget's worth before it knows the cost.
func (f *flooder) bytesAtMost(ch transport.Channel, perSecond int) func() {
	return func() {
		t := f.traffic(f.victim, ch)
		f.mustCostAtMost(float64(perSecond), perSecond+ch.Up.ReadBudget(), t.Read+t.Sent, "bytes on "+ch.Name)
	}
}

func forgedCall() []byte {
	return wire.Encode(&wire.FrontCall{Call: &wire.FrontCall_Submit{Submit: &wire.SignedRequest{Body: make([]byte, padding)}}})
}

func padCalls(f *flooder) func() {
	// The last of a message's alternatives counts.
	head := slices.Concat(forgedCall(), wire.Encode(&wire.FrontCall{Call: &wire.FrontCall_Status{Status: 1}}))
	f.pump(f.keep(channel.Request, f.victim.id), transport.Frame{Head: head})
	return f.bytesAtMost(channel.Request, 16*mib)
}

func forgeCalls(f *flooder) func() {
	f.redial(channel.Request, forgedCall())
	return f.bytesAtMost(channel.Request, 16*mib)
}

func padQueries(f *flooder) func() {
	records := &wire.RecordsQuery{Group: sandbox, Topic: uint32(sandboxTopic), Request: make([]byte, padding)}
	call := &wire.QueryCall{Query: &wire.Query{Attest: true, Question: &wire.Query_Records{Records: records}}}
	f.pump(f.keep(channel.Query, f.victim.id), transport.Frame{Head: wire.Encode(call)})
	return f.bytesAtMost(channel.Query, 64*mib)
}

func padHellos(f *flooder) func() {
	ignored := &wire.FeedReceipts{Lanes: []*wire.FeedReceipt{{Hash: make([]byte, 2*padding)}}}
	f.redial(delivery.Channel, wire.Encode(&wire.FeedUp{Hello: &wire.FeedHello{Topic: uint32(sandboxTopic)}, Receipts: ignored}))
	f.redial(delivery.Channel, wire.Encode(&wire.FeedUp{Hello: &wire.FeedHello{Group: strings.Repeat("a", 2*padding)}}))
	return f.bytesAtMost(delivery.Channel, 64*mib)
}

func reaskAssignments(f *flooder) func() {
	f.submit(f.author().Requests()["join"](), func(result *wire.Result) {
		own := transport.Frame{Head: wire.Encode(&wire.Heartbeat{Worker: result.GetGroup().GetWorker()})}
		other := transport.Frame{Head: wire.Encode(&wire.Heartbeat{Worker: 1 << 40})}
		f.pump(f.keep(channel.Presence, f.victim.id), slices.Repeat([]transport.Frame{own, other}, 4)...)
		for _, b := range f.run.brokers[1:] {
			conn := f.keep(channel.Presence, b.id, own.Head)
			loop.Every(f.Loop, 100*pumpEvery, func() {
				if c := conn(); c != nil {
					c.Send(own.Head)
				}
			})
		}
	})
	return f.bytesAtMost(channel.Presence, 4*mib)
}

func breakAgreementLinks(f *flooder) func() {
	f.redial(order.Channel, make([]byte, 2*padding))
	return f.bytesAtMost(order.Channel, 20*mib)
}

// padResults answers every relay that calls with frames about no stream of its own.
func padResults(f *flooder) func() {
	frame := transport.Frame{Head: wire.Encode(&wire.ToRelay{Root: &wire.Signed{Body: make([]byte, padding)}})}
	f.Network.Serve(f.Loop, channel.Stream, func(c transport.Conn) transport.Handler {
		f.pump(func() transport.Conn { return c }, frame)
		return transport.Handler{}
	})
	return f.bytesAtMost(channel.Stream, 16*mib)
}

// A relay may miss a broker's results until it has reached it, after the run's start or a restart.
const linkedAfter, relinkedAfter = 2 * time.Second, 600 * time.Millisecond

// skipResults has the member's broker leave out every other bundle's results, while a producer
// keeps the victim's relay busy. A producer that is dropped sends all that is in flight again.
func skipResults(f *flooder) func() {
	drops := 0
	unlinked := func(b *brokerNode) bool {
		return b.id != f.seat && (!b.alive() || f.run.Elapsed() <= max(linkedAfter, b.restarted+relinkedAfter))
	}
	f.run.brokers[f.seat].wrapCallers(channel.Stream, sending(skipEveryOther))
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

func skipEveryOther(c transport.Conn, head []byte, body [][]byte) {
	m := new(wire.ToRelay)
	_ = wire.Decode(head, m) // a real broker encoded it
	m.Bundles = slices.DeleteFunc(m.Bundles, func(b *wire.BundleOutcome) bool { return b.Number%2 == 0 })
	transport.Send(c, m, body...)
}

type droppedConn struct {
	transport.Conn
	dropped func()
}

func (c *droppedConn) Close() {
	c.dropped()
	c.Conn.Close()
}
