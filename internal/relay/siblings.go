package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// A member's standalone relays tell each other how long their results take, and one that is slower than a
// sibling sends producers there. Whatever holds up the whole cluster holds up both, and so moves nobody.
// No other member's relay has a say. See journal/decisions/choosing-relays.md.
const (
	reportEvery, listEvery = 250 * time.Millisecond, 5 * time.Second
	// Each producer that moves costs a handshake. So many for each report take an eighth of a processor.
	maxHandedOver = 64
	// A sibling takes one step of an even share, and must then show again that it is quicker. Producers may bring
	// backlogs, and the other relays are sending it theirs too, so more would overload it before its reports could say so.
	stepsPerShare = 8
	// A stall may seem shorter by probeEvery, or by a longer beat.
	probeEvery = 8 * time.Millisecond
	// A relay that was slow is sent no producers to even out the load for a time, which doubles if it is soon slow again.
	minRest, maxRest = 15 * time.Second, 10 * time.Minute
)

// siblings is a relay's dealings with its member's others.
type siblings struct {
	*Relay
	known     []*sibling
	listed    time.Time // when the brokers were last asked for them
	listing   bool
	listeners []transport.Conn
	period    period      // since its own last report
	probe     *loop.Alarm // set while it or a sibling has a load to compare
	rest      time.Duration
	restUntil time.Time
	even      int // its share of their sending producers, or 0
}

type sibling struct {
	comparison
	stream *wire.StreamInfo
}

func (ss *siblings) start() {
	ss.Client.Network.Serve(ss.loop, channel.Siblings, func(c transport.Conn) transport.Handler {
		if c.Peer().Member != ss.Client.Credential.Member {
			c.Close()
			return transport.Handler{}
		}
		ss.listeners = append(ss.listeners, c)
		echo := func(transport.Frame) (func(), error) { return func() { c.Send(nil, []byte{0}) }, nil }
		return transport.Handler{Receive: echo, Closed: func(error) {
			ss.listeners = slices.DeleteFunc(ss.listeners, func(other transport.Conn) bool { return other == c })
		}}
	})
	ss.probe = loop.NewAlarm(ss.loop, func() {
		ss.note(period{stall: ss.loop.Now().Sub(ss.probe.Due())})
		ss.setProbe()
	})
	loop.Every(ss.loop, reportEvery, ss.review)
}

func (ss *siblings) setProbe() { ss.probe.Within(max(probeEvery, ss.beat.Length, ss.paces.Batches)) }

// noteTrip also does for a probe, so that a busy relay is woken for none.
func (ss *siblings) noteTrip(trip time.Duration) {
	p := period{trip: trip}
	if ss.probe != nil && ss.probe.IsSet() {
		p.stall = ss.loop.Now().Sub(ss.probe.Due())
		ss.probe.Stop()
		ss.setProbe()
	}
	ss.note(p)
}

func (ss *siblings) note(p period) {
	p.stall += min(p.stall, probeEvery/2) // it began before the timer was due
	ss.period.join(p)
	for _, s := range ss.known {
		s.own.join(p)
	}
}

func (ss *siblings) review() {
	now := ss.loop.Now()
	if len(ss.host.producers)+len(ss.listeners) > 0 && !ss.listing && now.Sub(ss.listed) >= listEvery {
		ss.listed, ss.listing = now, true
		ss.Client.AskOfRelay(nil, ss.learn)
	}
	sending := slices.DeleteFunc(slices.Clone(ss.host.producers), func(p *producerConn) bool { return !p.sending(now) })
	if slices.ContainsFunc(ss.known, func(s *sibling) bool { return len(sending)+s.producers > 0 }) {
		ss.setProbe()
	} else {
		ss.probe.Stop()
	}
	for _, c := range ss.listeners {
		transport.Send(c, &wire.RelayReport{
			Trip: int64(ss.period.trip), Stall: int64(ss.period.stall), Behind: ss.behind(),
			Producers: uint32(len(sending)), Resting: now.Before(ss.restUntil),
		})
	}
	ss.period = period{}
	ss.handOver(sending)
}

// behind reports whether it should take no producers. Its bundles may be queueing on links that are full, and those
// are shared by connection, so its member would lose by using fewer relays. A queue delays even the quickest of them.
func (ss *siblings) behind() bool {
	s := ss.stream
	return s == nil || ss.link.queued > 0 || ss.link.excess > max(s.lag.least, 2*lagMargin)
}

// learn dials the siblings that it does not hear. One that has stopped has hung up.
func (ss *siblings) learn(news client.RelayNews) {
	ss.listing = false
	for _, info := range news.Streams {
		known := slices.ContainsFunc(ss.known, func(s *sibling) bool { return s.stream.Address == info.Address })
		if !known && wire.MemberID(info.Member) == ss.Client.Credential.Member && !info.Embedded && info.Address != ss.Advertise {
			ss.listen(&sibling{stream: info})
		}
	}
}

func (ss *siblings) listen(s *sibling) {
	ss.known = append(ss.known, s)
	forget := func(error) { ss.known = slices.DeleteFunc(ss.known, func(other *sibling) bool { return other == s }) }
	target := transport.Target{Member: ss.Client.Credential.Member, Address: s.stream.Address}
	ss.Client.Network.Dial(ss.loop, channel.Siblings, target, func(c transport.Conn) transport.Handler {
		var called time.Time // zero unless an echo is awaited
		s.own = period{}
		return transport.Handler{Closed: forget, Receive: transport.Decoding(func(m *wire.RelayReport, echo []byte) (func(), error) {
			return func() {
				now := ss.loop.Now()
				if len(echo) > 0 {
					s.distance, called = min(cmp.Or(s.distance, now.Sub(called)), now.Sub(called)), time.Time{}
				} else if s.compare(m, now); called.IsZero() {
					called = now
					c.Send(nil)
				}
			}, nil
		})}
	}, forget)
}

// handOver sends up to a third of the producers to siblings that are quicker, a step to each, or else a few to one that has far fewer.
// None is given over twice an even share, which is what it must carry anyway if half of them fail.
func (ss *siblings) handOver(sending []*producerConn) {
	now, all := ss.loop.Now(), len(sending)
	heard := slices.DeleteFunc(slices.Clone(ss.known), func(s *sibling) bool { return now.Sub(s.heard) > 2*reportEvery })
	for _, s := range heard {
		all += s.producers
	}
	ss.even = (all + len(heard)) / (len(heard) + 1)
	send := func(to *sibling) {
		i := ss.loop.Rand().IntN(len(sending))
		sending[i].moveTo = to.stream
		ss.tell(sending[i])
		sending, to.producers, to.level = slices.Delete(sending, i, i+1), to.producers+1, 0
	}
	slices.SortStableFunc(heard, func(a, b *sibling) int { return a.producers - b.producers })
	spared := min((len(sending)+2)/3, maxHandedOver)
	for _, s := range heard {
		if spared == 0 || !s.quicker() || s.producers*(len(heard)+1) >= 2*all {
			continue
		}
		for range min(max(ss.even/stepsPerShare, 1), spared) {
			send(s)
			spared--
		}
		s.lead = 0
		if now.Sub(ss.restUntil) > maxRest {
			ss.rest = 0
		}
		if now.After(ss.restUntil) {
			ss.rest = loop.Backoff(ss.rest, minRest, maxRest)
		}
		ss.restUntil = now.Add(ss.rest)
	}
	for _, s := range heard {
		for range s.shortOf(len(sending)) {
			send(s)
		}
	}
}
