package intake

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/credit"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	maxPulls = pull.MaxAsked / 2
	// maxGapPulls bounds the pulls of one member's unordered bundles.
	maxGapPulls = maxPulls / 4
	// A peer that takes three times its usual delay, and at least twice a relay's grace, is passed over for the next.
	firstDelay, maxHedge = 2 * time.Millisecond, 2 * time.Second
	// While all are slow, one whose bytes are arriving has arrivingFor times as long as the quickest takes.
	arrivingFor = 8
	// seenAfter is how long it can take to see that they are, and for a store to say so.
	seenAfter = credit.Silence + storelink.TickEvery
	// failureDelay is added to the time of an answer that has no bundle.
	failureDelay = 20 * time.Millisecond
	// retryRound is the pause after every peer has been tried.
	retryRound = 50 * time.Millisecond
	// A pull has met a queue if it takes queuedPull longer than distance explains.
	queuedPull = 30 * time.Millisecond
	// While even the quickest peer takes longer than slowPull, more pulls at once would only lengthen the queue.
	slowPull, minPulls = 2 * credit.Silence, 2
)

// holder is a peer that bundles can be pulled from.
type holder struct {
	id       wire.Seat
	delay    measure.Average[time.Duration] // raised by each failure
	observed time.Time
	owed     int               // answers to come
	owes     map[batch.Ref]int // the same, by bundle
}

func (h *holder) cost() time.Duration { return h.delay.Mean * time.Duration(1+h.owed) }

// observe forgets a queue that has gone since the peer was last asked.
func (h *holder) observe(delay time.Duration, now time.Time) {
	if h.delay.Add(delay, 4); now.Sub(h.observed) > maxGrace {
		h.delay.Mean = min(h.delay.Mean, delay)
	}
	h.observed = now
}

// search is the pulling of one bundle.
type search struct {
	ref     batch.Ref
	needed  bool          // ordered, so the search never ends
	member  wire.MemberID // of its stream, if it is not
	untried []*holder
	asked   []*holder // and not yet passed over
	timer   loop.Timer
}

// puller has stores fetch bundles by hash, from one peer after another.
type puller struct {
	cfg      *Config
	holders  []*holder
	pulls    map[batch.Ref]*search
	room     int                 // for pulls of ordered bundles at once
	queueing time.Duration       // on this member's own links, which any answer must wait for
	narrow   trail               // how long f+1 peers have lately been bringing one bundle
	answered time.Time           // when a pull last brought a bundle
	probed   time.Time           // see firstAsked
	gaps     wire.PerMember[int] // pulls of unordered bundles, by member
	store    func() *store       // for the next pull, or nil if there is none to keep what it would bring
	arrived  func(payloads.ID, *batch.Bundle)
	promised func(batch.Ref) *promise
}

func newPuller(cfg *Config, store func() *store, arrived func(payloads.ID, *batch.Bundle)) *puller {
	p := &puller{cfg: cfg, room: maxPulls, pulls: map[batch.Ref]*search{}, store: store, arrived: arrived}
	p.promised = func(batch.Ref) *promise { return nil }
	transport.FollowSeats(cfg.Loop, cfg.Trust, func(id wire.Seat, changed bool) {
		if !changed {
			return
		}
		p.holders = slices.DeleteFunc(p.holders, func(h *holder) bool { return h.id == id })
		if roster := cfg.Trust.Cluster().Roster(); roster.RunnerAt(id) != cfg.Self && (roster.MemberAt(id) != wire.NoMember || roster.Leaving(id)) {
			p.holders = append(p.holders, &holder{id: id, owes: map[batch.Ref]int{}, delay: measure.Average[time.Duration]{Mean: firstDelay}})
		}
	})
	return p
}

// quickest returns the least time that any peer takes to answer, which no f of them can raise.
func (p *puller) quickest() time.Duration {
	least := maxPatience
	for _, h := range p.holders {
		least = min(least, h.delay.Mean)
	}
	return least
}

// lag returns the time that pulls take, if that shows a queue on this member's links, or else zero.
func (p *puller) lag() time.Duration {
	if least := p.quickest(); least > credit.Silence && p.cfg.Loop.Now().Sub(p.answered) < maxPatience {
		return least
	}
	return 0
}

// reluctance returns how long to wait for a relay while pulls meet even a short queue. The backlog of
// only f members can fill the links, and pulling its bundles too would take all the room that is spare.
func (p *puller) reluctance() time.Duration {
	if now := p.cfg.Loop.Now(); min(now.Sub(p.answered), now.Sub(p.probed)) < maxGrace && p.queued() {
		return min(4*p.quickest(), slowPull)
	}
	return 0
}

func (p *puller) queued() bool {
	return !p.answered.IsZero() && p.quickest() > p.cfg.LeastDelay()/4+queuedPull
}

// patience is how long any relay is waited for. The time of a pull is a sign too, which serves while few members send.
func (p *puller) patience() time.Duration {
	return min(max(2*p.queueing, 2*p.lag(), p.reluctance()), maxPatience)
}

