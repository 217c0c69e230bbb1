package store

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/broker/payloads"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// maxRefillWait ends a refill well before its call is taken to hang.
const maxRefillWait = callPatience * tickEvery / 2

// Refill implements payloads.Stores.
func (h *Hub) Refill(l loop.Loop, from wire.MemberID, names []payloads.Name, wait time.Duration, done func(got []bool, err error)) {
	finish := func(got []bool, err error) { h.deliver(l, func() { done(got, err) }) }
	parts := payloads.Wholes(names)
	h.cfg.Loop.Post(func() {
		if len(h.listed()) == 0 {
			pullAll(h.cfg.Loop, h.history, from, parts, wait, func(bundles []*batch.Bundle, got []bool) {
				h.onOwn(func() error { return mend(h.cfg.Own, bundles) }, func(err error) { finish(got, err) })
			})
			return
		}
		r := h.toRefill()
		if r == nil {
			finish(nil, payloads.ErrGone)
			return
		}
		refill := &wire.Refill{Member: uint32(from), Bundles: listParts(parts, true), Wait: int64(min(wait, maxRefillWait))}
		r.bulk.call(call{message: &wire.StoreCall{Kind: &wire.StoreCall_Refill{Refill: refill}}, done: func(a *wire.StoreAnswer, _ []byte) {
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

func (s *Store) refill(m *wire.Refill, r reply) (func(), error) {
	parts, err := parseParts(m.GetBundles())
	return func() {
		pullAll(s.cfg.Loop, s.history, wire.MemberID(m.Member), parts, time.Duration(m.Wait), func(bundles []*batch.Bundle, got []bool) {
			s.onDisk(r, func(a *wire.StoreAnswer) ([]byte, error) {
				a.Held = got
				return nil, mend(s.cfg.Disk, bundles)
			})()
		})
	}, err
}

func mend(disk Disk, bundles []*batch.Bundle) error {
	if len(bundles) == 0 {
		return nil
	}
	return disk.Mend(bundles)
}

// pullAll gives the filed bundles that a member supplies within a time, and says which those are.
func pullAll(l loop.Loop, peers *pull.Peers, from wire.MemberID, parts []payloads.Part, wait time.Duration, done func([]*batch.Bundle, []bool)) {
	var bundles []*batch.Bundle
	got, left := make([]bool, len(parts)), len(parts)
	deadline := l.After(wait, func() {
		left = 0
		done(bundles, got)
	})
	for i, p := range parts {
		m := pull.For(p.Ref)
		m.Chapter, m.Index = p.Chapter.Height, p.Index
		peers.Ask(from, m, func(b *batch.Bundle) {
			if left == 0 {
				return
			} else if b != nil {
				bundles, got[i] = append(bundles, b), true
			}
			if left--; left == 0 {
				deadline.Stop()
				done(bundles, got)
			}
		})
	}
}
