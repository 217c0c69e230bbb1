package sweep

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/spoollink"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// patience is how long a home may leave a survey unanswered. The sweep waits for it meanwhile.
const patience = 3 * time.Second

// remote is a home, as a spoollink.Keeper. It belongs to the sweep's loop.
type remote struct {
	loop        loop.Loop
	conn        transport.Conn // nil once it has closed
	surveys     []asked        // oldest first
	steps       map[uint64]func(kept bool)
	sent        uint64
	lost, waits func()
}

type asked struct {
	at   time.Time
	done func(spoollink.Holdings)
}

func (s *Sweep) accept(conn transport.Conn) transport.Handler {
	r := &remote{loop: s.cfg.Loop, conn: conn, steps: map[uint64]func(bool){}}
	k := s.add(r)
	s.again.Within(settleFor)
	return transport.Handler{
		Receive: func(f transport.Frame) (func(), error) {
			m := &wire.SweepAnswer{}
			err := wire.Decode(f.Head, m)
			held := spoollink.HoldingsIn(m)
			return func() { r.answered(m, held) }, err
		},
		Closed: func(error) {
			s.keepers = slices.DeleteFunc(s.keepers, func(other *keeper) bool { return other == k })
			s.startOver()
			r.closed()
		},
	}
}

func (r *remote) Survey(s *spoollink.Survey, done func(spoollink.Holdings)) {
	now := r.loop.Now()
	if r.surveys = append(r.surveys, asked{now, done}); now.Sub(r.surveys[0].at) > patience {
		r.conn.Close()
	} else {
		transport.Send(r.conn, s.Order())
	}
}

func (r *remote) Refill(s *spoollink.Step, done func(kept bool)) {
	if r.conn == nil {
		done(false)
		return
	}
	r.sent++
	r.steps[r.sent] = done
	transport.Send(r.conn, s.Order())
}

func (r *remote) OnLoss(lost func()) { r.lost = lost }

func (r *remote) OnWait(waits func()) { r.waits = waits }

func (r *remote) answered(m *wire.SweepAnswer, held spoollink.Holdings) {
	if m.Lost {
		r.lost()
	} else if m.Waits {
		r.waits()
	} else if m.Holdings != nil && len(r.surveys) > 0 {
		r.surveys[0].done(held)
		r.surveys = slices.Delete(r.surveys, 0, 1)
	} else if done := r.steps[m.Step]; done != nil {
		delete(r.steps, m.Step)
		done(!m.Failed)
	}
}

func (r *remote) closed() {
	r.conn = nil
	for _, one := range r.surveys {
		one.done(spoollink.Holdings{})
	}
	for _, number := range slices.Sorted(maps.Keys(r.steps)) {
		r.steps[number](false)
	}
}
