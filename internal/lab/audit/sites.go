package audit

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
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

// watchBlocks has an honest server raise hastyFlag, and a liar note the heights that it proposes.
func (p part) watchBlocks(network transport.Network, d diary) transport.Network {
	var hasty, led atomic.Uint64
	see := func(block *wire.Block) {
		if p.Lies != nil && led.Swap(block.Height) != block.Height {
			d.note(Entry{Kind: Led, Height: block.Height})
		} else if p.Lies == nil && block.Ahead && len(block.Eager) > 0 && hasty.Add(1)%hastyBlocks == 0 {
			_ = raise(filepath.Join(p.Dir, hastyFlag)) // without it, the run fails
		}
	}
	return liar.Tapped{Network: network, Open: func(ch transport.Channel, _ loop.Loop, _ bool, c transport.Conn, open transport.Opener) transport.Handler {
		if ch.Name == order.Channel.Name {
			c = &watchedConn{c, see}
		}
		return open(c)
	}}
}

type watchedConn struct {
	transport.Conn
	see func(*wire.Block)
}

func (c *watchedConn) Send(head []byte, body ...[]byte) {
	var frame wire.OrderFrame
	var block wire.Block
	if wire.Decode(head, &frame) == nil && wire.Decode(frame.GetAgreement().GetBlock(), &block) == nil && block.Height > 0 && frame.GetAgreement().Vote != nil {
		c.see(&block)
	}
	c.Conn.Send(head, body...)
}

// predating is how long before its send an event at a height may be dated.
func (j *judge) predating(height uint64) time.Duration {
	if slices.ContainsFunc(j.of[Led], func(e Entry) bool { return e.Height == height }) {
		return time.Second
	}
	return 0
}

// loseSite twice cuts off every process of a site. The first time, its producers keep their backlog, and the second they give up.
func (r *run) loseSite(ctx context.Context) error {
	site := func(roles ...role) []*node {
		return slices.DeleteFunc(r.all(roles...), func(n *node) bool { return n.Member%sites != busyMember || n.Profile != "" })
	}
	for _, span := range []time.Duration{sendPatience * 2 / 3, 2 * longestFault} {
		r.noteFault("cut its site, "+deaf, site(everyRole...))
		err := each(site(everyRole...), toFlags(raise, deaf, mute))
		pause(ctx, span)
		if err := errors.Join(err, each(site(everyRole...), toFlags(os.Remove, deaf, mute)), r.awaitWork(ctx, site(producer, worker), "its site's return")); err != nil {
			return err
		}
	}
	return inTurn(ctx, r.awaitWhole, r.awaitRest)
}
