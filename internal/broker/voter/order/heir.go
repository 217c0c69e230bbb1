package order

import (
	"time"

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
	if best, found := timing.Heir(cluster, term, rows, func(id wire.Seat) time.Duration { return o.latenessOf(o.peers[id]) }); found {
		o.cfg.Log.Info("resigning to a leader that is better placed", "heir", cluster.Roster().Leader(best))
		frame := o.pingFrame()
		frame.GetPing().HeirsTerm = best
		o.ping(frame)
		o.makeWay(best)
	}
}

// leaveCrowding passes the lead to whoever has the next turn, so liars gain nothing by claiming to be quiet.
func (o *Order) leaveCrowding() {
	var others []time.Duration
	for _, p := range o.voters {
		if p.id != o.self && o.isVoting(p) && !o.isLate(p) {
			lag := o.latenessOf(p) // all that a broker of an earlier release says
			if p.link != nil {
				lag = max(lag, p.link.lag)
			}
			others = append(others, lag)
		}
	}
	if o.succession.Crowding(o.delays(), o.lag.Mean(), others, o.ticker.worked, o.core.Leader() == o.self && !o.core.Complained()) {
		o.cfg.Log.Info("resigning, since this machine is short of processors and others are not")
		o.core.Complain()
	}
}

// takeHeir takes a peer's word that it resigns. Liars that pass the lead between them must wait twice as long each time.
func (o *Order) takeHeir(p *peer, term uint64) {
	if p.id == o.core.Leader() && o.core.Stage().Term < term && term < o.nextTurn() &&
		o.mayNameHeir(timing.Tenure/2) && o.peers[o.seating.Leader(term)].record.SteadyFor(o.clock.now(), timing.Tenure/2) {
		o.makeWay(term)
	}
}

func (o *Order) nextTurn() uint64 {
	return o.core.Stage().Term + uint64(len(o.state.Cluster().Roster().Held()))
}

func (o *Order) makeWay(term uint64) {
	o.succession.MakeWay(term, o.nextTurn())
	o.core.ComplainUpTo(term - 1)
}
