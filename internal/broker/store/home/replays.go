package home

import (
	"github.com/tallyway/tallylog/internal/broker/link/spoollink"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// replays implements spoollink.Replays with the voter's. One of the sixth release has none, so every passage then fails.
type replays struct {
	conn   transport.Conn // nil while it is down
	called [spoollink.MaxReplays]func(spoollink.ReplayStep)
}

func (r *replays) Replay(l loop.Loop, call *spoollink.ReplayCall, done func(spoollink.ReplayStep)) {
	if r.conn != nil {
		r.called[call.Slot] = done
		transport.Send(r.conn, call.Message())
	} else if done != nil {
		l.Post(func() { done(spoollink.ReplayStep{}) })
	}
}

func (r *replays) open(conn transport.Conn) transport.Handler {
	r.conn = conn
	return transport.Handler{
		Receive: transport.Decoding(func(m *wire.ReplayAnswer, _ []byte) (func(), error) {
			step, err := spoollink.ReplayStepIn(m)
			return func() { r.answer(int(m.Slot), step) }, err
		}),
		Closed: func(error) {
			if r.conn == conn {
				r.close()
			}
		},
	}
}

func (r *replays) answer(slot int, step spoollink.ReplayStep) {
	if done := r.called[slot]; done != nil {
		r.called[slot] = nil
		done(step)
	}
}

func (r *replays) close() {
	r.conn = nil
	for slot := range r.called {
		r.answer(slot, spoollink.ReplayStep{})
	}
}
