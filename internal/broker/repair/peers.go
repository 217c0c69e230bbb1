package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	firstDelay = 10 * time.Millisecond
	// A peer has four times as long as its answers usually take, within these bounds. Silence earns it nothing.
	minTimeout, maxTimeout = time.Second, 30 * time.Second
	// failureDelay is what an answer that was of no use counts for.
	failureDelay = 200 * time.Millisecond
	// A peer that drags out such an answer past minTimeout is not asked for so many times the excess.
	shunFactor = 4
	// What a peer supplies while it keeps a group waiting is taken from that group, so it counts as so many times slower.
	shortFactor = 16
)

// answer is what a peer sent. It is empty if the peer lacks the data or did not answer.
type answer struct {
	head *wire.RepairAnswer
	body []byte
	from wire.Seat
	took time.Duration
}

// peer is a broker that can be asked.
type peer struct {
	id      wire.Seat
	loop    loop.Loop
	trust   *identity.Trust
	link    *transport.Link
	delay   delay     // of all that it was asked, which ranks it
	answers delay     // of those that it gave
	shunned time.Time // until then
	short   bool      // it keeps a group waiting
	waiting []*call
	refills int      // that stores are pulling from it
	pulled  int      // the bundles of those
	queue   []func() // that wait for their turn
}

type call struct {
	asked time.Time
	timer loop.Timer
	done  func(answer) // nil once it is overdue
}

type delay struct{ measure.Average[time.Duration] }

// observe believes a long delay at once, and a short one slowly.
func (d *delay) observe(took time.Duration) {
	d.Add(took, 4)
	d.Mean = max(d.Mean, took)
}

// dialPeers keeps the peers of a keeper and a transfer those of the roster. Each list is never changed in place.
func dialPeers(cfg *Config, ch transport.Channel, k *keeper, t *transfer, connected func(*peer)) {
	transport.FollowSeats(cfg.Loop, cfg.Trust, func(id wire.Seat, _ bool) {
		i := slices.IndexFunc(k.peers, func(p *peer) bool { return p.id == id })
		switch runs := cfg.Trust.Cluster().Roster().RunnerAt(id) != wire.NoMember && !cfg.isSelf(id); {
		case i >= 0 && runs:
			k.peers[i].link.Retarget()
		case i >= 0:
			k.peers[i].link.Close()
			k.peers = slices.Concat(k.peers[:i], k.peers[i+1:])
		case runs:
			p := &peer{id: id, loop: cfg.Loop, trust: cfg.Trust}
			p.delay.Mean = firstDelay
			p.link = transport.KeepBroker(cfg.Loop, cfg.Network, ch, cfg.Trust, id, func(c transport.Conn) transport.Handler {
				connected(p)
				return p.open(c)
			})
			k.peers = append(slices.Clip(k.peers), p)
		}
		t.peers = k.peers
	})
}

func (p *peer) open(c transport.Conn) transport.Handler {
	return transport.Handler{
		Receive: func(f transport.Frame) (func(), error) {
			a := answer{head: &wire.RepairAnswer{}, body: f.Body, from: p.id}
			return func() {
				if len(p.waiting) == 0 {
					c.Close()
					return
				}
				p.answers.observe(p.loop.Now().Sub(p.waiting[0].asked))
				p.finish(a)
			}, wire.DecodeAtMost(maxAnswerFields, f.Head, a.head)
		},
		Closed: func(error) {
			for len(p.waiting) > 0 {
				p.finish(answer{})
			}
		},
	}
}

func (p *peer) ready() bool { return p.link.Conn() != nil }

// silent reports whether the peer owes an answer that nobody waits for any more.
func (p *peer) silent() bool { return len(p.waiting) > 0 && p.waiting[0].done == nil }

func (p *peer) worthAsking() bool { return p.ready() && !p.silent() && !p.loop.Now().Before(p.shunned) }

// inTurn runs f once the peer can be asked for more, since it hangs up on too much, or is not worth asking.
func (p *peer) inTurn(f func()) {
	p.queue = append(p.queue, f)
	p.takeTurns()
}

func (p *peer) servers() int {
	cluster := p.trust.Cluster()
	return max(len(cluster.Stores(cluster.Roster().RunnerAt(p.id))), 1)
}

func (p *peer) takeTurns() {
	for len(p.queue) > 0 && (!p.worthAsking() || len(p.waiting) < maxAsked && p.refills < maxRefills*p.servers() && p.pulled+maxPulled <= pull.MaxAsked) {
		f := p.queue[0]
		p.queue = p.queue[1:]
		f()
	}
}

// ask calls done once, and never before it returns.
func (p *peer) ask(m *wire.RepairAsk, done func(answer)) {
	p.inTurn(func() {
		if !p.worthAsking() {
			p.loop.Post(func() { done(answer{}) })
			return
		}
		conn, c := p.link.Conn(), &call{asked: p.loop.Now(), done: done}
		transport.Send(conn, m)
		c.timer = p.loop.After(p.timeout(), func() { p.overdue(c, conn) })
		p.waiting = append(p.waiting, c)
	})
}

