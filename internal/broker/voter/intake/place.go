package intake

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/protocol/credit"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	// moveEvery spaces the moves that only even out bytes, and bounds how long one takes.
	moveEvery = time.Second
	// A new connection is slow for several round trips. So across sites, loads must be uneven for tripsPerMove before a move.
	tripsPerMove = 50
	// strayAfter leaves a relay time to try a move twice.
	strayAfter = 5 * moveEvery / 2
	// A stream whose relay did not go is passed over for balkedFor, or it would be the best move again and again.
	balkedFor = 10 * time.Second
	// A stream counts for idleLoad bytes a second beyond what it sends, so that relays are spread
	// before their traffic starts. One inside a voter is the last that producers choose.
	idleLoad, idleEmbeddedLoad = 1 << 20, 1 << 15
	// loadTicks is the number of ticks that a stream's rate is averaged over.
	loadTicks = 20
	// A stream is moved off a link that has been lateBy behind other members' at lateTicks more ticks than it was not.
	// That outlasts the pauses of a fifth of a second that many networks have, which pulls cover.
	lateBy, lateTicks = 20 * time.Millisecond, 5
	// evenEnough is the part of a store's load by which it may exceed the least.
	evenEnough = 1.0 / 4
	// A member is taken to have one store to spare, and another for each storesPerSpare.
	storesPerSpare = 8
)

const unfit = "its store is slow, full or gone"

// placement is the store that a stream should use.
type placement struct {
	at     payloads.ID              // Own until it has one
	rate   measure.Average[float64] // bytes a second
	away   time.Duration            // for which its relay has been connected elsewhere
	useful time.Time                // since when moving it would have evened out the stores
	balked time.Time                // when its relay last failed to go
	stray  bool                     // it has stayed elsewhere, and gets only the least grant
	late   int                      // ticks
	fled   rest                     // since it was last moved for that
}

func (s *stream) load() float64 {
	if s.Embedded {
		return s.placed.rate.Mean + idleEmbeddedLoad
	}
	return s.placed.rate.Mean + idleLoad
}

// passed calls f for each open stream that a store passes, with its latest connection.
func (rs *relays) passed(f func(*relayConn, *stream)) {
	for _, r := range rs.conns {
		if s := rs.stream(r); s != nil && r.store.id != payloads.Own && !r.leaving() {
			f(r, s)
		}
	}
}

// weigh sets each store's load, leaving out one stream.
func (rs *relays) weigh(but *stream) {
	for _, st := range rs.stores.connected {
		st.load = 0
	}
	rs.passed(func(r *relayConn, s *stream) {
		at := rs.stores.get(s.placed.at)
		if s.placed.stray {
			at = r.store
		}
		if s != but && at != nil {
			at.load += s.load()
		}
	})
}

// lightest returns the store that would be least full with a stream.
func lightest(stores []*store, s *stream) *store {
	return slices.MinFunc(stores, func(a, b *store) int { return cmp.Compare(a.level(s.load()), b.level(s.load())) })
}

// overloaded reports whether a store has more than its part of the weighed load, if the member's spare stores took none.
func (rs *relays) overloaded(st *store) bool {
	var total float64
	for _, other := range rs.stores.connected {
		total += other.load
	}
	listed := len(rs.cfg.Trust.Cluster().Stores(rs.cfg.Self))
	return st.load*float64(listed-1-listed/storesPerSpare) > total+idleLoad
}

// taker returns the one of some stores that should get a stream. One that is resting does only if the others have enough.
func (rs *relays) taker(some []*store, s *stream) *store {
	if to := lightest(rs.stores.rested(some), s); !rs.overloaded(to) {
		return to
	}
	return lightest(some, s)
}

