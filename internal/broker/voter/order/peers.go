package order

import (
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order/timing"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

const (
	maxFrame = control.MaxBlockBytes + 2*answerBytes
	// maxFields is more than any frame needs: the largest is a link, or an answer full of certificates.
	maxFields = max(identity.MaxLinkFields, answerBlocks*4*identity.MaxSeats)
	// deadAfter, or a few timeouts if that is longer, ends a silent connection. A new
	// one works at once after a partition, where an old one would wait for TCP.
	deadAfter = time.Second
)

var limits = transport.Limits{Head: maxFrame, Queue: 3 * maxFrame}

// Channel carries wire.OrderFrame both ways. Of two brokers the later one dials, and the
// earlier one only while that brings no link.
var Channel = transport.Channel{
	Name: "tallylog/order/2", Callers: identity.Broker, Server: identity.Broker, Up: limits, Down: limits,
}

// peer is what this broker knows of another. All that a peer says of itself may be a lie.
type peer struct {
	id         wire.Seat
	member     wire.MemberID
	kept       *transport.Link // that dials it, if it has an earlier seat
	meter      fair.Meter
	link       *link         // nil while down
	dropped    bool          // its last link closed
	heard      time.Duration // when it last sent anything
	reportedAt time.Duration // when it last sent a report
	beat       time.Duration // the last that it reported on
	dialled    time.Duration // when the last dial back to it ended
	dialling   bool

	height     uint64 // the one that it is deciding
	checkpoint uint64
	voting     bool
	full       bool // by its last report
	wasIdle    bool // it has said in this run that it does not vote
	answered   bool // it has said hello in this run
	newest     newestVotes
	shown      []*wire.Signed // votes of this broker, by its hello, of an era that this one has yet to come to
	seams      []seam         // that this broker has yet to come to
	early      []opened       // for later heights

	restatement *wire.Signed // the last that matched this broker's

	cannotStore       bool // by its last ping
	enrolled, refused bool // how it has answered this broker's new log

	voted, reported uint64 // the heights of its latest vote for a block, and of its latest report
	excused         uint64 // the height at which it began to say that it votes

	record timing.Record

	freeFrom   uint64        // the first height whose block it has yet to send
	exposeFrom uint64        // the first term in which it has not been caught lying
	gone       uint64        // the last height that it said it does not have
	restUntil  time.Duration // when it may be asked for decisions again
	serving    bool          // the vote log is being read for it
}

func newPeer(l loop.Loop, id wire.Seat, member wire.MemberID) *peer {
	return &peer{id: id, member: member, meter: fair.NewMeter(l, workPerSecond, workBurst)}
}

func (o *Order) connect() {
	o.cfg.Trust.SetAgreed(o.state.Cluster())
	o.cfg.Network.Serve(o.cfg.Loop, Channel, func(c transport.Conn) transport.Handler {
		p := o.peerOf(c)
		// Whoever has an outgoing key must not keep out the broker that has the new one.
		succeeds := p != nil && p.link != nil && o.succeeds(c, p.link.conn)
		if p == nil || p.id == o.self || !succeeds && (p.id < o.self && p.link != nil || p.meter.InDebt()) {
			c.Close()
			return transport.Handler{}
		}
		return o.opened(c)
	})
	o.connected = true
	o.seatPeers()
	o.dialEarlier()
}

// peerOf returns who is at the other end of a connection, or nil if the roster has just changed.
func (o *Order) peerOf(c transport.Conn) *peer {
	if seat, runs := o.seating.PlaceOf(c.Peer().Member); runs {
		return o.peers[seat]
	}
	return nil
}

// succeeds reports whether one connection has the key that replaces the other's.
func (o *Order) succeeds(c, other transport.Conn) bool {
	return o.isOutgoing(other) && !o.isOutgoing(c)
}

// isOutgoing reports whether a peer is admitted only until agreement has passed a change of its keys.
func (o *Order) isOutgoing(c transport.Conn) bool {
	return o.cfg.Trust.Outgoing() != nil && transport.Admit(o.cfg.Trust.Cluster(), c.Peer(), identity.Broker, o.cfg.Loop.Wall()) != nil
}

// dialBack dials the later brokers that have not come. One may not know where this broker has
// moved, and be unable to learn that without it. Both ends prefer the later one's connection.
func (o *Order) dialBack() {
	for _, p := range o.peers[o.self+1:] {
		if p.link != nil || p.dialling || p.member == wire.NoMember || o.clock.now()-max(p.heard, p.dialled) < deadAfter {
			continue
		}
		p.dialling = true
		ended := func(error) { p.dialling, p.dialled = false, o.clock.now() }
		o.cfg.Network.Dial(o.cfg.Loop, Channel, transport.BrokerOf(o.cfg.Trust.Cluster(), p.member), func(c transport.Conn) transport.Handler {
			if ended(nil); p.link != nil {
				c.Close()
				return transport.Handler{}
			}
			return o.opened(c)
		}, ended)
	}
}

// opened makes a connection its peer's only one, and sends all that the peer may have missed.
// An outgoing key never takes the place of the new one, whoever dialled.
func (o *Order) opened(c transport.Conn) transport.Handler {
	p := o.peerOf(c)
	if p == nil || p.link != nil && o.succeeds(p.link.conn, c) {
		c.Close()
		return transport.Handler{}
	} else if p.link != nil {
		p.link.conn.Close()
	}
	l := &link{order: o, peer: p, conn: c, delays: timing.NewLink(o.clock.now())}
	p.link, p.dropped, p.heard, p.height = l, false, o.clock.now(), 0
	p.meter.Add(c)

	hello := &wire.OrderHello{
		LogToEnrol: o.logToEnrol(), YourNewestVote: p.newest.other.Signed,
		YourNewestVoteAhead: p.newest.write.Signed, YourNewestAcceptAhead: p.newest.acceptAhead.Signed,
	}
	o.sendSeams(p.id, o.seams...)
	o.send(p.id, o.pingFrame())
	o.send(p.id, &wire.OrderFrame{Report: o.reporter.latest.Signed})
	o.send(p.id, &wire.OrderFrame{Content: &wire.OrderFrame_Hello{Hello: hello}})
	o.dispatch(o.core.Standing(), p.id)
	o.publishHealth()
	o.settle()

	return transport.Handler{Receive: l.receive, Closed: func(err error) {
		p.meter.Remove(c)
		p.meter.Charge(linkWork + int(l.unpaid.Load()))
		if p.link == l {
			o.cfg.Log.Debug("lost a broker", "peer", p.id, "error", err)
			p.link, p.dropped = nil, true
		}
	}}
}

// send writes a frame to one other broker, or to all.
func (o *Order) send(to wire.Seat, frame *wire.OrderFrame) {
	head := wire.Marshal(frame)
	for _, p := range o.peers {
		if p.link != nil && (to == agree.Everyone || to == p.id) {
			p.link.conn.Send(head)
		}
	}
}

func (o *Order) closeSilent() {
	limit := max(deadAfter, 3*o.watch.MeasuredTimeout(o.delays()))
	for _, p := range o.peers {
		if p.link != nil && o.clock.now()-p.heard > limit {
			p.link.conn.Close()
		}
	}
}

func (o *Order) isLive(p *peer) bool {
	return p.id == o.self || p.link != nil && o.clock.now()-p.heard < deadAfter
}

// quorumSaysItVotes rests on peers' own word, so liars can make it wrong either way.
func (o *Order) quorumSaysItVotes() bool {
	return quorum.Count(o.voters, o.isVoting) >= o.state.Cluster().Quorum()
}

func (o *Order) isVoting(p *peer) bool {
	if p.id == o.self {
		return o.core.Voting()
	}
	return o.isLive(p) && p.voting
}
