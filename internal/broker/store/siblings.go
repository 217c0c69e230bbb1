package store

import (
	"slices"

	"github.com/tallyway/tallylog/internal/broker/pass"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

const (
	// probeAfter is the ticks after which an idle sibling is called, to see that it answers.
	probeAfter = 3
	// cutOffAfter is longer than the voter takes to drop a silent store. So a sibling that has not
	// answered for so many ticks, and is still connected to the voter, is cut off from this store.
	cutOffAfter = storeSilence + probeAfter + 3
)

// siblings is a store's connections to the other stores that its voter has.
type siblings struct {
	cfg        *Config
	changed    func()
	pushed     func(*wire.PartList, []byte) error
	expected   *wire.LaneList
	all        []*sibling
	live, bulk []*caller // of all
}

type sibling struct {
	*wire.SiblingStore
	live, bulk caller
	links      []*transport.Link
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
			s = &sibling{SiblingStore: named, live: caller{pushed: ss.pushed}}
			s.links = []*transport.Link{ss.keep(liveChannel, named.Address, &s.live), ss.keep(bulkChannel, named.Address, &s.bulk)}
		}
		ss.all, ss.live, ss.bulk = append(ss.all, s), append(ss.live, &s.live), append(ss.bulk, &s.bulk)
	}
	for _, s := range old {
		for _, link := range s.links {
			link.Close()
		}
		s.live.close()
		s.bulk.close()
	}
}

func (ss *siblings) keep(ch transport.Channel, address string, c *caller) *transport.Link {
	cfg := ss.cfg
	target := func() transport.Target { return transport.Target{Member: cfg.Self, Address: address} }
	return transport.Keep(cfg.Loop, cfg.Network, ch, target, pass.Siblings(cfg.Trust, cfg.Self, func(conn transport.Conn) transport.Handler {
		cfg.Loop.Post(ss.changed)
		h := c.open(conn)
		if c.pushed != nil {
			ss.tellExpected(c)
		}
		return h
	}))
}

// expect has all siblings push the new events of some lanes.
func (ss *siblings) expect(lanes []lane.ID) {
	ss.expected = lane.List(lanes)
	for _, c := range ss.live {
		ss.tellExpected(c)
	}
}

func (ss *siblings) tellExpected(c *caller) {
	if lanes := ss.expected; lanes != nil {
		c.call(call{
			message: &wire.StoreCall{Kind: &wire.StoreCall_Expect{Expect: lanes}}, cost: partCost * len(lanes.Lanes),
			moot: func() bool { return ss.expected != lanes }, done: func(*wire.StoreAnswer, []byte) {},
		})
	}
}

func (ss *siblings) tick() {
	for _, s := range ss.all {
		for _, c := range []*caller{&s.live, &s.bulk} {
			if c.tick(); c.quiet() >= probeAfter && len(c.sent) == 0 {
				c.call(call{done: func(*wire.StoreAnswer, []byte) {}})
			}
		}
	}
}

func (s *sibling) cutOff() bool {
	return s.live.quiet() >= cutOffAfter || s.bulk.conn == nil && s.bulk.quiet() >= cutOffAfter
}

func (ss *siblings) cutOff() (ids []uint32) {
	for _, s := range ss.all {
		if s.cutOff() {
			ids = append(ids, s.Id)
		}
	}
	return ids
}

// outOfReach returns the address of a listed sibling that this store cannot read from, if there
// is one. A store that is serving waits for its connections to come back, and any other does not.
func (ss *siblings) outOfReach(serving bool) string {
	for _, s := range ss.all {
		if s.Listed && (s.cutOff() || !serving && (s.live.conn == nil || s.bulk.conn == nil)) {
			return s.Address
		}
	}
	return ""
}
