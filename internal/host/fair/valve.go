// Package fair gives members their shares of a server's work. Its types belong to one loop.
package fair

import (
	"container/list"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// holdPerConn is the shortest hold for each connection. Holding and resuming visit them all,
// so thousands of idle ones could otherwise make the smallest debt cost the loop a millisecond.
const holdPerConn = 10 * time.Microsecond

// Valve stops reading from a set of connections while their owner has too much
// waiting, or has spent more than its rate allows. Nothing is dropped: the senders wait.
type Valve struct {
	loop  loop.Loop
	conns []transport.Conn
	// line has them again, with the one that was last read at the back. The valve may close again before all have been read.
	line  list.List
	full  bool
	debt  loop.Timer // nil when nothing is owed
	until time.Time
	held  bool
}

// NewValve returns an open valve.
func NewValve(l loop.Loop) *Valve { return &Valve{loop: l} }

// Add puts a connection under the valve.
func (v *Valve) Add(c transport.Conn) { v.add(c) }

func (v *Valve) add(c transport.Conn) (place *list.Element) {
	v.conns = append(v.conns, c)
	c.Hold(v.held)
	return v.line.PushBack(c)
}

// Remove forgets a connection.
func (v *Valve) Remove(c transport.Conn) {
	v.conns = slices.DeleteFunc(v.conns, func(other transport.Conn) bool { return other == c })
	for place := v.line.Front(); place != nil; place = place.Next() {
		if place.Value == c {
			v.line.Remove(place)
			return
		}
	}
}

// Conns returns the connections, oldest first. The caller must not keep or change them.
func (v *Valve) Conns() []transport.Conn { return v.conns }

// InDebt reports whether the owner has spent more than its rate allows.
func (v *Valve) InDebt() bool { return v.debt != nil }

// Held reports whether the connections are not being read.
func (v *Valve) Held() bool { return v.held }

// SetFull holds the connections for as long as full is true.
func (v *Valve) SetFull(full bool) {
	v.full = full
	v.update()
}

// Charge spends cost from an allowance, and holds the connections until any debt is paid.
func (v *Valve) Charge(allowance *rate.Limiter, cost int) {
	now := v.loop.Now()
	wait := Spend(allowance, now, cost)
	if wait == 0 || now.Add(wait).Before(v.until) {
		return
	}
	if v.debt != nil {
		v.debt.Stop()
	}
	wait = max(wait, time.Duration(len(v.conns))*holdPerConn)
	v.until = now.Add(wait)
	v.debt = v.loop.After(wait, func() {
		v.debt = nil
		v.update()
	})
	v.update()
}

func (v *Valve) update() {
	if held := v.full || v.debt != nil; held != v.held {
		v.held = held
		for place := v.line.Front(); place != nil; place = place.Next() {
			place.Value.(transport.Conn).Hold(held)
		}
	}
}

// Handle puts a connection under the valve until it closes, and has charge called, on the
// loop, for all that is read from it. A charge made in a frame's own step would miss the
// frames that are refused, and those whose connection is closed before their turn.
func (v *Valve) Handle(c transport.Conn, charge func(frames, bytes int), h transport.Handler) transport.Handler {
	var frames, bytes atomic.Int64
	settle := func() { charge(int(frames.Swap(0)), int(bytes.Swap(0))) }
	place := v.add(c)
	return transport.Handler{
		Receive: func(f transport.Frame) (func(), error) {
			frames.Add(1)
			bytes.Add(int64(len(f.Head) + len(f.Body)))
			step, err := h.Receive(f)
			return func() {
				v.line.MoveToBack(place)
				if settle(); step != nil {
					step()
				}
			}, err
		},
		Closed: func(err error) {
			v.Remove(c)
			if settle(); h.Closed != nil {
				h.Closed(err)
			}
		},
	}
}

// Handle is Valve.Handle for an allowance of bytes, of which a frame takes at least least.
func (m Meter) Handle(c transport.Conn, least int, h transport.Handler) transport.Handler {
	return m.Valve.Handle(c, func(frames, bytes int) { m.Charge(max(frames*least, bytes)) }, h)
}
