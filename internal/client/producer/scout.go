package producer

import (
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/stall"
	"github.com/tallyway/tallylog/internal/protocol/credit"
)

// This file moves a producer from a relay that works to one that is better. It asks that one how it is first.

const (
	reviewEvery, askEvery = time.Second, 5 * time.Second
	// A producer whose results take over slowAfter asks whether the brokers explain that. If not, it leaves at one of
	// its next shedOneIn chances, by lot, so that a relay sheds some producers and not all. It never does at the first,
	// since slow brokers too answer at once when they happen to hold none of the relay's bundles.
	slowAfter = credit.MaxQueueing
	shedOneIn = 3
	restless  = 2 * minBlame
)

// scout is a connection to a relay that the producer would rather use.
type scout struct {
	line     *line // nil if there is none
	why      reason
	since    time.Time
	greeting *wire.ToProducer   // nil until the relay has said that it is well
	next     []*wire.StreamInfo // to try if this one has no room
}

// moving reports whether new batches must wait for a move to a better relay.
func (r *route) moving() bool { return r.scout.greeting != nil }

// look sends a scout to the best relay, if that is better than this one.
func (r *route) look(why reason) {
	best := r.relays.choose()
	if r.scout.line != nil || r.conn == nil || best == nil || r.relays.rank(best) >= r.relays.rank(r.current) {
		return
	}
	// A relay that is kept for emergencies looks well only because it is idle, and spends a voter's link.
	if !r.guest() && r.relays.rank(best) >= spareEmbedded {
		return
	}
	r.scout = scout{line: r.connect(best), why: why, since: r.p.loop.Now()}
}

func (r *route) recall() {
	r.scout.line.close()
	r.scout = scout{}
}

// reject avoids the scout's relay for a time.
func (r *route) reject() {
	r.relays.blameSlow(r.scout.line.to)
	r.recall()
}

func (r *route) greeted(m *wire.ToProducer) {
	if r.lacksRoom(m) {
		r.tryNext()
		return
	}
	if !r.worthMoving(stall.Slowness(m.Slowness)) {
		r.reject()
		r.p.flow()
		return
	}
	r.scout.greeting = m
	r.moveIfReady()
}

// worthMoving takes what the scout's relay says of itself.
func (r *route) worthMoving(slowness stall.Slowness) bool {
	if r.scout.why == betterRelay {
		// A member's backlog belongs at its own relays.
		own := r.relays.rank(r.scout.line.to) <= ownEmbedded
		return slowness <= max(stall.Well, r.slowness) || own && slowness < stall.Slow
	}
	if r.scout.why == sentOn || r.scout.why == fullRelay { // its own relay has compared the two, and one that stalls is better than a backlog
		return true
	}
	if r.scout.why == onlyOneSilent && r.watch.heard.After(r.scout.since) {
		return false
	}
	// Any relay is better than another member's that is far slower than the brokers explain, which may be on purpose.
	return slowness <= stall.Well || r.guest() && r.watch.slow()
}

// moveIfReady waits until little is in flight, since that is sent twice. A silent relay, or another member's slow one, might never get there.
func (r *route) moveIfReady() {
	s := r.scout
	if !r.moving() || r.bytes > fullBytes && s.why != onlyOneSilent && (s.why != slowRelay || !r.guest()) {
		return
	}
	r.noteLeaving(s.why, "next", s.line.to.Address)
	// One move may be undone at once. After more, a producer that would strain any relay would go to and fro.
	if s.why == sentOn && r.p.loop.Now().Sub(r.moved) < restless || s.why == onlyOneSilent {
		r.relays.blameSlow(r.current)
	}
	if r.moved = r.p.loop.Now(); s.why == fullRelay && r.home() {
		r.overflow.atHome = r.overflow.rate(r.moved)
	}
	r.scout = scout{}
	r.use(s.line)
	r.obey(s.greeting, r.p.loop.Now())
	r.opened()
}

// goOn sends a scout from one standalone relay of the producer's own member to another, and does nothing for any other pair.
func (r *route) goOn(to *wire.StreamInfo, why reason) {
	if to != nil && r.conn != nil && r.home() && to.Id != r.current.Id && r.scout.line == nil && r.relays.rank(to) == ownStandalone {
		r.scout = scout{line: r.connect(to), why: why, since: r.p.loop.Now()}
	}
}

// home reports whether the relay is a standalone one of the producer's own member.
func (r *route) home() bool { return !r.guest() && !r.current.Embedded }

// flee looks for a way off a slow relay.
func (r *route) flee() {
	if r.relays.rank(r.current) != blamed {
		r.relays.blameSlow(r.current)
	}
	r.look(slowRelay)
}

// noteSlowness takes the relay's word on itself, which can only cost it producers. They go at different times, in case a few are enough.
func (r *route) noteSlowness(said stall.Slowness) {
	r.slowness = said
	switch now := r.p.loop.Now(); {
	case said < stall.Slow:
		r.slowUntil = time.Time{}
	case r.slowUntil.IsZero():
		r.slowUntil = now.Add(time.Duration(r.p.loop.Rand().Int64N(int64(reviewEvery / 4))))
	case now.After(r.slowUntil):
		r.slowUntil = now.Add(reviewEvery)
		r.flee()
	}
}

// review asks for news of relays now and then, unless this is the best that there can be.
func (r *route) review() {
	if r.scout.line != nil && !r.moving() && r.p.loop.Now().Sub(r.scout.since) > max(reviewEvery, 2*r.watch.patience()) {
		r.reject()
	}
	if r.current == nil || r.watch.judging() {
		return
	}
	if r.home() && r.watch.lag.Mean < slowAfter+r.turn {
		r.stayed = 0
		r.reviewed = time.Time{} // what the brokers last said will not explain the next slow spell
		return
	}
	if r.overflow.atHome > 0 {
		r.seekRoom()
	}
	if r.p.loop.Now().Sub(r.reviewed) >= askEvery || r.slowAtHome() || r.overflow.atHome > 0 && r.watch.slow() {
		r.reviewed = r.p.loop.Now()
		r.watch.ask()
	}
}

// reconsider takes the brokers' news.
func (r *route) reconsider(news client.RelayNews) {
	switch r.relays.learn(news); {
	case r.conn == nil:
	case r.guest() && r.watch.slow(): // it may be answering just often enough to keep its guests
		r.flee()
	case r.guest() || r.current.Embedded:
		r.look(betterRelay)
	case r.slowAtHome():
		r.shed()
	default:
		r.stayed = 0
	}
}

func (r *route) slowAtHome() bool { return r.home() && len(r.p.inFlight) > 0 && r.watch.slow() }

// shed leaves a relay of the producer's own member that is slow only from here, as over a bad link.
// The producer's own load, link or machine may be the cause, so it tries only its member's next.
func (r *route) shed() {
	if r.stayed == 0 || r.p.loop.Rand().IntN(shedOneIn-r.stayed) > 0 {
		r.stayed++
		return
	}
	r.stayed = 0
	r.trySibling(slowRelay)
}

// trySibling sends a scout to the next of the member's standalone relays, if there is another.
func (r *route) trySibling(why reason) {
	if r.scout.line != nil {
		return
	}
	if r.relays.turn++; r.relays.choose().GetId() == r.current.Id {
		r.relays.turn++
	}
	r.goOn(r.relays.choose(), why)
}
