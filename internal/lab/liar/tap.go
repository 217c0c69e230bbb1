package liar

import (
	"slices"

	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// link is one tapped connection. Sending on it goes past the tap.
type link struct {
	transport.Conn
	loop loop.Loop
	// served is set if the peer dialled.
	served bool
}

// tap stands between the broker and one connection. Any function may be nil.
type tap struct {
	// first sees the first frame that arrives, off the loop, even while the liar is not active.
	first func(transport.Frame)
	// out gets each frame that the broker sends, on whatever goroutine sends it,
	// and decides what to send on the link in its place.
	out func(transport.Frame)
	// in gets each frame that arrives, off the loop, and decides what to pass to receive.
	in func(f transport.Frame, receive receiver) (step func(), err error)
	// closed runs on the loop when the connection has ended.
	closed func()
}

type receiver = func(transport.Frame) (step func(), err error)

// tap has open make a tap for each connection of a channel. Taps apply only while the liar is active.
func (l *liar) tap(ch transport.Channel, open func(link) tap) {
	l.tapAll(func(of transport.Channel, c link) tap {
		if of.Name != ch.Name {
			return tap{}
		}
		return open(c)
	})
}

// Tapped is a network that has a function open its connections.
type Tapped struct {
	transport.Network
	Open func(ch transport.Channel, l loop.Loop, served bool, c transport.Conn, open transport.Opener) transport.Handler
}

// Serve implements transport.Network.
func (n Tapped) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	n.Network.Serve(l, ch, func(c transport.Conn) transport.Handler { return n.Open(ch, l, true, c, open) })
}

// Dial implements transport.Network.
func (n Tapped) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, func(c transport.Conn) transport.Handler { return n.Open(ch, l, false, c, open) }, failed)
}

// tapAll is tap for every channel.
func (l *liar) tapAll(tapOf func(transport.Channel, link) tap) {
	l.Network = Tapped{l.Network, func(ch transport.Channel, on loop.Loop, served bool, c transport.Conn, open transport.Opener) transport.Handler {
		return tapOf(ch, link{c, on, served}).opened(c, l.Active, open)
	}}
}

func (t tap) opened(conn transport.Conn, active func() bool, open transport.Opener) transport.Handler {
	if t.out != nil {
		conn = &tappedConn{conn, active, t.out}
	}
	handler := open(conn)
	if receive := handler.Receive; receive != nil {
		handler.Receive = func(f transport.Frame) (func(), error) {
			if t.first != nil {
				t.first(f)
				t.first = nil
			}
			if t.in != nil && active() {
				return t.in(f, receive)
			}
			return receive(f)
		}
	}
	if closed := handler.Closed; t.closed != nil {
		handler.Closed = func(err error) {
			t.closed()
			if closed != nil {
				closed(err)
			}
		}
	}
	return handler
}

type tappedConn struct {
	transport.Conn
	active func() bool
	out    func(transport.Frame)
}

func (c *tappedConn) Send(head []byte, body ...[]byte) {
	if c.active() {
		c.out(transport.Frame{Head: head, Body: slices.Concat(body...)}) // a copy, which the tap may change
		return
	}
	c.Conn.Send(head, body...)
}
