package liar

import (
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// Delayed returns a network on which every frame arrives late, and so does the end of a connection.
func Delayed(n transport.Network, delay time.Duration) transport.Network { return delayed{n, delay} }

type delayed struct {
	inner transport.Network
	delay time.Duration
}

func (n delayed) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	n.inner.Serve(l, ch, n.opener(l, open))
}

func (n delayed) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.inner.Dial(l, ch, to, n.opener(l, open), failed)
}

func (n delayed) opener(l loop.Loop, open transport.Opener) transport.Opener {
	return func(inner transport.Conn) transport.Handler {
		var waiting []func() // timers may fire out of order, and steps must not
		later := func(f func()) {
			waiting = append(waiting, f)
			l.After(n.delay, func() {
				next := waiting[0]
				waiting = waiting[1:]
				next()
			})
		}
		conn := &delayedConn{Conn: inner}
		h := open(conn)
		if receive := h.Receive; receive != nil {
			h.Receive = func(f transport.Frame) (func(), error) {
				step, err := receive(f)
				if step == nil || err != nil {
					return nil, err
				}
				return func() { later(conn.whileOpen(step)) }, nil
			}
		}
		if closed := h.Closed; closed != nil {
			h.Closed = func(err error) { later(func() { closed(err) }) }
		}
		return h
	}
}

// delayedConn keeps the promise that no step runs after Close.
type delayedConn struct {
	transport.Conn
	closed atomic.Bool
}

func (c *delayedConn) Close() {
	c.closed.Store(true)
	c.Conn.Close()
}

func (c *delayedConn) whileOpen(step func()) func() {
	return func() {
		if !c.closed.Load() {
			step()
		}
	}
}
