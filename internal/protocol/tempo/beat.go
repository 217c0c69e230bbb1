// Package tempo holds the rules of the cluster's one beat. It has no loop, clock or connection.
//
// A batch, a bundle and a block each cost much the same whatever they hold, so all are worth spacing. An event that
// waited for each in turn would wait three times. So steady producers seal on the beat, each relay marks the bundle
// that ends its beat, a broker reports once it has synced those, and the leader proposes at a quorum of such reports.
//
// Brokers keep a common clock by [Midpoint], and the beats fall at its multiples of a common [Length]. Relays take both
// from the median of their statuses. Nothing but cost and delay rests on any of it. See journal/decisions/one-beat.md.
package tempo

import (
	"slices"
	"time"
)

// Beat is the cluster's beat as one process knows it. A beat is named by the common clock's reading at it.
type Beat struct {
	Length time.Duration
	// Zero is the time here at which the common clock read zero.
	Zero time.Time
}

// Clock reads the common clock.
func (b Beat) Clock(now time.Time) time.Duration { return now.Sub(b.Zero) }

// Last returns the latest beat that is not after a time.
func (b Beat) Last(now time.Time) time.Duration {
	clock := b.Clock(now)
	return clock - (clock%b.Length+b.Length)%b.Length
}

// At returns when a beat falls.
func (b Beat) At(beat time.Duration) time.Time { return b.Zero.Add(beat) }

// Reading bounds how far a peer's clock is ahead of a broker's uptime. The peer read it at some moment of a round trip.
type Reading struct{ Least, Most time.Duration }

// Midpoint returns how far a broker should set its clock ahead of its uptime, given how far it is now, and a Reading of each
// of so many voters that has given one. It leaves out the f highest and the f lowest, so the result lies between honest
// clocks, and each round halves the spread of those. A Reading that allows the present value counts as that, so queues move nothing.
func Midpoint(ahead time.Duration, readings []Reading, voters, faulty int) time.Duration {
	all := slices.Repeat([]time.Duration{ahead}, max(voters, len(readings), 2*faulty+1))
	for i, r := range readings {
		all[i] = min(max(ahead, r.Least), r.Most)
	}
	slices.Sort(all)
	low, high := all[faulty], all[len(all)-1-faulty]
	return low + (high-low)/2
}
