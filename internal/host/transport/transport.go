// Package transport carries frames between authenticated peers. A connection
// delivers its frames whole and in order until it closes; it never drops one and
// goes on. Callers redial, and send again whatever still matters.
package transport

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// Channel is one protocol, with connections of its own and bounds on their memory.
type Channel struct {
	// Name carries the protocol's version, as in "tallylog/feed/2".
	Name string
	// Callers may dial the channel, and Server answers it. With no Server, callers
	// accept whoever answers, and know no Peer: all that it says must prove itself.
	Callers, Server identity.Roles
	// Up bounds what callers send, and Down what the server sends.
	Up, Down Limits
	// Conns is how many connections one member's callers may have. Zero means DefaultConns.
	Conns int
	// Idles says that callers hear only answers, so they find a dead server by calling it.
	Idles bool
	// Appends says that callers bring new events, so they are refused with the cause under retired rules.
	Appends bool
	// Joins says that callers are joining a group. They are refused likewise, and then give up.
	Joins bool
	// Newcomers says that a link's first connection has no session behind it, so it can wait for those that have.
	Newcomers bool
	// AtStores says that a member's stores answer it, if the member lists any.
	AtStores bool
	// Attended has a link to a seat reach a candidate or leaver too. The caller must not count its word.
	Attended bool
	// Haste is how much sooner than Patience a caller that has a choice leaves a server that has gone silent.
	Haste time.Duration
}

// Limits are byte counts for one direction. Passing one closes the connection.
type Limits struct {
	Head, Body int // of one frame
	Queue      int // sent and not yet written
	// Lent says that the receiver keeps nothing of a frame once its step has run, so the memory can take another.
	Lent bool
}

// Frame is an encoded control message, and payload bytes that are never copied
// into one. The receiver may keep both unless they are lent, and must not change them.
type Frame struct{ Head, Body []byte }

// Conn is one connection. Its methods are safe from any goroutine and never block.
type Conn interface {
	Peer() identity.Peer
	// Send queues one frame, whose body is the parts joined. They must never change.
	Send(head []byte, body ...[]byte)
	// Queued is the number of bytes sent and not yet written.
	Queued() int
	// Unsent is Queued, and what the kernel has not yet put on the network. It may cost a system call.
	Unsent() int
	// Taken counts the bytes that the peer's machine has taken, even of a frame that is not yet whole.
	// It may count framing, and bytes that have only left this process.
	Taken() uint64
	// Strain says when frames were last slow to arrive.
	Strain() Strain
	// Hold stops reading frames, or starts again, to push back on the peer.
	// A peer that is kept from writing for DeadAfter gives up the connection.
	Hold(held bool)
	// Close runs no further step. What was sent is still written, if the peer
	// takes it promptly.
	Close()
	// Abandon is Close, but drops what has yet to leave, so that it takes no more of the link.
	Abandon()
}

// Handler is one end's behaviour on one connection.
type Handler struct {
	// Receive runs off the loop, one frame at a time, and does the work that needs
	// no state: parsing, hashing and checking signatures. The step that it returns,
	// if any, runs on the loop. An error closes the connection. Reading pauses
	// while too many of a connection's steps are waiting.
	Receive func(Frame) (step func(), err error)
	// Closed runs once on the loop, after every step, whichever end closed.
	Closed func(error)
}

// Opener runs on the loop when a connection is up, before any frame is read.
type Opener func(Conn) Handler

// Target is a server to dial, and the member whose certificate it must show.
type Target struct {
	Member  wire.MemberID
	Address string
}

// BrokerOf returns the target that is a member's broker.
func BrokerOf(c *identity.Cluster, member wire.MemberID) Target {
	return Target{member, c.Member(member).GetAddress()}
}

// ServersOf returns the targets at which a member answers the channel.
func (ch Channel) ServersOf(c *identity.Cluster, member wire.MemberID) []Target {
	stores := c.Stores(member)
	if !ch.AtStores || len(stores) == 0 {
		return []Target{BrokerOf(c, member)}
	}
	targets := make([]Target, len(stores))
	for i, address := range stores {
		targets[i] = Target{member, address}
	}
	return targets
}

// Network is one process's connections, all under one certificate.
type Network interface {
	// Serve answers a channel at the process's listening address.
	Serve(l loop.Loop, ch Channel, open Opener)
	// Dial calls either open or failed, once, on l.
	Dial(l loop.Loop, ch Channel, to Target, open Opener, failed func(error))
}

// Send encodes m and sends it as a frame's head.
func Send(c Conn, m proto.Message, body ...[]byte) { c.Send(wire.Marshal(m), body...) }

// maxHeadFields bounds what a head decodes into. The fullest honest one, a window of
// bundles' results, has half as many.
const maxHeadFields = 1 << 17

// Decoding makes a Receive function out of one that takes decoded heads.
func Decoding[T any, M interface {
	*T
	proto.Message
}](receive func(m M, body []byte) (func(), error)) func(Frame) (func(), error) {
	return func(f Frame) (func(), error) {
		m := M(new(T))
		if err := wire.DecodeAtMost(maxHeadFields, f.Head, m); err != nil {
			return nil, err
		}
		return receive(m, f.Body)
	}
}
