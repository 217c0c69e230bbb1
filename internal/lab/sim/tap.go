package sim

import (
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/liar"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// tap stands between a connection and whoever opens it.
type tap func(channel string, c transport.Conn, open transport.Opener) transport.Handler

// tapped has a tap on the connections that it accepts, and one on those that it dials. Either may be nil.
func tapped(network transport.Network, accepted, dialled tap) transport.Network {
	taps := map[bool]tap{true: accepted, false: dialled}
	return liar.Tapped{Network: network, Open: func(ch transport.Channel, _ loop.Loop, served bool, c transport.Conn, open transport.Opener) transport.Handler {
		if taps[served] == nil {
			return open(c)
		}
		return taps[served](ch.Name, c, open)
	}}
}

type wrapper func(transport.Conn) transport.Conn

// on returns a tap that wraps the connections of one channel.
func (wrap wrapper) on(ch transport.Channel) tap {
	return func(name string, c transport.Conn, open transport.Opener) transport.Handler {
		if name == ch.Name {
			c = wrap(c)
		}
		return open(c)
	}
}

// sending has a function send in a connection's place.
func sending(send func(c transport.Conn, head []byte, body [][]byte)) wrapper {
	return func(c transport.Conn) transport.Conn { return &sendingConn{c, send} }
}

type sendingConn struct {
	transport.Conn
	send func(transport.Conn, []byte, [][]byte)
}

func (c *sendingConn) Send(head []byte, body ...[]byte) { c.send(c.Conn, head, body) }

// wrapCallers puts a wrapper around each connection that the node accepts on a channel.
func (n *node) wrapCallers(ch transport.Channel, wrap wrapper) {
	program := n.program
	n.program = func(p *simhost.Process, trust *identity.Trust) {
		p.Network = tapped(p.Network, wrap.on(ch), nil)
		program(p, trust)
	}
}
