package order

import (
	"math"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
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
)

// succession is what a broker knows of terms, for the choice of a better leader.
type succession struct {
	since time.Duration // when this one began
	heirs uint64        // the term of the last heir that was named
	// A liar can always seem near. So until the last leader to name an heir has its turn again, leaders must be quicker than others.
	strictUntil uint64
}

// noteNewTerm takes the leader of the last.
func (o *Order) noteNewTerm(last *peer) {
	o.succession.since = o.clock.now()
	last.steadySince, last.termsLost = o.clock.now(), min(last.termsLost+1, maxTermsLost)
}

// distances returns the usual round trip to each broker that is fit to lead or does so, and 0 for the others.
// A crowded machine delays every block as much as a far one.
func (o *Order) distances() []int64 {
	all := make([]int64, len(o.peers))
	for i, p := range o.peers {
		if !o.isVoting(p) || p.id != o.self && o.isLate(p) {
			p.steadySince = o.clock.now()
		} else if p.id == o.core.Leader() || o.steadyFor(p, tenure) {
			if all[i] = 1; p.link != nil {
				all[i] += int64(p.link.delays.usual.Mean)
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
	if o.core.Leader() != o.self || o.core.Complained() || !o.mayNameHeir(tenure) {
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
