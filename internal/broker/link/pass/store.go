package pass

import (
	"slices"
	"time"
	"unsafe"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/protocol/credit"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	// maxUnanswered is how much of one member's may wait for the voter's word before its relays are held.
	maxUnanswered = 8 << 20
	// bundleCost is added to each bundle's bytes, so that tiny ones are bounded too.
	bundleCost = 1 << 10
	// lateAnswers is how long a closed connection's bundles wait, since the answers come on another.
	lateAnswers = 2 * time.Second
	// The voter cannot charge a member for frames that it has not read, so the store has an
	// allowance of its own for those that are forged, carry no bundle, or are never answered.
	wasteRate, wasteBurst = 16 << 20, 64 << 20
	frameCost             = 32 << 10
	// dialsPerSecond bounds the connections that one member makes a store open. The voter limits
	// handshakes by host, so more could keep out other members' relays, and the store itself.
	dialsPerSecond = 32
)

// forged takes the place of a bundle that failed its checks. It is no manifest, so the
// voter treats it as it would have treated the bundle.
var forged = []byte{0}

// Config wires a Passer.
type Config struct {
	Loop    loop.Loop
	Network transport.Network
	Trust   *identity.Trust
	Self    wire.MemberID
	// Ahead gets each bundle that the voter has admitted in advance, once its manifest is on its way.
	Ahead func(wire.MemberID, *batch.Bundle)
}

// Passer is a store's end. It verifies bundles, and holds each until the voter has answered
// its manifest. It belongs to its loop.
type Passer struct {
	cfg     Config
	store   payloads.ID // Own while it takes no streams
	members wire.PerMember[member]
}

type member struct {
	fair.Meter
	checks     *rate.Limiter
	dials      *rate.Limiter
	unkept     *rate.Limiter
	unanswered int // on open connections
	// A relay may send a bundle several times, or one of another member's, whose answer it must not take.
	waiting map[batch.Ref][]waiting
}

type waiting struct {
	*batch.Bundle
	from  *passage
	ahead bool
}

// CostOf is about what a parsed bundle takes in memory.
func CostOf(b *batch.Bundle) int {
	return b.Size() + bundleCost + b.EventCount()*int(unsafe.Sizeof(batch.Item{})+unsafe.Sizeof(batch.Payload{}))
}

// passage is a relay's connection, and its twin to the voter.
type passage struct {
	transport.Conn
	member     *member
	voter      transport.Conn
	unanswered int
	advance    advance

	accepted, held, closed bool
}

// Hold is for the member's valve.
func (g *passage) Hold(held bool) {
	g.held = held
	g.Conn.Hold(held || !g.accepted)
}

func (g *passage) count(bytes int) {
	g.unanswered += bytes
	if !g.closed {
		g.member.unanswered += bytes
		g.member.SetFull(g.member.unanswered >= maxUnanswered)
	}
}

// NewPasser answers channel.Stream, but turns relays away until Open.
func NewPasser(cfg Config) *Passer {
	p := &Passer{cfg: cfg}
	cfg.Network.Serve(cfg.Loop, channel.Stream, p.open)
	return p
}

func (p *Passer) member(id wire.MemberID) *member {
	return p.members.OrNew(id, func() *member {
		return &member{
			Meter: fair.NewMeter(p.cfg.Loop, wasteRate, wasteBurst), dials: rate.NewLimiter(dialsPerSecond, channel.Stream.Conns),
			checks: rate.NewLimiter(rate.Limit(p.budget()), credit.Burst(p.budget())), waiting: map[batch.Ref][]waiting{},
			unkept: rate.NewLimiter(unkeptRate, maxAhead),
		}
	})
}

// Open takes streams, and passes them in the name of a control connection.
func (p *Passer) Open(id payloads.ID) { p.store = id }

// Shut closes every stream, and takes no more.
func (p *Passer) Shut() {
	p.store = payloads.Own
	for _, m := range p.members.All() {
		for _, c := range m.Conns() {
			c.Close()
		}
	}
}

