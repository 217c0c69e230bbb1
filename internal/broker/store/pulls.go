package store

import (
	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// This file has stores pull and supply bundles in their voter's place.

// pull leaves the bundle in memory, where an order to keep it finds it.
func (v *voter) pull(e *wire.Errand) {
	v.store.peers.Ask(wire.Seat(e.Broker), e.Pull, func(b *batch.Bundle) {
		var manifest []byte
		if b != nil {
			v.store.pulled.add(b.Ref, b, b.Size())
			manifest = b.Manifest()
		}
		transport.Send(v.conn, &wire.ToVoter{Pulled: e.Number}, manifest)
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
		transport.Send(s.voter.conn, &wire.ToVoter{Locate: &wire.Errand{Pull: m, Number: s.voter.filings.Put(func(f storelink.Filing) {
			if f.Name == nil || f.Bundle != nil {
				done(f.Bundle)
			} else {
				read(*f.Name, done)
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
	var f storelink.Filing
	if parts, _ := storelink.ParseParts(m.Filing); len(parts) == 1 { // nothing is found by a malformed one
		f.Name = &parts[0].Name
	}
	if len(body) > 0 {
		f.Bundle = body
	}
	v.filings.Answer(m.Located, f)
}
