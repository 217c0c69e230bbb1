package hub

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// maxRefillWait ends a refill well before its call is taken to hang.
const maxRefillWait = storelink.CallPatience * storelink.TickEvery / 2

// unsuppliedFor is the ticks for which a store is passed over once a member has given it nothing.
const unsuppliedFor = 600

// Refill implements payloads.Stores.
func (h *Hub) Refill(l loop.Loop, from wire.Seat, names []payloads.Name, wait time.Duration, done func(got []bool, err error)) {
	finish := func(got []bool, err error) { h.deliver(l, func() { done(got, err) }) }
	parts := payloads.Wholes(names)
	h.cfg.Loop.Post(func() {
		if len(h.listed()) == 0 {
			pull.All(h.cfg.Loop, h.history, from, parts, wait, func(bundles []*batch.Bundle, got []bool) {
				h.onOwn(func() error { return h.cfg.Own.Mend(bundles) }, func(err error) { finish(got, err) })
			})
			return
		}
		r := h.toRefill(from)
		if r == nil {
			finish(nil, payloads.ErrGone)
			return
		}
		refill := &wire.Refill{Broker: uint32(from), Bundles: storelink.ListParts(parts, true), Wait: int64(min(wait, maxRefillWait))}
		r.bulk.Call(storelink.Call{Message: &wire.StoreCall{Kind: &wire.StoreCall_Refill{Refill: refill}}, Done: func(a *wire.StoreAnswer, _ []byte) {
			if delete(r.unsupplied, from); !slices.Contains(a.GetHeld(), true) {
				r.unsupplied[from] = h.ticks
			}
			finish(a.GetHeld(), mendError(a))
		}})
	})
}

// toRefill takes the stores in turn, so that no link carries a whole refill. It passes over slow ones and
// those with under half the room of the roomiest, unless the rest have got nothing from the member, which
// they may be unable to reach. It may return nil.
func (h *Hub) toRefill(from wire.Seat) *remote {
	best := h.roomiest()
	able := slices.DeleteFunc(slices.Clone(h.up), func(r *remote) bool { return !r.listed || r.health.Low })
	if len(able) == 0 {
		return best
	}
	fit := slices.DeleteFunc(slices.Clone(able), func(r *remote) bool {
		return r.health.DiskRoom < best.health.DiskRoom/2 || r.slowUntil > h.ticks
	})
	h.refills++
	for _, some := range [][]*remote{fit, {best}, able} {
		some = slices.DeleteFunc(slices.Clone(some), func(r *remote) bool {
			at, failed := r.unsupplied[from]
			return failed && h.ticks-at < unsuppliedFor
		})
		if len(some) > 0 {
			return some[h.refills%len(some)]
		}
	}
	return slices.MinFunc(able, func(a, b *remote) int { return a.unsupplied[from] - b.unsupplied[from] })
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
