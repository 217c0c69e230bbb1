package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	firstDelay = 10 * time.Millisecond
	// A peer has four times its usual delay to answer, within these bounds.
	minTimeout, maxTimeout = time.Second, 30 * time.Second
	// failureDelay is what an answer that was of no use counts for.
	failureDelay = 200 * time.Millisecond
)

// answer is what a peer sent. It is empty if the peer lacks the data or did not answer.
type answer struct {
	head *wire.RepairAnswer
	body []byte
	from wire.Seat
}

// peer is a broker that can be asked.
type peer struct {
	id      wire.Seat
	loop    loop.Loop
	link    *transport.Link
	delay   measure.Average[time.Duration]
	waiting []*call
	refills int      // that stores are pulling from it
	pulled  int      // the bundles of those
	queue   []func() // that wait for their turn
}

type call struct {
	asked time.Time
	timer loop.Timer
	done  func(answer)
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
			p := &peer{id: id, loop: cfg.Loop, delay: measure.Average[time.Duration]{Mean: firstDelay}}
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
			a := answer{&wire.RepairAnswer{}, f.Body, p.id}
			return func() {
				if len(p.waiting) == 0 {
					c.Close()
					return
				}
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

// inTurn runs f once the peer can be asked for more, since it hangs up on too much.
func (p *peer) inTurn(f func()) {
	p.queue = append(p.queue, f)
	p.takeTurns()
}

func (p *peer) takeTurns() {
	for len(p.queue) > 0 && len(p.waiting) < maxAsked && p.refills < maxRefills && p.pulled+maxPulled <= pull.MaxAsked {
		f := p.queue[0]
		p.queue = p.queue[1:]
		f()
	}
}

// ask calls done once, and never before it returns.
func (p *peer) ask(m *wire.RepairAsk, done func(answer)) {
	p.inTurn(func() {
		conn := p.link.Conn()
		if conn == nil {
			p.loop.Post(func() { done(answer{}) })
			return
		}
		transport.Send(conn, m)
		p.waiting = append(p.waiting, &call{p.loop.Now(), p.loop.After(p.timeout(), conn.Close), done})
	})
}

func (p *peer) timeout() time.Duration { return min(max(4*p.cost(), minTimeout), maxTimeout) }

func (p *peer) finish(a answer) {
	c := p.waiting[0]
	p.waiting = slices.Delete(p.waiting, 0, 1)
	c.timer.Stop()
	p.observe(p.loop.Now().Sub(c.asked))
	p.takeTurns()
	c.done(a)
}

// observe believes a long delay at once, and a short one slowly.
func (p *peer) observe(delay time.Duration) {
	p.delay.Add(delay, 4)
	p.delay.Mean = max(p.delay.Mean, delay)
}

func (p *peer) cost() time.Duration {
	return p.delay.Mean * time.Duration(1+len(p.waiting)+p.refills+len(p.queue))
}

// quickestFirst returns those that are connected.
func quickestFirst(peers []*peer) []*peer {
	peers = slices.DeleteFunc(slices.Clone(peers), func(p *peer) bool { return !p.ready() })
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
				p.observe(max(p.delay.Mean, failureDelay))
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

// A peer is asked for up to so many refills at once, which fit its queue, each of up to so many bundles.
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
	since, wait := l.Now(), p.timeout()
	p.refills, p.pulled = p.refills+1, p.pulled+len(wanted)
	k.stores.Refill(l, p.id, wanted, wait, func(got []bool, err error) {
		p.refills, p.pulled = p.refills-1, p.pulled-len(wanted)
		p.takeTurns()
		var left []payloads.Name
		for i, name := range wanted {
			if i >= len(got) || !got[i] {
				left = append(left, name)
			}
		}
		if p.observe(l.Now().Sub(since)); err != nil || len(left) == 0 {
			done(left, err)
			return
		}
		p.observe(max(p.delay.Mean, failureDelay))
		k.refill(left, untried, done)
	})
}
