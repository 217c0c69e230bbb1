package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/quorum"
)

// calls is the set of a client's open connections.
type calls struct{ sync.Map }

func (c *calls) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	c.Store(conn, address)
	return listedConn{conn, c}, nil
}

// reach counts the servers that it has a connection to.
func (c *calls) reach(servers []*node) int {
	open := map[any]bool{}
	for _, address := range c.Range {
		open[address] = true
	}
	return quorum.Count(servers, func(n *node) bool { return open[n.address] })
}

type listedConn struct {
	net.Conn
	calls *calls
}

func (c listedConn) Close() error {
	c.calls.Delete(c.Conn)
	return c.Conn.Close()
}

// upsetRelays has clients that only produce use their member's two relays. Once they have hung up on most voters, one
// relay is slowed, their topic is split, the other relay is killed, and at last both are frozen.
func (e *errand) upsetRelays(ctx context.Context) error {
	if err := e.createTopic(ctx, e.topic); err != nil {
		return err
	}
	var tills [8]calls
	usingOver := func(most int, servers ...*node) (clients int) {
		for i := range tills {
			if tills[i].reach(servers) > most {
				clients++
			}
		}
		return clients
	}
	using := func(relay *node) int { return usingOver(0, relay) }
	var split atomic.Bool
	var senders []func(context.Context)
	for i := range tills {
		o, err := e.hire(fmt.Sprint("till-", i), e.honest[0].Member, tallylog.WithDialer(tills[i].dial)).openOutbox(ctx)
		if err != nil {
			return err
		}
		senders = append(senders, func(sending context.Context) {
			for err := error(nil); err == nil && sending.Err() == nil; {
				late := split.Load()
				if err = o.send(ctx, 1+i, 0); err != nil || late {
					e.expect(err == nil && o.last[0].Lane == laneOf(fmt.Append(nil, "account-", o.number)), "a send succeeds, in its key's present lane", o.last, err)
				}
			}
		})
	}
	stopSending := meanwhile(ctx, senders...)
	defer stopSending()
	pair := e.nodes[relay][1:]
	e.eventually(ctx, "producers use both relays, and most keep only f+1 voters", func(context.Context) bool {
		return using(pair[0]) > 0 && using(pair[1]) > 0 && usingOver(faulty+1, e.nodes[broker]...) < len(tills)/2
	})
	stopSlowing := meanwhile(ctx, func(ctx context.Context) { _ = e.stutter(pair[:1], patience)(ctx) }) // the producers tell
	e.eventually(ctx, "producers leave a slow relay for its sibling", func(context.Context) bool { return using(pair[0]) == 0 && using(pair[1]) > 0 })
	stopSlowing()
	err := e.splitTo(lanes)(ctx)
	split.Store(true)
	err = cmp.Or(err, inTurn(ctx, lasting(sendPatience), toEach(pair[1:], (*node).kill), lasting(sendPatience), toEach(pair[1:], (*node).start), lasting(sendPatience), toEach(pair, (*node).freeze)))
	stopSending() // which waits for their last sends to find another relay
	return errors.Join(err, each(pair, (*node).thaw), e.noteLog(ctx, e.client, received, e.topic))
}
