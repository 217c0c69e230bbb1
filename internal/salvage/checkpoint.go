package salvage

import (
	"math"

	"github.com/tallyway/tallylog/internal/control"
	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/order"
	"github.com/tallyway/tallylog/internal/proof"
	"github.com/tallyway/tallylog/internal/state"
	"github.com/tallyway/tallylog/internal/store"
	"github.com/tallyway/tallylog/internal/wire"
)

// candidate is a checkpoint that some folder holds, with the brokers that hold it or have signed for it.
type candidate struct {
	holder  *store.View
	backers map[wire.MemberID]bool
}

// provenCheckpoint returns the highest checkpoint that f+1 brokers back, or nil.
func (h *History) provenCheckpoint(known *identity.Cluster) *store.Snapshot {
	candidates, lowest := map[store.Checkpoint]*candidate{}, uint64(math.MaxUint64)
	for _, f := range h.folders {
		for _, height := range f.Checkpoints() {
			snapshot, err := f.ReadCheckpoint(height)
			if err != nil {
				continue
			}
			if candidates[snapshot.Checkpoint] == nil {
				candidates[snapshot.Checkpoint] = &candidate{f, map[wire.MemberID]bool{}}
				known = h.latestKeys(known, snapshot)
			}
			candidates[snapshot.Checkpoint].backers[f.Label.Member] = true
			lowest = min(lowest, height)
		}
	}
	h.countReports(known, candidates, lowest)

	var best *store.Snapshot
	for checkpoint, c := range candidates {
		if len(c.backers) >= known.Witnesses() && (best == nil || checkpoint.Height > best.Height) {
			if snapshot, err := c.holder.ReadCheckpoint(checkpoint.Height); err == nil && snapshot.Checkpoint == checkpoint {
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

// countReports adds the brokers whose signed reports, in the stored blocks, name a candidate.
func (h *History) countReports(keys *identity.Cluster, candidates map[store.Checkpoint]*candidate, from uint64) {
	for _, f := range h.folders {
		for record, err := range order.Certified(f.Votes, from) {
			var block wire.Block
			if err != nil || wire.Decode(record.GetBlock(), &block) != nil {
				continue
			}
			for _, signed := range block.GetReports() {
				var r wire.Report
				_ = wire.Decode(signed.GetBody(), &r) // Open refuses it too
				hash, _ := proof.ToHash(r.GetCheckpointHash())
				c, broker := candidates[store.Checkpoint{Height: r.GetCheckpoint(), Hash: hash}], wire.MemberID(signed.GetBroker())
				if c != nil && !c.backers[broker] && keys.Open(control.DomainReport, signed, &r) == nil {
					c.backers[broker] = true
				}
			}
		}
	}
}
