package transport

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

const (
	firstBackoff = 10 * time.Millisecond
	maxBackoff   = 250 * time.Millisecond
	// A connection that lasted this long was no failure, so the back-off starts anew.
	settledAfter = time.Second
	// An open link looks this often whether its server has moved.
	retargetEvery = time.Second
)

// Link is a connection that is dialled again whenever it is down. Use it only on its loop.
type Link struct {
	loop    loop.Loop
	network Network
	channel Channel
	target  func() Target
	open    Opener

	dialled Target
	conn    Conn
	err     error
	backoff time.Duration
	retry   loop.Timer
	closed  bool
}

// Keep starts a link. It asks target again and again, so that it follows a server
// that moves, and calls open for each new connection.
func Keep(l loop.Loop, network Network, ch Channel, target func() Target, open Opener) *Link {
	k := &Link{loop: l, network: network, channel: ch, target: target, open: open, backoff: firstBackoff}
	k.dial()
	return k
}

// KeepBroker starts a link to a member's broker, wherever trust says that it listens.
func KeepBroker(l loop.Loop, network Network, ch Channel, trust *identity.Trust, member wire.MemberID, open Opener) *Link {
	return Keep(l, network, ch, func() Target { return BrokerOf(trust.Cluster(), member) }, open)
}

// Conn returns the connection, or nil while the link is down.
func (k *Link) Conn() Conn { return k.conn }

// Err returns why the link is down. It is nil while the link is up, and during the first dial.
func (k *Link) Err() error { return k.err }

// Close ends the link for good. If it was up, the handler's Closed still runs.
func (k *Link) Close() {
	k.closed = true
	if k.retry != nil {
		k.retry.Stop()
	}
	if k.conn != nil {
		k.conn.Close()
		k.conn = nil
	}
}

func (k *Link) dial() {
	k.dialled = k.target()
	k.network.Dial(k.loop, k.channel, k.dialled, k.opened, k.down)
}

func (k *Link) opened(c Conn) Handler {
	if k.closed {
		c.Close()
		return Handler{}
	}
	k.conn, k.err = c, nil
	since := k.loop.Now()
	retarget := loop.Every(k.loop, retargetEvery, func() {
		if k.target() != k.dialled {
			c.Close()
		}
	})
	inner := k.open(c)
	return Handler{Receive: inner.Receive, Closed: func(err error) {
		retarget.Stop()
		if k.loop.Now().Sub(since) >= settledAfter {
			k.backoff = firstBackoff
		}
		k.down(err)
		if inner.Closed != nil {
			inner.Closed(err)
		}
	}}
}

func (k *Link) down(err error) {
	k.conn, k.err = nil, err
	if k.closed {
		return
	}
	half := k.backoff / 2
	k.retry = k.loop.After(half+time.Duration(k.loop.Rand().Int64N(int64(half))), k.dial)
	k.backoff = loop.Backoff(k.backoff, firstBackoff, maxBackoff)
}
