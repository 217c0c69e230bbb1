package order

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order/pace"
	"github.com/tallyway/tallylog/internal/broker/voter/order/timing"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// distances returns the quickest round trip to each broker that is fit to lead or does so, and 0 for the others.
// Liars can put queues on a leader's links, but cannot lengthen that.
func (o *Order) distances() []int64 {
	all := make([]int64, len(o.peers))
	for i, p := range o.peers {
		if !o.isVoting(p) || p.id != o.self && o.isLate(p) {
			p.record.Falter(o.clock.now())
		} else if p.id == o.core.Leader() || p.record.SteadyFor(o.clock.now(), timing.Tenure) {
			if all[i] = 1; p.link != nil {
				all[i] += int64(p.link.delays.Quickest())
			}
		}
	}
	return all
}

func (o *Order) mayNameHeir(after time.Duration) bool {
	cluster := o.state.Cluster()
	return o.succession.Age(o.clock.now()) >= after && cluster.Rules() >= identity.FifthRules && o.seating.Hash() == cluster.Roster().Hash()
}

// considerHeir has a leader that is badly placed resign to a nearer one.
func (o *Order) considerHeir() {
	cluster, term := o.state.Cluster(), o.core.Stage().Term
	if o.core.Leader() != o.self || o.core.Complained() || !o.mayNameHeir(timing.Tenure) || !o.delays().Far() {
		return
	}
	rows := [][]int64{o.distances()}
	for _, p := range o.voters {
		if p.id != o.self && o.isVoting(p) && len(p.link.distances) >= int(cluster.Seats()) {
			rows = append(rows, p.link.distances)
		}
	}
	if best, found := timing.Heir(cluster, term, rows, func(id wire.Seat) time.Duration { return pace.Claimed(o.lagOf(o.peers[id])) }); found {
		o.cfg.Log.Info("resigning to a leader that is better placed", "heir", cluster.Roster().Leader(best))
		o.succession.MakeWay(best, nextTurn(cluster, term))
		o.resignTo(best)
	}
}

// lagsAfter lists the other voters in the order in which they lead after one.
func (o *Order) lagsAfter(seat wire.Seat) (lags timing.Lags) {
	at := slices.IndexFunc(o.voters, func(p *peer) bool { return p.id == seat })
	for _, p := range slices.Concat(o.voters[at+1:], o.voters[:max(at, 0)]) {
		if p.id == o.self || o.isVoting(p) && !o.isLate(p) {
			lags = append(lags, o.lagOf(p))
		} else {
			lags = append(lags, timing.Unfit)
		}
	}
	return lags
}

// lagOf is how late a broker's timers are, whatever the cause.
func (o *Order) lagOf(p *peer) time.Duration {
	if p.id == o.self {
		return o.lag.Mean()
	} else if p.link == nil {
		return 0
	}
	return max(o.latenessOf(p), p.link.lag) // a broker of an earlier release says only the first
}

// leaveCrowding passes the lead to the first in turn that is clearly quieter. One that is as crowded
// may be far behind, and would hold up every block until it was deposed.
func (o *Order) leaveCrowding() {
	leads := o.core.Leader() == o.self && !o.core.Complained()
	passed, resign := o.succession.Crowding(o.delays(), o.lag.Mean(), o.lagsAfter(o.self), o.ticker.worked, leads)
	if !resign {
		return
	}
	term := o.core.Stage().Term + 1
	if o.mayNameHeir(0) {
		term += uint64(passed)
	}
	o.cfg.Log.Info("resigning, since this machine is short of processors and others are not", "heir", o.seating.Leader(term))
	o.succession.PassOn(term)
	o.resignTo(term)
}

// takeHeir takes a peer's word that it resigns. Liars that pass the lead between them must wait twice as long each time.
func (o *Order) takeHeir(p *peer, term uint64) {
	now, next, again := o.clock.now(), o.core.Stage().Term+1, nextTurn(o.state.Cluster(), o.core.Stage().Term)
	switch {
	case p.id != o.core.Leader() || term < next || term >= again || !o.mayNameHeir(0):
		return
	case !o.delays().Far() && p.record.Rested(now) && o.lagsAfter(p.id).MayPass(o.state.Cluster(), int(term-next)):
		o.succession.PassOn(term)
	case o.mayNameHeir(timing.Tenure/2) && o.peers[o.seating.Leader(term)].record.SteadyFor(now, timing.Tenure/2):
		o.succession.MakeWay(term, again)
	default:
		return
	}
	o.core.ComplainUpTo(term - 1)
}

// nextTurn returns the term in which the leader of one leads again.
func nextTurn(cluster *identity.Cluster, term uint64) uint64 {
	return term + uint64(len(cluster.Roster().Held()))
}

func (o *Order) resignTo(term uint64) {
	frame := o.pingFrame()
	frame.GetPing().HeirsTerm = term
	o.ping(frame)
	o.core.ComplainUpTo(term - 1)
}
