package order

import (
	"math"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// A leader that is badly placed resigns to an heir, which a quorum of brokers find clearly nearer.
// All then complain of every term before the heir's next. See journal/decisions/placing-the-leader.md.
const (
	// tenure is how long a leader must have led, and its heir have voted. Followers ask for half of it.
	tenure = time.Minute
	// Each term that a broker has led and lost doubles its wait, to about 17 hours.
	maxTermsLost = 10
	// nearerBy is more than round trips differ by within a site.
	nearerBy = 5 * time.Millisecond
	// A machine that keeps stopping its broker delays each block by about delayPerLateness times the lateness of its timers.
	delayPerLateness = 25
	// A leader is crowded if its timers are crowdedLateness late, and quieterBy times as late as those of f+1 others.
	// It resigns once crowded beats lead by crowdedBeats, and then waits longer each time, up to maxEndurance, before it does so again.
	crowdedLateness, quieterBy = 100 * time.Microsecond, 4
	crowdedBeats, maxEndurance = 15, 16 * tenure
)

// succession is what a broker knows of terms, for the choice of a better leader.
type succession struct {
	since time.Duration // when this one began
	heirs uint64        // the term of the last heir that was named
	// A liar can always seem near. So until the last leader to name an heir has its turn again, leaders must be quicker than others.
	strictUntil uint64

	crowded             int           // beats
	resigned, endurance time.Duration // when it last did so for that, and for how long it will not again
}

// noteNewTerm takes the leader of the last.
func (o *Order) noteNewTerm(last *peer) {
	o.succession.since = o.clock.now()
	last.steadySince, last.termsLost = o.clock.now(), min(last.termsLost+1, maxTermsLost)
}

// distances returns the quickest round trip to each broker that is fit to lead or does so, and 0 for the others.
// Liars can put queues on a leader's links, but cannot lengthen that.
func (o *Order) distances() []int64 {
	all := make([]int64, len(o.peers))
	for i, p := range o.peers {
		if !o.isVoting(p) || p.id != o.self && o.isLate(p) {
			p.steadySince = o.clock.now()
		} else if p.id == o.core.Leader() || o.steadyFor(p, tenure) {
			if all[i] = 1; p.link != nil {
				all[i] += int64(p.link.delays.quickest)
			}
		}
	}
	return all
}

func (o *Order) mayNameHeir(after time.Duration) bool {
	cluster := o.state.Cluster()
	return o.clock.now()-o.succession.since >= after && cluster.Rules() >= identity.FifthRules && o.seating.Hash() == cluster.Roster().Hash()
}

func (o *Order) steadyFor(p *peer, least time.Duration) bool {
	return o.clock.now()-p.steadySince >= least<<p.termsLost
}

// considerHeir picks, of the brokers that a quorum prefers, the one that gains them most.
// There must be f+1, so that one of them really is nearer.
func (o *Order) considerHeir() {
	cluster, term := o.state.Cluster(), o.core.Stage().Term
	if o.core.Leader() != o.self || o.core.Complained() || !o.mayNameHeir(tenure) || o.distance() < nearerBy {
		return
	}
	rows := [][]int64{o.distances()}
	for _, p := range o.voters {
		if p.id != o.self && o.isVoting(p) && len(p.link.distances) >= int(cluster.Seats()) {
			rows = append(rows, p.link.distances)
		}
	}
	best, most, preferred := term, time.Duration(math.MinInt64), 0
	for next := term + 1; cluster.Roster().Leader(next) != o.self; next++ {
		heir, backers, total := cluster.Roster().Leader(next), 0, time.Duration(0)
		for _, row := range rows {
			if min(row[heir], row[o.self]) > 0 {
				gain := min(max(time.Duration(row[o.self]-row[heir]), -maxDelay), maxDelay)
				gain += delayPerLateness * (o.lateness.Mean - o.latenessOf(o.peers[heir]))
				if total += gain; gain >= nearerBy {
					backers++
				}
			}
		}
		if rows[0][heir] > 0 && backers >= cluster.Quorum() {
			if preferred++; total > most+nearerBy { // so chance does not choose between two at one site
				best, most = next, total
			}
		}
	}
	if preferred >= cluster.Witnesses() {
		o.cfg.Log.Info("resigning to a leader that is better placed", "heir", cluster.Roster().Leader(best))
		frame := o.pingFrame()
		frame.GetPing().HeirsTerm = best
		o.ping(frame)
		o.makeWay(best)
	}
}

// leaveCrowding passes the lead to whoever has the next turn, so liars gain nothing by claiming to be quiet.
// Across sites that one may be far, so the leader waits until it may name an heir.
func (o *Order) leaveCrowding() {
	s, now, own := &o.succession, o.clock.now(), o.lateness.Mean
	quieter := quorum.Count(o.voters, func(p *peer) bool { return o.isVoting(p) && !o.isLate(p) && o.latenessOf(p) < own/quieterBy })
	if own < crowdedLateness || quieter < o.state.Cluster().Witnesses() || !o.ticker.worked {
		s.crowded = max(s.crowded-1, 0)
		return
	}
	s.crowded = min(s.crowded+1, crowdedBeats)
	if s.crowded == crowdedBeats && o.core.Leader() == o.self && !o.core.Complained() && o.distance() < nearerBy && now-s.resigned >= s.endurance {
		o.cfg.Log.Info("resigning, since this machine is short of processors and others are not")
		s.resigned, s.endurance = now, loop.Backoff(s.endurance, tenure, maxEndurance)
		o.core.Complain()
	}
}

// takeHeir takes a peer's word that it resigns. Liars that pass the lead between them must wait twice as long each time.
func (o *Order) takeHeir(p *peer, term uint64) {
	if p.id == o.core.Leader() && o.core.Stage().Term < term && term < o.nextTurn() &&
		o.mayNameHeir(tenure/2) && o.steadyFor(o.peers[o.seating.Leader(term)], tenure/2) {
		o.makeWay(term)
	}
}

func (o *Order) nextTurn() uint64 {
	return o.core.Stage().Term + uint64(len(o.state.Cluster().Roster().Held()))
}

func (o *Order) makeWay(term uint64) {
	o.succession.heirs, o.succession.strictUntil = term, o.nextTurn()
	o.core.ComplainUpTo(term - 1)
}

// allowedWait is usualWait, or after an heir was named, three of its eight round trips.
func (o *Order) allowedWait() time.Duration {
	if o.core.Stage().Term < o.succession.strictUntil {
		return o.usualWait() - 5*o.distance()
	}
	return o.usualWait()
}