// place gives a stream a new store if its own is unfit, or if its relay does not go there. That may be
// for want of a link, so it is offered another. It stays where it is unless another has clearly less load.
func (rs *relays) place(r *relayConn, s *stream) {
	p, fit := &s.placed, rs.stores.fit()
	if r.store.id == p.at {
		p.away, p.stray = 0, false
	}
	i := slices.IndexFunc(fit, func(st *store) bool { return st.id == p.at })
	if len(fit) == 0 || i >= 0 && p.away < strayAfter {
		return
	}
	// A slow store that still answers may only have too much to do, and keeps its share.
	if r.store.id == p.at && rs.stores.shuns(r.store) && !r.store.silent {
		return
	}
	rs.weigh(s)
	if p.stray = p.stray || i >= 0; i >= 0 && len(fit) > 1 {
		fit = slices.Delete(fit, i, i+1)
	}
	to := rs.taker(fit, s)
	if slices.Contains(rs.stores.rested(fit), r.store) && r.store.level(s.load()/2) < to.level(s.load()) {
		to = r.store
	}
	switch {
	case p.at == payloads.Own:
		rs.send(r, s, to, "it is new")
	case i >= 0:
		p.balked = rs.cfg.Loop.Now()
		rs.send(r, s, to, "its relay did not go to the last one")
	default:
		rs.send(r, s, to, unfit)
	}
}

// send places a stream on a store, and counts a move if it is at another.
func (rs *relays) send(r *relayConn, s *stream, to *store, why string) {
	s.placed.at, s.placed.away = to.id, 0
	if to != r.store {
		rs.cfg.Loop.Measures().Changed(rs.cfg.Loop.Now(), measure.MovedStream, why)
		rs.cfg.Log.Info(string(measure.MovedStream), "because", why, "stream", s.ID, "from", r.store.address, "to", to.address)
	}
}

// tendPlaces follows the streams' rates and the stores' states.
func (rs *relays) tendPlaces() {
	rs.passed(func(r *relayConn, s *stream) {
		s.placed.rate.Add(rs.window.Rate(s.ID), loadTicks)
		s.placed.away += tickEvery
		rs.place(r, s)
		rs.fleeSlowLink(r, s)
	})
	rs.evenOut(rs.cfg.Loop.Now())
}

// fleeSlowLink moves a stream that keeps coming late, while most come in time. Its member can execute no block without it, and the
// fault is mostly in one store or one link. Where it is the relay's, a move changes nothing, so each is followed by a longer rest.
// What a crowded store should have is for its share to say.
func (rs *relays) fleeSlowLink(r *relayConn, s *stream) {
	p, now := &s.placed, rs.cfg.Loop.Now()
	behind := r.trail.behind(now)
	if behind < max(lateBy, rs.cfg.LeastDelay()) || now.Sub(r.heard) >= credit.Silence || r.held() || r.store.crowded {
		p.late = max(p.late-1, 0)
		return
	}
	if p.late = min(p.late+1, lateTicks); p.late < lateTicks || r.store.id != p.at || now.Before(p.fled.until) || 2*rs.lag() >= behind {
		return
	}
	others := slices.DeleteFunc(rs.stores.in(wire.StoreCondition_SERVING), func(st *store) bool { return st == r.store || st.crowded || st.cut > r.store.cut })
	if len(others) == 0 {
		return
	}
	if now.Sub(r.heard) >= (lateTicks-1)*tickEvery { // it has brought nothing in those ticks, so its store may have stopped
		return
	}
	if now.Sub(p.fled.until) > maxRest {
		p.fled.span = 0
	}
	span := loop.Backoff(p.fled.span, moveEvery, maxRest)
	p.late, p.fled, p.balked = 0, rest{now.Add(span), span}, now
	rs.weigh(s)
	rs.send(r, s, rs.taker(others, s), "its bundles come late")
}

