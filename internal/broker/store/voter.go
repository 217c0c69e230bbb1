package store

import (
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/payloads"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/release"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// voterSilence is the ticks after which a store gives up its connection to the voter.
const voterSilence = 20

// voter is a store's end of one control connection.
type voter struct {
	store    *Store
	conn     transport.Conn
	state    *wire.VoterState // the latest, or nil until the store is accepted
	silent   int              // ticks
	kept     uint64           // how many orders to keep a bundle have come
	discards uint64           // and how many to discard one
	outcomes *wire.ToVoter
	ahead    []batch.Ref // synced since the last outcomes went
	gatherer gatherer
	filings  questions[filing]
}

func (s *Store) join(c transport.Conn) transport.Handler {
	v := &voter{store: s, conn: c, outcomes: &wire.ToVoter{}}
	v.gatherer = gatherer{loop: s.cfg.Loop, send: func() {
		v.ahead = slices.DeleteFunc(v.ahead, func(ref batch.Ref) bool { return !s.cfg.Disk.Has(ref) })
		v.outcomes.SyncedAhead, v.outcomes.Discards = encodeRefs(v.ahead), v.discards
		transport.Send(c, v.outcomes)
		v.outcomes, v.ahead = &wire.ToVoter{}, v.ahead[:0]
	}}
	s.voter = v
	// A write that ended after the hello would leave a loose bundle of which the voter knows nothing.
	s.writer.whenIdle(func() {
		hello := &wire.StoreHello{Address: s.cfg.Address, Process: s.process, Version: release.Version()}
		transport.Send(c, &wire.ToVoter{Hello: hello, Health: s.health()}, encodeRefs(s.cfg.Disk.Loose()))
	})
	return transport.Handler{Receive: transport.Decoding(v.receive), Closed: func(error) {
		s.voter = nil
		v.filings.fail()
		s.passer.Shut()
		s.siblings.follow(nil)
		s.review()
	}}
}

func (s *Store) health() *wire.StoreHealth {
	usage := s.cfg.Disk.Usage()
	h := &wire.StoreHealth{DiskFree: usage.Free, DiskTotal: usage.Total, DiskRoom: usage.Room, StoredBytes: usage.Bundles, Low: usage.Low}
	h.CutOff = s.siblings.cutOff()
	for _, c := range s.cfg.Disk.TakeDamaged() {
		h.Damaged = append(h.Damaged, chapterName(c))
	}
	return h
}

func (v *voter) tick() {
	if v.silent++; v.silent > voterSilence {
		v.conn.Close()
	}
}

func (v *voter) receive(m *wire.ToStore, body []byte) (func(), error) {
	if m.Refusal != "" {
		return nil, transport.Refusal{Reason: m.Refusal}
	}
	orders, err := parseOrders(m.Orders, v.store.cfg.Trust.Cluster().Size())
	return func() {
		v.silent = 0
		for _, o := range orders {
			v.obey(o, body)
		}
		v.store.writer.start()
		switch {
		case m.Pull != nil:
			v.pull(m.Pull)
		case m.Located != 0:
			v.located(m, body)
		case m.State != nil:
			v.takeState(m.State)
		}
	}, err
}

// follow moves to the voter's configuration, unless that is empty or the store has a later one.
func follow(trust *identity.Trust, encoded []byte) error {
	config, own := &wire.Cluster{}, trust.Cluster()
	if err := wire.Decode(encoded, config); err != nil || !own.Precedes(config) {
		return err
	}
	if err := trust.NewestRules.Cover(identity.RulesOf(config)); err != nil {
		return err
	}
	next, err := own.Next(config)
	if err == nil {
		trust.Set(next)
	}
	return err
}

func (v *voter) takeState(state *wire.VoterState) {
	s := v.store
	// Dialling again would not help, and each loss of a store costs the voter a rejoin.
	if err := follow(s.cfg.Trust, state.Cluster); err != nil {
		s.cfg.Fatal(fmt.Errorf("following the voter's configuration: %w", err))
		return
	}
	if state.Listed {
		s.passer.Open(payloads.ID(state.Id))
	} else {
		s.passer.Shut()
	}
	v.state, s.floor = state, state.Floor
	s.delayed.Store(state.Delayed)
	s.siblings.follow(state.Siblings)
	s.peers.Follow(state.Listed)
	s.history.Follow(state.Listed)
	s.review()
	transport.Send(v.conn, &wire.ToVoter{Health: s.health()})
}

func (v *voter) obey(o order, body []byte) {
	s := v.store
	switch o.verb {
	case verbKeep:
		b, ahead := s.passer.Kept(o.member, o.ref)
		if pulled := s.pulled.get(o.ref); b == nil && pulled != nil {
			b = pulled[0]
		}
		if b == nil {
			v.keep(o, s.recent.get(o.ref), false) // a full disk turned it away before
		} else if v.keep(o, b.Bytes, ahead); !ahead {
			s.pusher.push(b)
		}
	case verbPut:
		v.keep(o, body, false)
	case verbSkip:
		s.passer.Skipped(o.member, o.ref)
	case verbDiscard:
		v.discards++
		s.cfg.Disk.Discard(o.ref)
	}
}

// writeAhead takes a bundle that the voter has admitted in advance. Should the voter then skip it,
// it stays loose until it is filed, or a checkpoint has passed it.
func (s *Store) writeAhead(member wire.MemberID, b *batch.Bundle) {
	if v := s.voter; v != nil && !v.state.GetLow() {
		s.writer.add(member, write{bundle: b, done: func(err error) {
			if err == nil {
				v.ahead = append(v.ahead, b.Ref)
				v.gatherer.soon()
			}
		}})
		s.writer.start()
	}
	s.recent.add(b.Ref, b.Bytes, len(b.Bytes))
	s.pusher.push(b)
}

func (v *voter) keep(o order, bundle []byte, again bool) {
	number := v.kept
	v.kept++
	note := func(outcomes *[]uint64) {
		*outcomes = append(*outcomes, number)
		v.gatherer.soon()
	}
	if len(bundle) == 0 {
		note(&v.outcomes.Gone)
		return
	}
	// Homes read it from memory even if the disk has no room.
	v.store.recent.add(o.ref, bundle, len(bundle))
	if v.state.GetLow() {
		note(&v.outcomes.Full)
		return
	}
	v.store.writer.add(o.member, write{&batch.Bundle{Ref: o.ref, Bytes: bundle}, again, func(err error) {
		if err != nil {
			note(&v.outcomes.Full)
		} else {
			note(&v.outcomes.Synced)
		}
	}})
}
