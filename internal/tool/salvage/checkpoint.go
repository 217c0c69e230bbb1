package salvage

import (
	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

// provenCheckpoint returns the highest checkpoint that f+1 brokers hold or have signed for, or nil.
func (h *History) provenCheckpoint(known *identity.Cluster) *datadir.Snapshot {
	holders, terms, backers := map[control.Checkpoint]*datadir.View{}, map[control.Checkpoint]uint64{}, recovery.Backers{}
	for _, f := range h.folders {
		for _, height := range f.Checkpoints() {
			snapshot, err := f.ReadCheckpoint(height)
			if err != nil {
				continue
			}
			if holders[snapshot.Checkpoint] == nil {
				holders[snapshot.Checkpoint] = f
				if ordering, err := state.ControlOf(h.genesis, snapshot.State); err == nil {
					known, terms[snapshot.Checkpoint] = latestKeys(known, ordering), ordering.Term()
				}
			}
			backers.Add(snapshot.Checkpoint, f.Label.Member)
		}
	}
	for _, f := range h.folders {
		for record, err := range order.Certified(f.Votes, 1) {
			if err == nil { // else replay tells of it, if it matters
				backers.AddReports(known, record.GetBlock())
				h.noteRecovery(known, record)
			}
		}
	}

	var best *datadir.Snapshot
	for checkpoint, holder := range holders {
		h.givenUp[checkpoint] = h.isGivenUp(checkpoint.Height, terms[checkpoint])
		// One of an old term at the very height of a recovery's first block may be of either history.
		stands := !h.isGivenUp(checkpoint.Height+1, terms[checkpoint])
		if stands && len(backers[checkpoint]) >= known.Witnesses() && (best == nil || checkpoint.Height > best.Height) {
			if snapshot, err := holder.ReadCheckpoint(checkpoint.Height); err == nil && snapshot.Checkpoint == checkpoint {
				best = snapshot
			}
		}
	}
	return best
}

// latestKeys follows the changes of keys in a checkpoint. They prove themselves, even if it is not proved.
func latestKeys(known *identity.Cluster, ordering *control.State) *identity.Cluster {
	if next, err := control.Follow(known, ordering.MembersChanges()...); err == nil {
		return next
	}
	return known
}
