package timing

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
)

// Delays is a broker's links to the voters at one moment.
type Delays struct {
	Now     time.Duration
	Cluster *identity.Cluster
	// Links includes those to brokers that say they do not vote. A hostile leader can keep an honest one from
	// voting, and would so give liars the rank. If quick ones make the limits too short, patience makes up for it.
	Links []*Link
	// VoteTime is what a vote takes at this broker.
	VoteTime time.Duration
}

// Typical is the wait that a quorum's links and disks usually explain.
func (d Delays) Typical() time.Duration { return d.explained(d.Cluster.Quorum(), (*Link).typical) }

func (d Delays) worst() time.Duration { return d.explained(d.Cluster.Quorum(), (*Link).worst) }

// Granted is the wait that every honest follower allows. Liars may look quick to
// followers and slow from here, so only f+1 brokers' delay is sure to be.
func (d Delays) Granted() time.Duration { return d.explained(d.Cluster.Witnesses(), (*Link).typical) }

// Lead is the usual round trip to a quorum, with its queues.
func (d Delays) Lead() time.Duration { return d.ranked(d.Cluster.Quorum(), 0, (*Link).typicalTrip) }

// Distance is the round trip to a quorum, with no queue in it.
func (d Delays) Distance() time.Duration {
	return d.ranked(d.Cluster.Quorum(), 0, func(l *Link, _ time.Duration) time.Duration { return l.quickest })
}

func (d Delays) explained(rank int, of func(*Link, time.Duration) time.Duration) time.Duration {
	return d.ranked(rank, explained(0, d.VoteTime), of)
}

// ranked returns a measure of the broker with that rank among the fastest, or this one's own if that is more. Without
// so many, it takes the slowest there is. At a quorum's rank, f liars cannot raise it above that of an honest broker.
func (d Delays) ranked(rank int, own time.Duration, of func(*Link, time.Duration) time.Duration) time.Duration {
	all := append(make([]time.Duration, 0, identity.MaxSeats), own)
	for _, l := range d.Links {
		if len(l.samples) > 0 {
			all = append(all, of(l, d.Now))
		}
	}
	slices.Sort(all)
	return max(own, all[min(len(all), rank)-1])
}