// Peek returns a bundle whose manifest is unanswered, or nil.
func (p *Passer) Peek(ref batch.Ref) []byte {
	for _, m := range p.members.All() {
		if all := m.waiting[ref]; len(all) > 0 {
			return all[0].Bytes
		}
	}
	return nil
}

// Kept notes that the voter wants a bundle that a member brought. It returns that, or nil, and whether Ahead has had it.
func (p *Passer) Kept(from wire.MemberID, ref batch.Ref) (b *batch.Bundle, ahead bool) {
	w, found := p.member(from).answer(ref)
	if found {
		w.from.advance = advanceAfter(w.Bundle)
	}
	return w.Bundle, w.ahead
}

// Skipped notes that the voter does not want a bundle that a member brought.
func (p *Passer) Skipped(from wire.MemberID, ref batch.Ref) {
	m := p.member(from)
	if w, found := m.answer(ref); found {
		if w.from.advance = (advance{}); w.ahead {
			m.chargeUnkept(p.cfg.Loop.Now(), CostOf(w.Bundle))
		}
	}
}

func (m *member) answer(ref batch.Ref) (w waiting, found bool) {
	all := m.waiting[ref]
	if len(all) == 0 {
		return waiting{}, false
	}
	// The copy on a connection that is closed, or that the voter has closed for a newer one, may never be answered.
	i := len(all) - 1
	for i > 0 && all[i].from.closed {
		i--
	}
	w = all[i]
	w.from.count(-CostOf(w.Bundle))
	m.set(ref, slices.Delete(all, i, i+1))
	return w, true
}

func (m *member) set(ref batch.Ref, all []waiting) {
	if len(all) == 0 {
		delete(m.waiting, ref)
	} else {
		m.waiting[ref] = all
	}
}

func (p *Passer) open(c transport.Conn) transport.Handler {
	g := &passage{Conn: c, member: p.member(c.Peer().Member)}
	if p.store == payloads.Own || !g.member.dials.AllowN(p.cfg.Loop.Now(), 1) {
		c.Close()
		return transport.Handler{}
	}
	g.member.Add(g)
	introduction := &wire.PassedRelay{Relay: c.Peer().Wire(), Store: uint32(p.store)}
	p.cfg.Network.Dial(p.cfg.Loop, Channel(c.Peer().Member), transport.BrokerOf(p.cfg.Trust.Cluster(), p.cfg.Self),
		func(voter transport.Conn) transport.Handler { return p.dialled(g, voter, introduction) },
		func(error) { c.Close() })
	return transport.Handler{
		Receive: func(f transport.Frame) (func(), error) { return p.receive(g, f) },
		Closed:  func(error) { p.closed(g) },
	}
}

func (p *Passer) dialled(g *passage, voter transport.Conn, introduction *wire.PassedRelay) transport.Handler {
	if g.closed || !Sibling(p.cfg.Trust, p.cfg.Self, voter) {
		voter.Close()
		g.Close()
		return transport.Handler{}
	}
	g.voter = voter
	transport.Send(voter, introduction)
	return transport.Handler{
		Receive: func(f transport.Frame) (func(), error) {
			if len(f.Head) > 0 {
				return func() { g.Send(f.Head) }, nil // from off the loop, it would wake a thread to write
			}
			return func() {
				g.accepted = true
				g.Hold(g.held)
			}, nil
		},
		Closed: func(error) { g.Close() },
	}
}

