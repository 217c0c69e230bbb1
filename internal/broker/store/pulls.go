package store

import (
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/payloads"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// This file has stores pull and supply bundles in their voter's place.

// questions are those that one end of a control connection has put to the other. The zero answer ends them all.
type questions[T any] struct {
	last uint64
	open map[uint64]func(T)
}

func (q *questions[T]) put(done func(T)) (number uint64) {
	if q.open == nil {
		q.open = map[uint64]func(T){}
	}
	q.last++
	q.open[q.last] = done
	return q.last
}

func (q *questions[T]) answer(number uint64, answer T) {
	if done := q.open[number]; done != nil {
		delete(q.open, number)
		done(answer)
	}
}

func (q *questions[T]) fail() {
	var none T
	for _, number := range slices.Sorted(maps.Keys(q.open)) {
		q.answer(number, none)
	}
}

// joinPulls has a process supply other members, and returns its ends for pulling new bundles and history.
func joinPulls(cfg pull.Config, source pull.Source) (live, history *pull.Peers) {
	old := cfg
	old.History = true
	pull.Supply(cfg, source)
	pull.Supply(old, source)
	return pull.NewPeers(cfg), pull.NewPeers(old)
}

// Pull implements payloads.Stores.
func (h *Hub) Pull(l loop.Loop, at payloads.ID, from wire.MemberID, ref batch.Ref, done func(*batch.Bundle)) {
	finish := func(b *batch.Bundle) { h.deliver(l, func() { done(b) }) }
	h.cfg.Loop.Post(func() {
		if at == payloads.Own {
			h.peers.Ask(from, pull.For(ref), finish)
		} else if r := h.find(at); r != nil {
			transport.Send(r.conn, &wire.ToStore{Pull: &wire.Errand{Number: r.pulls.put(finish), Member: uint32(from), Pull: pull.For(ref)}})
		} else {
			finish(nil)
		}
	})
}

// pull leaves the bundle in memory, where an order to keep it finds it.
func (v *voter) pull(e *wire.Errand) {
	v.store.peers.Ask(wire.MemberID(e.Member), e.Pull, func(b *batch.Bundle) {
		var manifest []byte
		if b != nil {
			v.store.pulled.add(b.Ref, []*batch.Bundle{b}, b.Size())
			manifest = b.Manifest()
		}
		transport.Send(v.conn, &wire.ToVoter{Pulled: e.Number}, manifest)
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

// filing is how stores find a bundle, or the bundle itself if the voter's folder has it.
type filing struct {
	name   *payloads.Name
	bundle []byte
}

func (h *Hub) locate(ref batch.Ref, m *wire.Pull, done func(filing)) {
	var f filing
	h.onOwn(func() (err error) {
		f.name = new(h.name(ref, m))
		f.bundle, err = h.cfg.Own.ReadBundle(*f.name)
		return err
	}, func(error) { done(f) })
}

// supply is the voter's source. One that lists stores gives only what its own folder has, for
// members that have yet to learn of them.
func (h *Hub) supply(ref batch.Ref, m *wire.Pull, _ func(int), done func([]byte)) {
	h.locate(ref, m, func(f filing) {
		if f.bundle != nil || len(h.listed()) > 0 {
			done(f.bundle)
		} else {
			h.Read(h.cfg.Loop, []payloads.Part{f.name.Whole()}, func(found [][]byte) { done(found[0]) })
		}
	})
}

func (r *remote) locate(e *wire.Errand) {
	ref, _ := pull.RefOf(e.Pull) // nothing has the zero ref
	r.hub.locate(ref, e.Pull, func(f filing) {
		transport.Send(r.conn, &wire.ToStore{Located: e.Number, Filing: listParts([]payloads.Part{f.name.Whole()}, true)}, f.bundle)
	})
}

// supply is a store's source. It asks the voter only about a bundle that is no longer new.
func (s *Store) supply(ref batch.Ref, m *wire.Pull, surplus func(int), done func([]byte)) {
	read := func(n payloads.Name, done func([]byte)) {
		s.readCounting(s.cfg.Loop, []payloads.Part{n.Whole()}, surplus, func(found [][]byte) { done(found[0]) })
	}
	locate := func() {
		if s.voter == nil {
			s.cfg.Loop.Post(func() { done(nil) })
			return
		}
		transport.Send(s.voter.conn, &wire.ToVoter{Locate: &wire.Errand{Pull: m, Number: s.voter.filings.put(func(f filing) {
			if f.name == nil || f.bundle != nil {
				done(f.bundle)
			} else {
				read(*f.name, done)
			}
		})}})
	}
	if m.Chapter != 0 {
		locate()
		return
	}
	read(payloads.Name{Ref: ref}, func(bundle []byte) {
		if bundle == nil {
			locate()
		} else {
			done(bundle)
		}
	})
}

func (v *voter) located(m *wire.ToStore, body []byte) {
	var f filing
	if parts, _ := parseParts(m.Filing); len(parts) == 1 { // nothing is found by a malformed one
		f.name = &parts[0].Name
	}
	if len(body) > 0 {
		f.bundle = body
	}
	v.filings.answer(m.Located, f)
}