// evenOut makes the one move that most lowers the greater level of two stores, if it has been worthwhile for long enough.
// One from a slow store does not wait.
func (rs *relays) evenOut(now time.Time) {
	fit := rs.stores.in(wire.StoreCondition_SERVING)
	if len(fit) == 0 {
		return
	}
	rs.weigh(nil)
	var best *relayConn
	var bestTo *store
	most := float64(idleLoad / 2)
	rs.passed(func(r *relayConn, s *stream) {
		from, to := r.store, rs.taker(fit, s)
		excess, added := from.level(0)-to.level(0), s.load()/to.share()
		// A move that nearly swaps the two levels would be undone by noise.
		worthwhile := from.id == s.placed.at && excess > evenEnough*from.level(0) && added < excess*3/4 &&
			(!rs.stores.resting(to) || rs.overloaded(from)) && (from.cutAndSlow() || now.Sub(s.placed.balked) >= balkedFor)
		if gain := min(s.load()/from.share(), excess-added); !worthwhile || s.placed.useful.IsZero() {
			s.placed.useful = now
		} else if gain > most && (from.cutAndSlow() || now.Sub(s.placed.useful) >= max(moveEvery, tripsPerMove*rs.cfg.LeastDelay())) {
			best, bestTo, most = r, to, gain
		}
	})
	switch {
	case best == nil:
	case best.store.cutAndSlow():
		rs.send(best, rs.stream(best), bestTo, unfit)
	// After an outage, the first store to come back has nearly all streams.
	case now.Sub(rs.evened) >= moveEvery || best.store.level(0) > 2*bestTo.level(0):
		rs.evened = now
		rs.send(best, rs.stream(best), bestTo, "that evens out the stores")
	}
}

func (s *store) cutAndSlow() bool { return s.cut > 0 && s.state == wire.StoreCondition_SLOW }

// destination returns the address of the store that a relay should move to, if any.
func (rs *relays) destination(r *relayConn) string {
	if s := rs.stream(r); s != nil && s.placed.at != r.store.id {
		if to := rs.stores.get(s.placed.at); to != nil {
			return to.address
		}
	}
	return ""
}

// move is a stream on its way from one store to another. Both connections are read until the
// old one has brought all that was sent on it, so nothing pauses and nothing is sent twice.
type move struct {
	from, to *relayConn
	first    uint64 // the least number that the new connection has brought
	since    time.Time
}

// leaving reports whether the relay has a later connection, which gets its statuses and results.
func (r *relayConn) leaving() bool { return r.move != nil && r.move.from == r }

// takeOver makes r the connection of a stream. The one before is read on if its store is well.
func (rs *relays) takeOver(r *relayConn, id wire.StreamID) {
	rs.endMove(r)
	for _, old := range rs.conns {
		switch {
		case old == r || old.member != r.member || old.stream != id || old.store.id == payloads.Own:
		case old.started && old.move == nil && old.store.state == wire.StoreCondition_SERVING:
			r.move = &move{from: old, to: r, first: math.MaxUint64, since: rs.cfg.Loop.Now()}
			old.move = r.move
		default:
			old.retire()
		}
	}
}

func (r *relayConn) retire() {
	r.stream, r.started = 0, false
	r.Close()
}

// note follows a bundle that either connection has brought. The move may be nil.
func (m *move) note(r *relayConn, number uint64) {
	if m == nil {
		return
	}
	if r == m.to {
		m.first = min(m.first, number)
	}
	if max(m.from.next, m.from.skipBelow, m.to.skipBelow) >= m.first {
		m.end()
	}
}

func (m *move) end() {
	m.from.move, m.to.move = nil, nil
	m.from.retire()
}

func (rs *relays) tendMove(m *move) {
	if rs.cfg.Loop.Now().Sub(m.since) >= moveEvery || m.from.store.state != wire.StoreCondition_SERVING {
		rs.endMove(m.from)
	}
}

// endMove gives up any move that r is part of, and has the relay told what is missing.
func (rs *relays) endMove(r *relayConn) {
	if m := r.move; m != nil {
		m.end()
		m.to.started = false
	}
}
