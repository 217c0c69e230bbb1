package salvage

import (
	"math"

	"github.com/tallyway/tallylog/internal/control"
	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/order"
	"github.com/tallyway/tallylog/internal/recovery"
	"github.com/tallyway/tallylog/internal/state"
	"github.com/tallyway/tallylog/internal/store"
)

// provenCheckpoint returns the highest checkpoint that f+1 brokers hold or have signed for, or nil.
func (h *History) provenCheckpoint(known *identity.Cluster) *store.Snapshot {
	holders, backers, lowest := map[store.Checkpoint]*store.View{}, recovery.Backers{}, uint64(math.MaxUint64)
	for _, f := range h.folders {
		for _, height := range f.Checkpoints() {
			snapshot, err := f.ReadCheckpoint(height)
			if err != nil {
				continue
			}
			if holders[snapshot.Checkpoint] == nil {
				holders[snapshot.Checkpoint] = f
				known = h.latestKeys(known, snapshot)
			}
			backers.Add(snapshot.Checkpoint, f.Label.Member)
			lowest = min(lowest, height)
		}
	}
	for _, f := range h.folders {
		for record := range order.Certified(f.Votes, lowest) { // replay tells of errors
			backers.AddReports(known, record.GetBlock())
		}
	}

	var best *store.Snapshot
	for checkpoint, holder := range holders {
		if len(backers[checkpoint]) >= known.Witnesses() && (best == nil || checkpoint.Height > best.Height) {
			if snapshot, err := holder.ReadCheckpoint(checkpoint.Height); err == nil && snapshot.Checkpoint == checkpoint {
				best = snapshot
			}
		}
	}
	return best
}

// latestKeys follows the changes of keys in a checkpoint. They prove themselves, even if it is not proved.
func (h *History) latestKeys(known *identity.Cluster, snapshot *store.Snapshot) *identity.Cluster {
	if ordering, err := state.ControlOf(h.genesis, snapshot.State); err == nil {
		if next, err := control.Follow(known, ordering.MembersChanges()...); err == nil {
			return next
		}
	}
	return known
}
