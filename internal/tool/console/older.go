package console

import (
	"context"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
)

// searchPatience bounds one search. It reads every commit on its way, so on a busy topic the longer ones do not finish.
const searchPatience = time.Minute

// reaches are how far back successive searches go, before a last one through all that is kept.
var reaches = []time.Duration{window, 2 * time.Hour, 24 * time.Hour}

// older is what searches have found of the time before a recent list began.
type older[T any] struct {
	found    recent[T]
	searches int // that have finished
	// After a search has failed, the next waits ever longer.
	wait    time.Duration
	retryAt time.Time
}

// meets reports whether no entry can lie between these and the recent ones.
func (o older[T]) meets(r recent[T]) bool { return o.searches > 0 && !o.found.since.Before(r.from) }

// search looks further back than the last one did, if that is due.
func (o older[T]) search(ctx context.Context, h history[T], r recent[T], now time.Time) older[T] {
	if !o.meets(r) {
		o.found, o.searches = recent[T]{}, 0
	}
	if r.since.IsZero() || r.problem != "" || r.cut || o.found.cut || o.searches > len(reaches) || now.Before(o.retryAt) {
		return o
	}
	var from time.Time
	if o.searches < len(reaches) {
		from = now.Add(-reaches[o.searches])
	}
	ctx, cancel := context.WithTimeout(ctx, searchPatience)
	defer cancel()
	if found := (recent[T]{from: from, since: from}).readOn(ctx, h, now); found.problem == "" {
		return older[T]{found: found, searches: o.searches + 1}
	}
	if o.wait = 4 * max(o.wait, period); ctx.Err() != nil {
		o.wait = max(o.wait, 24*time.Hour) // it cost the brokers all that time, and would again
	}
	o.retryAt = now.Add(o.wait)
	return o
}

// before returns r with these entries ahead of its own.
func (o older[T]) before(r recent[T], timeOf func(T) time.Time) recent[T] {
	if !o.meets(r) || r.cut {
		return r
	}
	r.entries = slices.Concat(o.found.entries[:countBefore(o.found.entries, r.from, timeOf)], r.entries[countBefore(r.entries, r.from, timeOf):])
	r.from, r.cut = o.found.from, o.found.cut
	return r
}

// askOlder makes one search at a time, so as to cost the brokers no more than one command does.
func (c *Console) askOlder(ctx context.Context) {
	for _, g := range c.watchedGroups() {
		known, now := c.snapshot(g)
		rejected := known.olderRejected.search(ctx, history[tallylog.RejectedEvent]{g.Name, c.client.Rejected, rejectionTime}, known.rejected, now)
		moves := known.olderMoves.search(ctx, history[tallylog.LaneMove]{g.Name, c.client.Moves, moveTime}, known.moves, now)
		c.mu.Lock()
		g.olderMoves, g.olderRejected = moves, rejected
		c.mu.Unlock()
	}
}
