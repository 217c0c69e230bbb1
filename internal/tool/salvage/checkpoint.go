package salvage

import (
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// held is one folder's copy of a checkpoint.
type held struct {
	control.Checkpoint
	folder   *datadir.View
	ordering *control.State
}

func (h *History) heldCheckpoints() (all []*held) {
	for _, f := range h.folders {
		for _, height := range f.Checkpoints() {
			if snapshot, err := f.ReadCheckpoint(height); err == nil {
				if ordering, err := state.ControlOf(h.genesis, snapshot.State); err == nil {
					all = append(all, &held{snapshot.Checkpoint, f, ordering})
				}
			}
		}
	}
	return all
}

// survey reads what the folders tell of recoveries, and returns the checkpoints that f+1 folders hold
// or f+1 brokers have signed for. The two do not add up, since a signer can give its folder another's label.
func (h *History) survey(filed *identity.Chain, doubts control.Recoveries, all []*held) (backed []*held) {
	known, signers := h.followChains(filed, all), recovery.Backers{}
	h.known = known
	for _, c := range all {
		signers.Expect(c.Checkpoint)
		h.noteCheckpoint(c, false)
	}
	keysOf := func(f *datadir.View) *identity.Cluster { return known.In(h.claims[f].era) }
	for _, f := range h.folders {
		for _, seam := range order.Seams(f.Votes) {
			h.noteDecision(f, seam)
		}
		for record, err := range order.Certified(f.Votes, 1) {
			if err == nil { // else replay tells of it, if it matters
				signers.AddReports(keysOf(f), record.GetBlock())
				h.noteDecision(f, record)
			}
		}
		for _, record := range outsideLog(f) {
			signers.AddReports(keysOf(f), record.GetBlock())
		}
	}
	for _, c := range all {
		holders := quorum.Count(all, func(other *held) bool {
			return other.Checkpoint == c.Checkpoint && !other.folder.Label.IsBackup() && known.Votes(other.folder.Label.Member)
		})
		proven := max(holders, len(signers[c.Checkpoint])) >= known.Witnesses()
		if h.noteCheckpoint(c, proven); proven {
			backed = append(backed, c)
		}
	}
	if len(h.folders) > 1 {
		h.floor = doubts.Listed().Term()
		for _, c := range h.claims {
			h.floor = max(h.floor, c.term)
		}
	}
	return backed
}

// provenCheckpoint returns the highest backed checkpoint that no recovery can have given up, or nil.
func (h *History) provenCheckpoint(backed []*held) (best *datadir.Snapshot) {
	for _, c := range backed {
		at := identity.Position{Era: c.ordering.Cluster().Era(), Height: c.Height}
		stands := leadsTo(h.course.End(), at) && !h.disputed(at, c.ordering.Term())
		if stands && (best == nil || c.Height > best.Height) {
			if snapshot, err := c.folder.ReadCheckpoint(c.Height); err == nil && snapshot.Checkpoint == c.Checkpoint {
				best = snapshot
			}
		}
	}
	return best
}

// witnessesOf returns the folders whose chapters, unless forged, are of the history that leads to a state.
func witnessesOf(base *control.State, all []*held) (witnesses []*datadir.View) {
	for _, c := range all {
		term, sameEra := c.ordering.Term(), c.ordering.Cluster().Era().ID == base.Cluster().Era().ID
		if c.Checkpoint == c.folder.Latest() && !c.folder.Label.IsBackup() && sameEra && !agree.Supersedes(max(term, base.Term()), min(term, base.Term())) {
			witnesses = append(witnesses, c.folder)
		}
	}
	return witnesses
}

// doubtFolder says why a folder's latest blocks or checkpoint were of no use, unless the export has passed them.
func (h *History) doubtFolder(f *datadir.View) {
	if height := f.Latest().Height; !h.doubtRecoveries(f) && height > h.Height {
		h.doubt("the folder of %s has a checkpoint of block %d that nothing proves: give the folders of more brokers "+
			"or, if keys were replaced since and you trust this folder, a cluster file of its time", h.nameOf(f), height)
	}
}
