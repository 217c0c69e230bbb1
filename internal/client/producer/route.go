package producer

import (
	"cmp"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/protocol/credit"
)

const (
	minRedial, maxRedial  = 5 * time.Millisecond, 250 * time.Millisecond
	reviewEvery, askEvery = time.Second, 5 * time.Second
	// A producer whose results take over slowAfter looks for a quicker relay of its own
	// member. It does so at one of its next shedOneIn chances, by lot, so that a relay sheds some producers and not all.
	slowAfter = credit.MaxQueueing
	shedOneIn = 3
)

// route is a producer's connection to the relay that it uses now.
type route struct {
	p       *Producer
	relays  *relays
	watch   *watch
	current *wire.StreamInfo
	conn    transport.Conn
	// The relay has been sent the first so many batches in flight, of so many bytes, and grants so many.
	sent, bytes, grant int
	// The connection had taken base bytes when it opened, and has been sent total since.
	base, total uint64
	// asked is the pace that the relay last asked for.
	asked time.Duration
	beat  beat
	// attempt counts connections, so that an old one's callbacks do nothing.
	attempt int
	redial  time.Duration
	// better is a relay to move to once nothing is in flight.
	better    *wire.StreamInfo
	whyBetter reason
	stayed    int // chances to leave a slow relay that it has passed
	reviews   loop.Timer
	reviewed  time.Time // when a review last asked the brokers
}

func newRoute(p *Producer, relays *relays) *route {
	r := &route{p: p, relays: relays, reviewed: p.loop.Now()}
	r.watch = newWatch(r)
	r.reviews = loop.Every(p.loop, reviewEvery, r.review)
	r.dial(r.relays.choose())
	return r
}

func (r *route) dial(to *wire.StreamInfo) {
	r.hangUp()
	r.current, r.better = to, nil
	r.sent, r.bytes, r.grant, r.beat = 0, 0, fullBytes, beat{rested: true}
	r.watch.restart()
	if to == nil {
		r.leave()
		return
	}
	attempt := r.attempt
	trouble := func(err error) {
		if attempt == r.attempt {
			r.noteLeaving(connectionFailed, "error", err)
			r.leave()
		}
	}
	target := transport.Target{Member: wire.MemberID(to.Member), Address: to.Address}
	r.p.cfg.Client.Network.Dial(r.p.loop, channel.Produce, target, func(c transport.Conn) transport.Handler {
		if attempt != r.attempt {
			c.Close()
			return transport.Handler{}
		}
		r.conn, r.base, r.total = c, c.Taken(), 0
		r.send()
		r.p.flow()
		return transport.Handler{Receive: transport.Decoding(func(m *wire.ToProducer, _ []byte) (func(), error) {
			return r.receive(m, trouble)
		}), Closed: trouble}
	}, trouble)
}

func (r *route) receive(m *wire.ToProducer, trouble func(error)) (func(), error) {
	arrived := r.p.loop.Now()
	results, err := openResults(r.p.cfg.Client.Trust.Cluster(), m)
	if err != nil {
		return nil, err
	}
	return func() {
		r.asked = min(max(time.Duration(m.Pace), 0), lastPatience) // one that owes a result is left by then
		if r.p.pace = min(r.asked, credit.SlowestPace); r.guest() {
			r.p.pace = min(r.p.pace, maxPace)
		}
		r.beat.follow(m, arrived)
		r.p.loop.Measures().Show(PaceGauge, r.p.pace.Seconds())
		r.grant = int(min(max(cmp.Or(m.Grant, maxBuffered), 1), maxBuffered))
		if !r.guest() {
			r.watch.allow(max(r.p.pace, min(time.Duration(m.Wait), maxPatience)), len(results) == 0)
		}
		for _, result := range results {
			if err := r.p.settle(result); err != nil {
				trouble(err)
				return
			}
		}
		r.send()
		r.p.flow()
	}, nil
}

func (r *route) hangUp() {
	r.attempt++
	if r.conn != nil {
		r.conn.Close()
		r.conn = nil
	}
}

// leave gives up on the relay, and sends all that is in flight through another.
func (r *route) leave() {
	r.hangUp()
	r.relays.blame(r.current)
	r.current = nil
	r.watch.ask() // a new relay may be the cure
	attempt := r.attempt
	r.p.loop.After(r.redial, func() {
		if attempt == r.attempt {
			r.dial(r.relays.choose())
			r.p.flow()
		}
	})
	r.redial = loop.Backoff(r.redial, minRedial, maxRedial)
}

