package audit

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/liar"
	"github.com/tallyway/tallylog/internal/lab/wan"
)

const (
	// The sites lie in a row, each siteGap from the next, one way.
	sites, siteGap = 4, 10 * time.Millisecond
	// predating is how long before its send an event in an eager bundle may be dated.
	predating = time.Second
	// hastyFlag is made by an honest leader for every hastyBlocks copies that it sends of blocks that are both ahead and eager.
	hastyFlag, hastyBlocks = "hasty", 10 * members
)

// sockets puts a server at its member's site. Clients are near all sites.
func (p part) sockets() transport.Sockets {
	if p.Servers == nil {
		return nearSockets{new(net.Dialer)}
	}
	network := &wan.Network{
		Now: func() time.Duration { return time.Duration(now()) }, Sites: make([]string, members+newcomers), Servers: p.Servers,
		Delay: func(from, to int) time.Duration { return (time.Duration(from%sites-to%sites) * siteGap).Abs() },
	}
	return network.Machine(p.Member, wan.Cap{})
}

type nearSockets struct{ *net.Dialer }

func (nearSockets) Listen(network, address string) (net.Listener, error) {
	return net.Listen(network, address)
}

// spread tells every server whose each address is.
func (r *run) spread() {
	servers := map[string]int{}
	for _, nodes := range [][]*node{r.nodes[broker], r.nodes[store], r.nodes[relay], r.newcomers} {
		for _, n := range nodes {
			servers[n.address], n.Servers = n.Member, servers
		}
	}
}

// awaitHaste fails unless the distance has its effect, amid the faults.
func (r *run) awaitHaste(ctx context.Context) error {
	flag := filepath.Join(r.Dir, hastyFlag)
	_ = os.Remove(flag) // there may be none yet
	return await(ctx, "an honest leader to propose eager bundles ahead", func(context.Context) bool { return os.Remove(flag) == nil })
}

func (p part) watchHaste(network transport.Network) transport.Network {
	sent := new(atomic.Int64)
	return liar.Tapped{Network: network, Open: func(ch transport.Channel, _ loop.Loop, _ bool, c transport.Conn, open transport.Opener) transport.Handler {
		if ch.Name == order.Channel.Name {
			c = hastyConn{c, sent, filepath.Join(p.Dir, hastyFlag)}
		}
		return open(c)
	}}
}

type hastyConn struct {
	transport.Conn
	sent *atomic.Int64
	flag string
}

func (c hastyConn) Send(head []byte, body ...[]byte) {
	var frame wire.OrderFrame
	var block wire.Block
	hasty := wire.Decode(head, &frame) == nil && wire.Decode(frame.GetAgreement().GetBlock(), &block) == nil && block.Ahead && len(block.Eager) > 0
	if hasty && c.sent.Add(1)%hastyBlocks == 0 {
		_ = os.WriteFile(c.flag, nil, 0o600) // without it, the run fails
	}
	c.Conn.Send(head, body...)
}
