package fetch

import (
	"slices"
	"time"
)

// Patience and thrift are right while all of a group are late. But a group takes a lane from a worker that could have had
// its events from any f+1 brokers, so one that is warned of that asks them all. Then it gets them, or f+1 say that they owe it.

// Insist has every broker send every lane for a time, and vouch for all that is not committed.
func (f *Fetcher) Insist(lasts time.Duration) {
	f.choice.insistUntil = f.loop.Now().Add(lasts)
	for s := f.spare(); s != nil; s = f.spare() {
		f.try(s, warned)
	}
	for _, c := range f.cursors {
		c.alignTracks()
	}
	f.pursueVouchers()
}

// alignTracks has every source send the lane's first uncommitted event, since a group counts only debts of that. One that
// began past it can vouch for none of the lane. One that is far short of it sends what nobody needs, and so owes nothing.
func (c *cursor) alignTracks() {
	for _, t := range slices.Clone(c.tracks) {
		if !t.retired && (!t.coversUncommitted() || t.Known() < c.committed) {
			c.restart(t)
		}
	}
}

func (c *choice) insists(now time.Time) bool { return now.Before(c.insistUntil) }
