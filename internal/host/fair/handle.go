package fair

import (
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/host/transport"
)

// Handle puts a connection under the valve until it closes, and has charge called, on the
// loop, for all that is read from it. A charge made in a frame's own step would miss the
// frames that are refused, and those whose connection is closed before their turn.
func (v *Valve) Handle(c transport.Conn, charge func(frames, bytes int), h transport.Handler) transport.Handler {
	var frames, bytes atomic.Int64
	settle := func() { charge(int(frames.Swap(0)), int(bytes.Swap(0))) }
	v.Add(c)
	return transport.Handler{
		Receive: func(f transport.Frame) (func(), error) {
			frames.Add(1)
			bytes.Add(int64(len(f.Head) + len(f.Body)))
			step, err := h.Receive(f)
			return func() {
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