// firstAsked returns how many peers a new pull goes to. Once the news of a queue is old, one pull finds out whether it is still there,
// from enough peers to have an honest one. To pull all the late bundles at once would add to it.
func (p *puller) firstAsked() int {
	if p.reluctance() > 0 || p.lag() > 0 || !p.queued() {
		return 1
	}
	p.probed = p.cfg.Loop.Now()
	return p.cfg.Trust.Cluster().Witnesses()
}

// fitRoom takes the time of a pull that brought its bundle.
func (p *puller) fitRoom(took time.Duration) {
	// The link is narrow still. A liar that feigns this is asked last, once others are quick.
	if now := p.cfg.Loop.Now(); took > slowPull && p.narrow.lagAt(now) > 0 {
		p.narrow.until = now.Add(maxPatience)
	}
	if p.answered = p.cfg.Loop.Now(); took <= slowPull {
		p.room = min(p.room+1, maxPulls)
	} else if p.quickest() > slowPull/2 {
		p.room = max(p.room*3/4, minPulls)
	}
}

// need pulls an ordered bundle until it comes.
func (p *puller) need(ref batch.Ref) {
	if s := p.pulls[ref]; s != nil && !s.needed && len(s.asked) > 0 {
		*p.gaps.Of(s.member)--
		s.needed, s.untried = true, slices.DeleteFunc(slices.Clone(p.holders), func(h *holder) bool { return slices.Contains(s.asked, h) })
		return
	}
	p.cancel(ref)
	p.start(&search{ref: ref, needed: true, untried: slices.Clone(p.holders)})
}

// offer asks each of the peers that report an unordered bundle once.
func (p *puller) offer(member wire.MemberID, ref batch.Ref, from []wire.Seat) {
	if p.mayOffer(member, ref) {
		untried := slices.DeleteFunc(slices.Clone(p.holders), func(h *holder) bool { return !slices.Contains(from, h.id) })
		*p.gaps.Of(member)++
		p.start(&search{ref: ref, member: member, untried: untried})
	}
}

func (p *puller) mayOffer(member wire.MemberID, ref batch.Ref) bool {
	return p.pulls[ref] == nil && *p.gaps.Of(member) < maxGapPulls
}

// start first gives a standing order as long as a pull would take.
func (p *puller) start(s *search) {
	p.pulls[s.ref] = s
	if p.promised(s.ref) != nil {
		s.timer = p.cfg.Loop.After(max(p.cfg.graces().ordered, p.quickest(), p.queueing), func() {
			if promise := p.promised(s.ref); promise != nil {
				promise.broken(p.cfg.Loop.Now())
			}
			p.start(s)
		})
		return
	}
	p.outwait(s, time.Time{}, func() { p.ask(s, p.firstAsked()) })
}

func (p *puller) cancel(ref batch.Ref) {
	if s := p.pulls[ref]; s != nil {
		s.timer.Stop()
		delete(p.pulls, ref)
		if !s.needed {
			*p.gaps.Of(s.member)--
		}
	}
}

// ask turns to the next few peers at once.
func (p *puller) ask(s *search, peers int) {
	s.asked = nil
	s.untried = slices.DeleteFunc(s.untried, func(h *holder) bool { return h.owed >= pull.MaxAsked || p.bringing(h, s.ref) })
	slices.SortStableFunc(s.untried, func(a, b *holder) int { return int(a.cost() - b.cost()) })
	for len(s.asked) < peers && len(s.untried) > 0 && p.askOf(s.untried[0], s) {
		s.asked, s.untried = append(s.asked, s.untried[0]), s.untried[1:]
	}
	if len(s.asked) == 0 {
		s.timer = p.cfg.Loop.After(retryRound, func() {
			p.cancel(s.ref)
			if s.needed {
				p.need(s.ref)
			}
		})
		return
	}
	least := 2 * p.cfg.graces().ordered
	hedge := min(max(3*s.asked[0].delay.Mean, least, p.queueing), maxHedge)
	since := p.cfg.Loop.Now()
	passOver := func() {
		for _, h := range s.asked {
			h.observe(p.cfg.Loop.Now().Sub(since), p.cfg.Loop.Now())
		}
		// Where pulls are quick there is room for more, so f silent peers cost one wait between them.
		if p.cfg.split() && hedge <= 2*least && peers == 1 && p.owing(s.ref) <= 1 {
			p.ask(s, max(p.cfg.Trust.Cluster().Faulty(), 1))
		} else {
			p.ask(s, 1)
		}
	}
	s.timer = p.cfg.Loop.After(hedge, func() { p.outwait(s, since, passOver) })
}

func (p *puller) owing(ref batch.Ref) int {
	return quorum.Count(p.holders, func(h *holder) bool { return h.owes[ref] > 0 })
}

