package order

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order/timing"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// delays is good until the next call.
func (o *Order) delays() timing.Delays {
	o.timed = o.timed[:0]
	for _, p := range o.voters {
		if p.link != nil {
			o.timed = append(o.timed, &p.link.delays)
		}
	}
	return timing.Delays{Now: o.clock.now(), Cluster: o.state.Cluster(), Links: o.timed, VoteTime: o.pace.VoteTime(o.log.syncTime())}
}

// liveDistance leaves out peers that have fallen silent, whose links last seconds longer. It is zero without a quorum.
func (o *Order) liveDistance() time.Duration {
	all := []time.Duration{0}
	for _, p := range o.voters {
		if p.link != nil && o.isLive(p) {
			all = append(all, p.link.delays.Quickest())
		}
	}
	slices.Sort(all)
	if need := o.state.Cluster().Quorum(); len(all) >= need {
		return all[need-1]
	}
	return 0
}

func (o *Order) pingFrame() *wire.OrderFrame {
	ping := &wire.OrderPing{Nonce: uint64(o.clock.now()), Height: o.height(), Voting: o.core.Voting(), Term: o.state.Term(), Distances: o.distances()}
	ping.CannotStore = o.state.Cluster().Rules() >= identity.FifthRules && !o.cfg.Bundles.Storing()
	ping.HoleAt = o.reporter.disk.HoleAt
	ping.Era, ping.Known, ping.Pledged = o.era().Serial, o.cfg.Trust.Chain().Cluster().Stage().Wire(), o.eras.serial
	ping.Restatement = o.ownRestatement()
	return &wire.OrderFrame{Content: &wire.OrderFrame_Ping{Ping: ping}}
}

func (o *Order) ping(frame *wire.OrderFrame) {
	for _, p := range o.peers {
		if p.link != nil {
			p.link.delays.Pinged(time.Duration(frame.GetPing().GetNonce()))
		}
	}
	o.send(agree.Everyone, frame)
}

func (o *Order) takePing(p *peer, ping *wire.OrderPing) {
	if !p.voting {
		p.excused = max(o.height(), o.peersHeight())
	}
	if ping.GetEra() != p.link.era { // its height may have gone back
		p.height = 0
	}
	current := ping.GetEra() >= o.era().Serial
	p.voting, p.link.term, p.link.era = ping.GetVoting() && current, ping.GetTerm(), ping.GetEra()
	p.link.horizon, p.link.pinged = max(ping.GetKnown().GetSerial(), ping.GetPledged()), true
	if p.link.distances = ping.GetDistances(); ping.GetEra() == o.era().Serial {
		o.takeHeir(p, ping.GetHeirsTerm())
	}
	p.cannotStore = ping.GetCannotStore()
	o.holes[p.id].Store(ping.GetHoleAt())
	p.wasIdle = p.wasIdle || !p.voting
	pong := &wire.OrderPong{Nonce: ping.GetNonce(), SyncTime: int64(o.pace.VoteTime(o.log.syncTime())), Lateness: int64(o.lateness.Mean())}
	pong.Clock, pong.Wish = int64(o.uptime()+o.rhythm.ahead), int64(o.rhythm.wish)
	o.send(p.id, &wire.OrderFrame{Content: &wire.OrderFrame_Pong{Pong: pong}})
	o.endorse()
	o.takeRestatement(p, ping.GetRestatement())
	if o.showLink(p, ping.GetKnown()); current {
		o.noteHeight(p, ping.GetHeight())
	}
}

// gaugeLinks sends padded pings, if it is time to.
func (o *Order) gaugeLinks() {
	due, stale := o.watch.Gauge(o.clock.now())
	if !due {
		return
	}
	frame := o.pingFrame()
	ping := frame.GetPing()
	ping.Nonce, ping.Padding = ping.Nonce-1, make([]byte, timing.GaugeBytes) // a plain ping may have this instant too
	for _, p := range o.peers {
		if p.link != nil && p.link.delays.Pad(time.Duration(ping.Nonce), stale) {
			o.send(p.id, frame)
		}
	}
}
