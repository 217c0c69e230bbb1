package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog"
)

// lastWrites has when a client last wrote to each address, in Unix nanoseconds.
type lastWrites struct{ sync.Map }

func (w *lastWrites) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return timedConn{conn, w}, nil
}

// uses reports whether any of some servers was written to in the last two seconds.
func (w *lastWrites) uses(servers []*node) bool {
	return slices.ContainsFunc(servers, func(n *node) bool {
		at, ever := w.Load(n.address)
		return ever && now()-at.(int64) < int64(2*time.Second)
	})
}

type timedConn struct {
	net.Conn
	writes *lastWrites
}

func (c timedConn) Write(b []byte) (int, error) {
	c.writes.Store(c.RemoteAddr().String(), now())
	return c.Conn.Write(b)
}

// upsetRelays has clients that only produce use their member's two relays. Once they have hung up on the voters, one
// relay is slowed, their topic is split, the other relay is killed, and at last both are frozen.
func (e *errand) upsetRelays(ctx context.Context) error {
	if err := e.createTopic(ctx, e.topic); err != nil {
		return err
	}
	var writes [8]lastWrites
	using := func(servers ...*node) (clients int) {
		for i := range writes {
			if writes[i].uses(servers) {
				clients++
			}
		}
		return clients
	}
	var split atomic.Bool
	var senders []func(context.Context)
	for i := range writes {
		o, err := e.hire(fmt.Sprint("till-", i), e.honest[0].Member, tallylog.WithDialer(writes[i].dial)).openOutbox(ctx)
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
	e.eventually(ctx, "producers use both relays, and most hang up on the voters", func(context.Context) bool {
		return using(pair[0]) > 0 && using(pair[1]) > 0 && using(e.nodes[broker]...) < len(writes)/2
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
