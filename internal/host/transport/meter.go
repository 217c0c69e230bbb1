package transport

import (
	"sync"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/host/loop"
)

// Meter is a Network that counts the bytes which it receives, and which its peers take.
type Meter struct {
	network  Network
	received atomic.Uint64
	mu       sync.Mutex
	counted  map[Conn]uint64
}

// NewMeter counts the connections that are made through it.
func NewMeter(n Network) *Meter { return &Meter{network: n, counted: map[Conn]uint64{}} }

// Serve implements Network.
func (m *Meter) Serve(l loop.Loop, ch Channel, open Opener) { m.network.Serve(l, ch, m.counting(open)) }

// Dial implements Network.
func (m *Meter) Dial(l loop.Loop, ch Channel, to Target, open Opener, failed func(error)) {
	m.network.Dial(l, ch, to, m.counting(open), failed)
}

func (m *Meter) counting(open Opener) Opener {
	return func(c Conn) Handler {
		m.mu.Lock()
		m.counted[c] = 0
		m.mu.Unlock()
		h := open(c)
		receive := func(f Frame) (func(), error) {
			if m.received.Add(uint64(len(f.Head) + len(f.Body))); h.Receive == nil {
				return nil, nil
			}
			return h.Receive(f)
		}
		return Handler{Receive: receive, Closed: func(err error) {
			m.mu.Lock()
			delete(m.counted, c)
			m.mu.Unlock()
			if h.Closed != nil {
				h.Closed(err)
			}
		}}
	}
}

// Carried returns the bytes since the last call, less the last that closed connections sent. It may cost a system call for each.
func (m *Meter) Carried() (bytes uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for c, before := range m.counted {
		if now := c.Taken(); now > before {
			bytes, m.counted[c] = bytes+now-before, now
		}
	}
	return bytes + m.received.Swap(0)
}
