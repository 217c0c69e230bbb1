package hub

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/broker/payloads"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/broker/storelink"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// maxRefillWait ends a refill well before its call is taken to hang.
const maxRefillWait = storelink.CallPatience * storelink.TickEvery / 2

// Refill implements payloads.Stores.
func (h *Hub) Refill(l loop.Loop, from wire.MemberID, names []payloads.Name, wait time.Duration, done func(got []bool, err error)) {
	finish := func(got []bool, err error) { h.deliver(l, func() { done(got, err) }) }
	parts := payloads.Wholes(names)
	h.cfg.Loop.Post(func() {
		if len(h.listed()) == 0 {
			pull.All(h.cfg.Loop, h.history, from, parts, wait, func(bundles []*batch.Bundle, got []bool) {
				h.onOwn(func() error { return h.cfg.Own.Mend(bundles) }, func(err error) { finish(got, err) })
			})
			return
		}
		r := h.toRefill()
		if r == nil {
			finish(nil, payloads.ErrGone)
			return
		}
		refill := &wire.Refill{Member: uint32(from), Bundles: storelink.ListParts(parts, true), Wait: int64(min(wait, maxRefillWait))}
		r.bulk.Call(storelink.Call{Message: &wire.StoreCall{Kind: &wire.StoreCall_Refill{Refill: refill}}, Done: func(a *wire.StoreAnswer, _ []byte) {
			finish(a.GetHeld(), mendError(a))
		}})
	})
}

// toRefill takes the stores in turn, so that no link carries a whole refill, but for
// those with under half the room of the roomiest, and slow ones. It may return nil.
func (h *Hub) toRefill() *remote {
	best := h.roomiest()
	fit := slices.DeleteFunc(slices.Clone(h.up), func(r *remote) bool {
		return !r.listed || r.health.Low || r.health.DiskRoom < best.health.DiskRoom/2 || r.slowUntil > h.ticks
	})
	if len(fit) == 0 {
		return best
	}
	h.refills++
	return fit[h.refills%len(fit)]
}

func mendError(a *wire.StoreAnswer) error {
	switch {
	case a == nil:
		return payloads.ErrGone
	case a.Full:
		return datadir.ErrFull
	}
	return nil
}
