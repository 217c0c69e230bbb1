package timing

import (
	"math"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// A leader that is badly placed resigns to an heir, which a quorum of brokers find clearly nearer.
// All then complain of every term before the heir's next. See journal/decisions/placing-the-leader.md.
const (
	// Tenure is how long a leader must have led, and its heir have voted. Followers ask for half of it.
	Tenure = time.Minute
	// Each term that a broker has led and lost doubles its wait, to about 17 hours.
	maxTermsLost = 10
	// nearerBy is more than round trips differ by within a site.
	nearerBy = 5 * time.Millisecond
	// A machine that keeps stopping its broker delays each block by about delayPerLateness times the lateness of its timers.
	delayPerLateness = 25
	// A leader is crowded if its timers are crowdedLateness late, and quieterBy times as late as those of f+1 others.
	// It resigns once crowded beats lead by crowdedBeats, and then waits longer each time, up to maxEndurance, before it does so again.
	crowdedLateness, quieterBy = 100 * time.Microsecond, 4
	crowdedBeats, maxEndurance = 15, 16 * Tenure
)

// Succession is what a broker knows of terms, for the choice of a better leader.
type Succession struct {
	since time.Duration // when this one began
	heirs uint64        // the term of the last heir that was named
	// A liar can always seem near. So until the last leader to name an heir has its turn again, leaders must be quicker than others.
	strictUntil uint64

	crowded             int           // beats
	resigned, endurance time.Duration // when it last did so for that, and for how long it will not again
}

// Record is how steady one broker has been.
type Record struct {
	since     time.Duration // it has voted in time, and lost no term
	termsLost int
}

// Falter says that the broker is not voting in time.
func (r *Record) Falter(now time.Duration) { r.since = now }

// SteadyFor reports whether it has gone so long without that, doubled for each term that it has lost.
func (r *Record) SteadyFor(now, least time.Duration) bool { return now-r.since >= least<<r.termsLost }

// NewTerm takes the record of the last term's leader.
func (s *Succession) NewTerm(now time.Duration, last *Record) {
	s.since = now
	last.since, last.termsLost = now, min(last.termsLost+1, maxTermsLost)
}

// Age is that of the term.
func (s *Succession) Age(now time.Duration) time.Duration { return now - s.since }

// MakeWay takes the term of an heir that was named, and the one at which the resigning leader has its turn again.
func (s *Succession) MakeWay(term, nextTurn uint64) { s.heirs, s.strictUntil = term, nextTurn }

// Inherited reports whether a term is the last heir's.
func (s *Succession) Inherited(term uint64) bool { return term == s.heirs }

// Strict reports whether a term's leader must be quicker than others.
func (s *Succession) Strict(term uint64) bool { return term < s.strictUntil }

// Far reports whether an heir could be clearly nearer to a quorum.
func (d Delays) Far() bool { return d.Distance() >= nearerBy }

// Heir returns the next term of the broker that gains most, of those that a quorum prefers to this term's leader. There must be f+1,
// so that one of them really is nearer. Each row has a broker's distances by seat, with 0 for the unfit, and the leader's is first.
func Heir(cluster *identity.Cluster, term uint64, rows [][]int64, lateness func(wire.Seat) time.Duration) (best uint64, found bool) {
	leader := cluster.Roster().Leader(term)
	best, most, preferred := term, time.Duration(math.MinInt64), 0
	for next := term + 1; cluster.Roster().Leader(next) != leader; next++ {
		heir, backers, total := cluster.Roster().Leader(next), 0, time.Duration(0)
		for _, row := range rows {
			if min(row[heir], row[leader]) > 0 {
				gain := min(max(time.Duration(row[leader]-row[heir]), -MaxDelay), MaxDelay)
				gain += delayPerLateness * (lateness(leader) - lateness(heir))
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
	return best, preferred >= cluster.Witnesses()
}

// Crowding takes, at each beat, the lateness of this broker's timers and those of the brokers that vote in time. It reports whether
// a leader should resign now. Across sites the next may be far, so there it waits until it may name an heir.
func (s *Succession) Crowding(d Delays, own time.Duration, others []time.Duration, worked, leads bool) (resign bool) {
	quieter := quorum.Count(others, func(lateness time.Duration) bool { return lateness < own/quieterBy })
	if own < crowdedLateness || quieter < d.Cluster.Witnesses() || !worked {
		s.crowded = max(s.crowded-1, 0)
		return false
	}
	s.crowded = min(s.crowded+1, crowdedBeats)
	if s.crowded < crowdedBeats || !leads || d.Far() || d.Now-s.resigned < s.endurance {
		return false
	}
	s.Resigned(d.Now)
	return true
}

// Resigned lengthens the time for which a crowded leader stays.
func (s *Succession) Resigned(now time.Duration) {
	s.resigned, s.endurance = now, loop.Backoff(s.endurance, Tenure, maxEndurance)
}
