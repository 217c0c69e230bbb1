package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/pass"
	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	// probeAfter is the ticks after which an idle sibling is called, to see that it answers.
	probeAfter = 3
	// cutOffAfter is longer than the voter takes to drop a silent store. So a sibling that has not
	// answered for so many ticks, and is still connected to the voter, is cut off from this store.
	cutOffAfter = storelink.StoreSilence + probeAfter + 3
	// The voter is told of a silent sibling much sooner, since it can tell whether that one still runs.
	suspectAfter = 5
	// leaveAfter gives idle stores time to suspect it too, and the voter to set it aside. If it is still
	// listed then, some other home reaches all the stores.
	leaveAfter = suspectAfter + probeAfter + 2
	// closeAfter is the ticks of silence that end a connection.
	closeAfter = 25
)

// siblings is a store's connections to the other stores that its voter has.
type siblings struct {
	cfg        *Config
	changed    func()
	pushed     func(*wire.PartList, []byte) error
	expected   *wire.LaneList
	all        []*sibling
	live, bulk []*storelink.Caller // of all
}

type sibling struct {
	*wire.SiblingStore
	live, bulk storelink.Caller
	links      []*transport.Link
	heardAt    atomic.Pointer[time.Time] // its last live frame, which is read off the loop
	timing     timing
}

func (ss *siblings) follow(connected []*wire.SiblingStore) {
	old := ss.all
	ss.all, ss.live, ss.bulk = nil, nil, nil
	for _, named := range connected {
		var s *sibling
		if i := slices.IndexFunc(old, func(s *sibling) bool { return s.Id == named.Id }); i >= 0 {
			s = old[i]
			s.SiblingStore, old = named, slices.Delete(old, i, i+1)
		} else {
			s = &sibling{SiblingStore: named, live: storelink.Caller{Pushed: ss.pushed}}
			s.links = []*transport.Link{ss.keep(storelink.LiveChannel, s, &s.live), ss.keep(storelink.BulkChannel, s, &s.bulk)}
		}
		ss.all, ss.live, ss.bulk = append(ss.all, s), append(ss.live, &s.live), append(ss.bulk, &s.bulk)
	}
	for _, s := range old {
		for _, link := range s.links {
			link.Close()
		}
		s.live.Close()
		s.bulk.Close()
	}
}

func (ss *siblings) keep(ch transport.Channel, s *sibling, c *storelink.Caller) *transport.Link {
	cfg, address := ss.cfg, s.Address
	target := func() transport.Target { return transport.Target{Member: cfg.Self, Address: address} }
	return transport.Keep(cfg.Loop, cfg.Network, ch, target, pass.Siblings(cfg.Trust, cfg.Self, func(conn transport.Conn) transport.Handler {
		cfg.Loop.Post(ss.changed)
		h := c.Open(conn)
		if c.Pushed == nil {
			return h
		}
		ss.tellExpected(c)
		receive := h.Receive
		h.Receive = func(f transport.Frame) (func(), error) {
			s.heardAt.Store(new(cfg.Loop.Now()))
			return receive(f)
		}
		return h
	}))
}

// silentFor reports whether a sibling that owes a live answer has sent nothing for so long.
func (ss *siblings) silentFor(d time.Duration) bool {
	return slices.ContainsFunc(ss.all, func(s *sibling) bool {
		heardAt, now := s.heardAt.Load(), ss.cfg.Loop.Now()
		return !s.live.Idle() && (heardAt == nil || now.Sub(*heardAt) >= d) && !s.live.Strained(now)
	})
}

// expect has all siblings push the new events of some lanes.
func (ss *siblings) expect(lanes []lane.ID) {
	ss.expected = lane.List(lanes)
	for _, c := range ss.live {
		ss.tellExpected(c)
	}
}

func (ss *siblings) tellExpected(c *storelink.Caller) {
	if lanes := ss.expected; lanes != nil {
		c.Call(storelink.Call{
			Message: &wire.StoreCall{Kind: &wire.StoreCall_Expect{Expect: lanes}}, Cost: storelink.PartCost * len(lanes.Lanes),
			Moot: func() bool { return ss.expected != lanes }, Done: func(*wire.StoreAnswer, []byte) {},
		})
	}
}

// tick is told whether this store itself is unlisted or set aside.
func (ss *siblings) tick(unlisted bool) {
	for _, s := range ss.all {
		s.live.Tick(ss.cfg.Loop.Now())
		if s.bulk.Tick(ss.cfg.Loop.Now()); s.bulk.Quiet() >= probeAfter {
			s.bulk.Probe()
		}
		patience := closeAfter
		// The voter has set one of the two aside. Homes go on without it, and peers must not wait behind its reads.
		if (unlisted || !s.Listed) && s.live.SilentFor(suspectAfter) {
			patience = suspectAfter
			s.bulk.CloseIfDeaf(patience)
		}
		// A busy disk may be all that keeps a crowded bulk link quiet.
		if !s.bulk.Crowded() || s.live.SilentFor(patience) {
			s.bulk.CloseIfSilent(patience)
		}
		s.live.CloseIfDeaf(patience)
		s.timing.tick(ss.cfg.Loop, &s.live)
	}
}

func (s *sibling) cutOff() bool {
	return s.live.Quiet() >= cutOffAfter || s.bulk.Conn == nil && s.bulk.Quiet() >= cutOffAfter
}

// unheard returns the siblings that are cut off from this store, or have stopped.
func (ss *siblings) unheard() (ids []uint32) {
	for _, s := range ss.all {
		if s.cutOff() || s.live.SilentFor(suspectAfter) {
			ids = append(ids, s.Id)
		}
	}
	return ids
}

// outOfReach returns the address of a listed sibling that this store cannot read from, if there
// is one. A store that is serving waits for its connections to come back, and any other does not.
func (ss *siblings) outOfReach(serving bool) string {
	for _, s := range ss.all {
		if s.Listed && (s.cutOff() || s.live.SilentFor(leaveAfter) || !serving && (s.live.Conn == nil || s.bulk.Conn == nil)) {
			return s.Address
		}
	}
	return ""
}

// This file has stores pull and supply bundles in their voter's place.

// pull leaves the bundle in memory, where an order to keep it finds it.
func (v *voter) pull(e *wire.Errand) {
	ask, answer := v.store.peers.Ask, &wire.ToVoter{Pulled: e.Number}
	if e.Wasted > 0 {
		v.store.peers.Waste(wire.Seat(e.Broker), int(e.Wasted))
		return
	} else if e.Pull.GetAhead() > 0 {
		ask, answer.Forwarder = v.store.peers.Order, &e.Broker
	}
	ask(wire.Seat(e.Broker), e.Pull, func(b *batch.Bundle) {
		var manifest []byte
		if b != nil {
			v.store.pulled.add(b.Ref, b, b.Size())
			manifest = b.Manifest()
		}
		transport.Send(v.conn, answer, manifest)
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