// bringing reports whether a peer owes a bundle, and its bytes are arriving.
func (p *puller) bringing(h *holder, ref batch.Ref) bool {
	return h.owes[ref] > 0 && p.cfg.Arriving(h.id)
}

// outwait calls next once it is worth asking another peer, given when the last was asked. One of any f+1
// that are bringing the bundle is honest. Fewer may be dragging it out, and get only what others' times explain.
func (p *puller) outwait(s *search, asked time.Time, next func()) {
	waited, faulty := p.cfg.Loop.Now().Sub(asked), p.cfg.Trust.Cluster().Faulty()
	bringing := quorum.Count(p.holders, func(h *holder) bool { return p.bringing(h, s.ref) })
	if bringing > faulty && waited > slowPull && !asked.IsZero() {
		p.narrow = trail{lag: min(waited, maxPatience), until: p.cfg.Loop.Now().Add(maxPatience)}
	}
	patience, owing := max(arrivingFor*p.lag(), p.narrow.lagAt(p.cfg.Loop.Now())), p.owing(s.ref)
	if bringing > faulty || bringing > 0 && waited < patience || waited < seenAfter && (owing > faulty || owing > 0 && patience > 0) {
		s.timer = p.cfg.Loop.After(retryRound, func() { p.outwait(s, asked, next) })
	} else {
		next()
	}
}

func (p *puller) askOf(h *holder, s *search) bool {
	at, since := p.store(), p.cfg.Loop.Now()
	if at == nil {
		return false
	}
	h.owed++
	h.owes[s.ref]++
	p.cfg.Stores.Pull(p.cfg.Loop, at.id, h.id, s.ref, func(b *batch.Bundle) {
		h.owed--
		if h.owes[s.ref]--; h.owes[s.ref] == 0 {
			delete(h.owes, s.ref)
		}
		delay, i := p.cfg.Loop.Now().Sub(since), slices.Index(s.asked, h)
		if b == nil {
			delay += failureDelay
		} else {
			p.fitRoom(delay)
		}
		if i >= 0 || b != nil && delay > slowPull {
			h.observe(min(delay, maxPatience), p.cfg.Loop.Now())
		}
		switch {
		case b != nil && p.pulls[s.ref] != nil && at.takes():
			p.arrived(at.id, b)
		case p.pulls[s.ref] == s && i >= 0:
			if s.asked = slices.Delete(s.asked, i, i+1); len(s.asked) == 0 {
				s.timer.Stop()
				p.ask(s, 1)
			}
		}
	})
	return true
}

// A pull of what a relay is still sending crosses this member's links twice, and makes the next
// bundle later still. So the broker measures how late relays are, whether or not it has pulled
// meanwhile, and waits for as long as that shows its own links to be behind.

// maxPatience ends the wait however slow the links are.
const maxPatience = 8 * time.Second

// trail follows how long one relay takes to bring the bundles that other members have.
type trail struct {
	number uint64    // of the bundle that is being timed
	since  time.Time // zero unless one is
	lag    time.Duration
	until  time.Time // when lag is out of date
}

// lacks times a bundle, unless an earlier one is being timed.
func (t *trail) lacks(number uint64, now time.Time) {
	if t.since.IsZero() {
		t.number, t.since = number, now
	}
}

// brought notes the relay's next bundle. Only that counts, so a dead relay never looks late.
func (t *trail) brought(number uint64, now time.Time) {
	if t.since.IsZero() {
		return
	}
	if waited := now.Sub(t.since); number >= t.number || waited > t.lagAt(now) {
		t.lag, t.until = waited, now.Add(max(2*waited, maxGrace))
	}
	if number >= t.number {
		t.since = time.Time{}
	}
}

// behind returns how late the relay is while it owes a bundle, or else zero.
func (t *trail) behind(now time.Time) time.Duration {
	if t.since.IsZero() {
		return 0
	}
	return max(now.Sub(t.since), t.lagAt(now))
}

func (t *trail) lagAt(now time.Time) time.Duration {
	if now.After(t.until) {
		return 0
	}
	return t.lag
}

// lag returns how late the relays of over f members are, at most of the stores. So liars
// cannot raise it past an honest relay's, and one bad store does not, since the rest can pull.
func (rs *relays) lag() time.Duration {
	cluster, now := rs.cfg.Trust.Cluster(), rs.cfg.Loop.Now()
	members, stores := make([]time.Duration, cluster.Seats()), make([]time.Duration, len(rs.stores.connected))
	for _, r := range rs.conns {
		lag := r.trail.lagAt(now)
		if seat, votes := cluster.SeatOf(r.member); votes {
			members[seat] = max(members[seat], lag)
		}
		if i := slices.Index(rs.stores.connected, r.store); i >= 0 {
			stores[i] = max(stores[i], lag)
		}
	}
	most := min(len(cluster.Stores(rs.cfg.Self))/2+1, len(stores))
	return min(quorum.Reached(cluster.Witnesses(), members), quorum.Reached(most, stores))
}