// receive runs off the loop, and only once the voter has accepted the relay. Charges are posted apart
// from the step, which does not run if the connection is closed first.
func (p *Passer) receive(g *passage, f transport.Frame) (func(), error) {
	l := p.cfg.Loop
	if len(f.Body) == 0 {
		loop.PostLazily(l, func() { g.member.Charge(frameCost) })
		return func() { g.voter.Send(f.Head) }, nil
	}
	arrived := l.Now()
	b, err := OpenBundle(p.cfg.Trust.Cluster(), f.Body)
	if err != nil {
		l.Post(func() {
			g.member.Charge(batch.MaxBundleBytes)
			g.voter.Send(nil, forged)
		})
		return nil, err
	}
	ref, manifest, checks := b.Ref, b.Manifest(), ChargedChecks(b)
	loop.PostLazily(l, func() { p.chargeChecks(g.member, checks) })
	ObserveChecked(l, b, arrived)
	return func() {
		g.count(CostOf(b))
		g.voter.Send(f.Head, manifest)
		ahead := g.advance.admits(b) && g.member.mayWriteAhead(l.Now())
		if g.member.waiting[ref] = append(g.member.waiting[ref], waiting{b, g, ahead}); ahead {
			g.advance.from = b.Number + 1
			p.cfg.Ahead(g.Peer().Member, b)
		}
	}, nil
}

func (p *Passer) budget() int {
	return p.cfg.Trust.Cluster().BatchBudget()
}

// chargeChecks holds a member to the most that a voter ever gives one. The voter's own hold
// would come only after thousands of tiny bundles, and again for each new connection.
func (p *Passer) chargeChecks(m *member, checks int) {
	if most := rate.Limit(credit.Checks(float64(p.budget()), credit.Batches(float64(p.budget())))); m.checks.Limit() != most {
		m.checks.SetLimitAt(p.cfg.Loop.Now(), most)
		m.checks.SetBurstAt(p.cfg.Loop.Now(), credit.Burst(p.budget()))
	}
	m.Valve.Charge(m.checks, checks)
}

func (p *Passer) closed(g *passage) {
	if g.voter != nil {
		g.voter.Close()
	}
	left := g.unanswered
	g.member.Remove(g)
	g.count(-left)
	g.closed = true
	if left == 0 {
		return
	}
	g.member.Charge(left)
	g.member.chargeUnkept(p.cfg.Loop.Now(), left)
	p.cfg.Loop.After(lateAnswers, func() {
		for ref, all := range g.member.waiting {
			g.member.set(ref, slices.DeleteFunc(all, func(w waiting) bool { return w.from == g }))
		}
	})
}

const (
	// advanceBundles is how many numbers a voter admits after one that it keeps.
	advanceBundles = 16
	// maxAhead bounds what a store writes of one member's beyond the voter's answers. What is then
	// not kept counts against it, and is forgiven at unkeptRate bytes a second.
	maxAhead, unkeptRate = 4 << 20, 1 << 20
)

// advance is what a voter admits on a connection by keeping a bundle from it: the next few of the
// same stream and key. The store writes those at once, one for each number. A skip takes the advance back,
// and a voter that holds the connection renews it no more, so its windows and shares still bind.
type advance struct {
	stream   wire.StreamID
	key      identity.PublicKey
	from, to uint64
}

func advanceAfter(kept *batch.Bundle) advance {
	return advance{kept.Stream, kept.Key, kept.Number + 1, kept.Number + 1 + advanceBundles}
}

func (a advance) admits(b *batch.Bundle) bool {
	return b.Stream == a.stream && b.Key == a.key && a.from <= b.Number && b.Number < a.to
}

func (m *member) mayWriteAhead(now time.Time) bool {
	return float64(m.unanswered) <= m.unkept.TokensAt(now)
}

// chargeUnkept leaves a debt of at most maxAhead, which is all that can have been written.
func (m *member) chargeUnkept(now time.Time, bytes int) {
	m.unkept.ReserveN(now, min(bytes, maxAhead+int(min(m.unkept.TokensAt(now), 0))))
}

// ObserveChecked times a whole bundle's check, which has just ended.
func ObserveChecked(l loop.Loop, b *batch.Bundle, arrived time.Time) {
	now := l.Now()
	l.Measures().Observe(measure.Check, measure.Cohort{Since: arrived, Events: b.EventCount()}, now)
	measure.BundleArrived.OfBundle(b.Stream, b.Number, 0).At(arrived)
	measure.BundleChecked.OfBundle(b.Stream, b.Number, 0).At(now)
}
