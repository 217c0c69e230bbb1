package sim

import (
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// watchedNetwork sends on the order channel only the frames that pass.
type watchedNetwork struct {
	transport.Network
	passes func(to wire.MemberID, head []byte) bool
	opened func(transport.Conn)
	edit   func(to wire.MemberID, head []byte) []byte
}

func (n watchedNetwork) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	n.Network.Serve(l, ch, n.wrap(ch, open))
}

func (n watchedNetwork) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, n.wrap(ch, open), failed)
}

func (n watchedNetwork) wrap(ch transport.Channel, open transport.Opener) transport.Opener {
	if ch.Name != order.Channel.Name {
		return open
	}
	return func(c transport.Conn) transport.Handler {
		n.opened(c)
		return open(&watchedConn{c, n})
	}
}

type watchedConn struct {
	transport.Conn
	network watchedNetwork
}

func (c *watchedConn) Send(head []byte, body ...[]byte) {
	if to := c.Peer().Member; c.network.passes(to, head) {
		c.Conn.Send(c.network.edit(to, head), body...)
	}
}
