package state

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// checkTrailer refuses what the format has a place for, and the rules do not.
func checkTrailer(env group.Env, b *batch.Batch) *wire.Refusal {
	t, events := b.Trailer, b.Events
	if t == nil {
		return nil
	}
	if !b.KnownUnder(env.Cluster) || len(t.Counts) > 0 || len(t.Commit) > 0 || t.Packed {
		return wire.Refuse(wire.Refusal_INVALID, "the batch's trailer asks for what the rules do not have")
	}
	for _, r := range t.Runs {
		if slices.ContainsFunc(events[:r.Events], func(item batch.Item) bool { return item.Lane != r.Lane }) {
			return wire.Refuse(wire.Refusal_INVALID, "a run has an event of another lane")
		}
		events = events[r.Events:]
	}
	return nil
}