// overdue lets the caller go on unless bytes are coming. The call stays open, since a late answer shows how long the peer needs.
func (p *peer) overdue(c *call, conn transport.Conn) {
	now := p.loop.Now()
	left := maxTimeout - now.Sub(c.asked)
	if more := min(conn.Strain().Until.Sub(now), left); more > 0 {
		c.timer = p.loop.After(more, func() { p.overdue(c, conn) })
		return
	}
	done := c.done
	c.timer, c.done = p.loop.After(max(left, 0), conn.Close), nil
	p.takeTurns()
	done(answer{took: now.Sub(c.asked)})
}

func (p *peer) timeout() time.Duration {
	return min(max(4*p.answers.Mean*p.load(), minTimeout), maxTimeout)
}

func (p *peer) finish(a answer) {
	c := p.waiting[0]
	p.waiting = slices.Delete(p.waiting, 0, 1)
	c.timer.Stop()
	a.took = p.loop.Now().Sub(c.asked)
	p.delay.observe(a.took)
	if p.takeTurns(); c.done != nil {
		c.done(a)
	}
}

// failed notes a wait that brought nothing of use. The peer loses the patience that it had earned.
func (p *peer) failed(waited time.Duration) {
	p.delay.Mean = max(p.delay.Mean, waited, failureDelay)
	if until := p.loop.Now().Add(shunFactor * (waited - minTimeout)); waited > minTimeout && until.After(p.shunned) {
		p.answers.Mean, p.shunned = 0, until
	}
}

func (p *peer) load() time.Duration {
	return time.Duration(1 + len(p.waiting) + p.refills + len(p.queue))
}

func (p *peer) cost() time.Duration {
	if p.short {
		return shortFactor * p.delay.Mean * p.load()
	}
	return p.delay.Mean * p.load()
}

// quickestFirst returns those that are worth asking.
func quickestFirst(peers []*peer) []*peer {
	peers = slices.DeleteFunc(slices.Clone(peers), func(p *peer) bool { return !p.worthAsking() })
	slices.SortStableFunc(peers, func(a, b *peer) int { return cmp.Compare(a.cost(), b.cost()) })
	return peers
}

// verdict is what a download makes of an answer.
type verdict int

const (
	tryAnother verdict = iota
	askAgain
	complete
)

// download is something to be had from peers.
type download interface {
	next() *wire.RepairAsk
	// take checks an answer to next, and keeps what is sound. An empty one gives tryAnother.
	// It runs off the loop.
	take(answer) verdict
}

// fetch tries each peer once, the quickest first, and reports whether the download is complete.
// One that slows down is left for last, since a long download may have to come whole from it.
func fetch(l loop.Loop, d download, peers []*peer, done func(ok bool)) {
	var left []*peer
	tryEach(l, d, peers, func(p *peer) { left = append(left, p) }, func(ok bool) {
		if ok || len(left) == 0 {
			done(ok)
		} else {
			tryEach(l, d, left, nil, done)
		}
	})
}

// tryEach leaves a peer that has become far slower than the next, and passes it to slow, unless that is nil.
func tryEach(l loop.Loop, d download, untried []*peer, slow func(*peer), done func(ok bool)) {
	untried = quickestFirst(untried)
	if len(untried) == 0 {
		l.Post(func() { done(false) })
		return
	}
	p, others := untried[0], untried[1:]
	var take func(answer)
	take = func(a answer) {
		var v verdict
		l.Go(func() { v = d.take(a) }, func() {
			switch {
			case v == complete:
				done(true)
			case v == tryAnother:
				p.failed(a.took)
				tryEach(l, d, others, slow, done)
			case slow != nil && len(others) > 0 && p.delay.Mean > others[0].timeout():
				slow(p)
				take(answer{})
			default:
				p.ask(d.next(), take)
			}
		})
	}
	p.ask(d.next(), take)
}

// A peer is asked for up to so many refills at once for each of its stores, which fit their queues, each of up to so many bundles.
const maxRefills, maxPulled = 12, pull.MaxAsked / 4

// refill has stores pull bundles from one peer after another, the quickest first. It
// is how history is fetched once any member lists stores, so that none crosses such a voter.
func (k *keeper) refill(wanted []payloads.Name, untried []*peer, done func(left []payloads.Name, _ error)) {
	l := k.cfg.Loop
	untried = quickestFirst(untried)
	if len(untried) == 0 {
		l.Post(func() { done(wanted, errNotSupplied) })
		return
	}
	untried[0].inTurn(func() { k.refillFrom(wanted, untried[0], untried[1:], done) })
}

func (k *keeper) refillFrom(wanted []payloads.Name, p *peer, untried []*peer, done func(left []payloads.Name, _ error)) {
	l := k.cfg.Loop
	if !p.worthAsking() {
		k.refill(wanted, untried, done)
		return
	}
	since, wait := l.Now(), p.timeout()
	p.refills, p.pulled = p.refills+1, p.pulled+len(wanted)
	k.stores.Refill(l, p.id, wanted, wait, func(got []bool, err error) {
		p.refills, p.pulled = p.refills-1, p.pulled-len(wanted)
		var left []payloads.Name
		for i, name := range wanted {
			if i >= len(got) || !got[i] {
				left = append(left, name)
			}
		}
		took := l.Now().Sub(since)
		if len(left) < len(wanted) {
			p.delay.observe(took)
			p.answers.observe(took)
			took = 0 // none of it was wasted
		}
		if err != nil || len(left) == 0 {
			p.takeTurns()
			done(left, err)
			return
		}
		p.failed(took)
		p.takeTurns()
		k.refill(left, untried, done)
	})
}
