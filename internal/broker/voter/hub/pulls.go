package hub

import (
	"slices"

	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// Pull implements payloads.Stores.
func (h *Hub) Pull(l loop.Loop, at payloads.ID, from wire.Seat, ref batch.Ref, done func(*batch.Bundle)) {
	finish := func(b *batch.Bundle) { h.deliver(l, func() { done(b) }) }
	h.cfg.Loop.Post(func() {
		if at == payloads.Own {
			h.peers.Ask(from, pull.For(ref), finish)
		} else if r := h.find(at); r != nil {
			transport.Send(r.conn, &wire.ToStore{Pull: &wire.Errand{Number: r.pulls.Put(finish), Broker: uint32(from), Pull: pull.For(ref)}})
		} else {
			finish(nil)
		}
	})
}

// PullAhead implements payloads.Stores.
func (h *Hub) PullAhead(l loop.Loop, at payloads.ID, from wire.Seat, order *wire.Pull, came func(payloads.ID, *batch.Bundle) bool) {
	h.cfg.Loop.Post(func() {
		if r := h.find(at); r != nil {
			r.forwarded = func(from uint32, b *batch.Bundle) {
				h.deliver(l, func() {
					if !came(at, b) {
						h.cfg.Loop.Post(func() {
							transport.Send(r.conn, &wire.ToStore{Pull: &wire.Errand{Broker: from, Wasted: uint32(b.Size())}})
						})
					}
				})
			}
			transport.Send(r.conn, &wire.ToStore{Pull: &wire.Errand{Broker: uint32(from), Pull: order}})
		}
	})
}

// Arriving reports whether the answers to pulls are coming from a peer, here or at a store. Call it on the hub's loop.
func (h *Hub) Arriving(from wire.Seat) bool {
	return slices.Contains(h.peers.Arriving(), uint32(from)) || slices.ContainsFunc(h.up, func(r *remote) bool {
		return h.ticks-r.heardAt <= slowAfter && slices.Contains(r.health.Arriving, uint32(from))
	})
}

// name says where stores have a bundle that may be filed. It blocks. A peer's word is only a
// hint, since a store takes a filed bundle that does not match its name for damage.
func (h *Hub) name(ref batch.Ref, m *wire.Pull) payloads.Name {
	if m.GetChapter() == 0 {
		if filed, err := h.cfg.Name(ref); err == nil {
			return filed
		}
	} else if names, _ := h.cfg.NamesIn(m.Chapter, []uint32{m.Index}); len(names) == 1 && names[0].Ref == ref {
		return names[0]
	}
	return payloads.Name{Ref: ref} // a store may still have it loose
}

func (h *Hub) locate(ref batch.Ref, m *wire.Pull, done func(storelink.Filing)) {
	var f storelink.Filing
	h.onOwn(func() (err error) {
		f.Name = new(h.name(ref, m))
		f.Bundle, err = h.cfg.Own.ReadBundle(*f.Name)
		return err
	}, func(error) { done(f) })
}

// supply is the voter's source. One that lists stores gives only what its own folder has, for
// members that have yet to learn of them.
func (h *Hub) supply(ref batch.Ref, m *wire.Pull, _ func(int), done func([]byte)) {
	h.locate(ref, m, func(f storelink.Filing) {
		if f.Bundle != nil || len(h.listed()) > 0 {
			done(f.Bundle)
		} else {
			h.Read(h.cfg.Loop, []payloads.Part{f.Name.Whole()}, func(found [][]byte) { done(found[0]) })
		}
	})
}

func (r *remote) locate(e *wire.Errand) {
	ref, _ := pull.RefOf(e.Pull) // nothing has the zero ref
	r.hub.locate(ref, e.Pull, func(f storelink.Filing) {
		transport.Send(r.conn, &wire.ToStore{Located: e.Number, Filing: storelink.ListParts([]payloads.Part{f.Name.Whole()}, true)}, f.Bundle)
	})
}
