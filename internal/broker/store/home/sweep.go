package home

import (
	"github.com/tallyway/tallylog/internal/broker/link/spoollink"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// openSweep lets the voter survey this home's spool, and refill it.
func (h *Home) openSweep(conn transport.Conn) transport.Handler {
	var steps uint64
	h.feed.Keeper().OnLoss(func() { transport.Send(conn, &wire.SweepAnswer{Lost: true}) })
	h.feed.Keeper().OnWait(func() { transport.Send(conn, &wire.SweepAnswer{Waits: true}) })
	return transport.Handler{Receive: func(f transport.Frame) (func(), error) {
		order := &wire.SweepOrder{}
		if err := wire.Decode(f.Head, order); err != nil {
			return nil, err
		}
		if order.Step == nil {
			survey, err := spoollink.SurveyIn(order)
			return func() {
				h.feed.Keeper().Survey(survey, func(held spoollink.Holdings) { transport.Send(conn, held.Answer()) })
			}, err
		}
		steps++
		number := steps
		step, err := spoollink.StepIn(order)
		return func() {
			h.feed.Keeper().Refill(step, func(kept bool) { transport.Send(conn, &wire.SweepAnswer{Step: number, Failed: !kept}) })
		}, err
	}}
}
