package timing

import (
	"math"
	"slices"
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

// Rested reports whether it has lost no term, or none lately. A crowded leader's own endurance is longer.
func (r *Record) Rested(now time.Duration) bool {
	return r.termsLost == 0 || r.SteadyFor(now, Tenure/4)
}

// NewTerm takes the record of the last term's leader.
func (s *Succession) NewTerm(now time.Duration, last *Record) {
	s.since = now
	last.since, last.termsLost = now, min(last.termsLost+1, maxTermsLost)
}

// Age is that of the term.
func (s *Succession) Age(now time.Duration) time.Duration { return now - s.since }

// MakeWay takes the term of an heir that was named, and the one at which the resigning leader has its turn again.
func (s *Succession) MakeWay(term, nextTurn uint64) { s.heirs, s.strictUntil = term, nextTurn }

// PassOn takes the term of a crowded leader's heir, which comes under the usual limits.
func (s *Succession) PassOn(term uint64) { s.heirs = term }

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

// Lags has the lateness of the timers of all voters but one, in the order of their turns after it.
type Lags []time.Duration

// Unfit is the lag of a broker that does not vote in time.
const Unfit = time.Duration(math.MaxInt64)

func (l Lags) under(limit time.Duration) int {
	return quorum.Count(l, func(lag time.Duration) bool { return lag < limit })
}

func (l Lags) crowded(cluster *identity.Cluster, lag time.Duration) bool {
	return lag >= crowdedLateness && l.under(lag/quieterBy) >= cluster.Witnesses()
}

// MayPass reports whether a leader may pass over so many brokers. Each must be late by its own word, or unfit,
// and f+1 must be quieter. So liars that claim to be quiet cannot have the quietest honest broker passed over.
func (l Lags) MayPass(cluster *identity.Cluster, count int) bool {
	return !slices.ContainsFunc(l[:count], func(lag time.Duration) bool {
		return lag < crowdedLateness/quieterBy || l.under(lag) < cluster.Witnesses()
	})
}

// Crowding takes, at each beat, the lateness of this broker's timers. It reports whether a leader should resign now,
// and how many brokers come before the first that is clearly quieter and not crowded itself. Across sites that
// one may be far, so there the leader waits until it may choose by distance.
func (s *Succession) Crowding(d Delays, own time.Duration, others Lags, worked, leads bool) (passed int, resign bool) {
	if !others.crowded(d.Cluster, own) || !worked {
		s.crowded = max(s.crowded-1, 0)
		return 0, false
	}
	s.crowded = min(s.crowded+1, crowdedBeats)
	if s.crowded < crowdedBeats || !leads || d.Far() || d.Now-s.resigned < s.endurance {
		return 0, false
	}
	s.Resigned(d.Now)
	return slices.IndexFunc(others, func(lag time.Duration) bool { return lag < own/quieterBy && !others.crowded(d.Cluster, lag) }), true
}

// Resigned lengthens the time for which a crowded leader stays.
func (s *Succession) Resigned(now time.Duration) {
	s.resigned, s.endurance = now, loop.Backoff(s.endurance, Tenure, maxEndurance)
}