// send gives the relay the batches in flight that it lacks, as far as its grant allows.
func (r *route) send() {
	for ; r.conn != nil && r.sent < len(r.p.inFlight) && r.bytes < r.grant && !r.p.awaitsRenewal(); r.sent++ {
		b := r.p.inFlight[r.sent].sealed.Bytes
		r.conn.Send(r.beat.head(), b)
		r.bytes, r.total = r.bytes+len(b), r.total+uint64(len(b))
	}
	r.watch.arm()
}

// takenOfOldest returns how many bytes the relay has taken, and whether those hold all of the oldest batch.
func (r *route) takenOfOldest() (taken uint64, all bool) {
	if r.conn == nil || r.sent == 0 {
		return 0, true
	}
	taken = max(r.conn.Taken(), r.base) - r.base
	return taken, taken >= r.total-uint64(r.bytes-len(r.p.inFlight[0].sealed.Bytes))
}

// hasCredit reports whether a new batch could go at once, or be the first on a connection that is being made.
func (r *route) hasCredit() bool { return r.sent == len(r.p.inFlight) && r.bytes < r.grant }

func (r *route) answered(b *Batch) {
	if r.redial = 0; r.sent > 0 { // a relay may have the result of a batch that it was not sent
		r.sent, r.bytes = r.sent-1, r.bytes-len(b.sealed.Bytes)
	}
	r.watch.answered(b)
	r.beat.rested = len(r.p.inFlight) == 0 && r.p.buffer.empty()
	if r.better != nil && len(r.p.inFlight) == 0 {
		r.move()
	}
}

// move goes to the better relay.
func (r *route) move() {
	r.noteLeaving(r.whyBetter, "next", r.better.Address)
	r.dial(r.better)
}

func (r *route) guest() bool {
	return r.current == nil || wire.MemberID(r.current.Member) != r.p.cfg.Client.Credential.Member
}

// pace returns the time to leave between small batches. Another member's relay gets all that it asks for
// only while it owes a result, which it could withhold anyway. More batches would just lengthen its queue.
func (r *route) pace() time.Duration {
	if r.guest() && len(r.p.inFlight) > 0 {
		return r.beat.gap(r.p.lastSealed, r.asked)
	}
	return r.beat.gap(r.p.lastSealed, r.p.pace)
}

// moving reports whether new batches must wait for a move to a better relay.
func (r *route) moving() bool { return r.better != nil }

// review asks for news of relays now and then, unless this is the best that there can be.
func (r *route) review() {
	if r.current == nil || r.watch.judging() {
		return
	}
	home := r.relays.rank(r.current) == ownStandalone
	if home && r.watch.lag.Mean < slowAfter {
		r.stayed = 0
		r.reviewed = time.Time{} // what the brokers last said will not explain the next slow spell
		return
	}
	if r.p.loop.Now().Sub(r.reviewed) >= askEvery {
		r.reviewed = r.p.loop.Now()
		r.watch.ask()
	} else if home {
		r.shed()
	}
}

// reconsider moves to a better relay. Unless this one is slow, it waits until nothing is
// in flight, so that nothing is sent twice.
func (r *route) reconsider(news client.RelayNews) {
	r.relays.learn(news)
	if r.conn == nil {
		return
	}
	// Another member's relay may be answering just often enough to keep its guests.
	slow := r.guest() && r.watch.slow()
	why := betterRelay
	if slow {
		why = slowRelay
		r.relays.blame(r.current)
	}
	if best := r.relays.choose(); best != nil && r.relays.rank(best) < r.relays.rank(r.current) {
		r.better, r.whyBetter = best, why
		if slow || len(r.p.inFlight) == 0 {
			r.move()
		}
	}
}

// shed moves from a slow relay of the producer's own member to the next, once nothing is in flight.
func (r *route) shed() {
	if r.better != nil || len(r.p.inFlight) == 0 || !r.watch.slow() {
		return
	}
	if r.p.loop.Rand().IntN(shedOneIn-r.stayed) > 0 {
		r.stayed++
		return
	}
	r.stayed = 0
	r.relays.turn++
	if next := r.relays.choose(); next != nil && next.Id != r.current.Id && r.relays.rank(next) == ownStandalone {
		r.better, r.whyBetter = next, slowRelay
	}
}

func (r *route) close() {
	r.hangUp()
	r.reviews.Stop()
	r.watch.close()
}
