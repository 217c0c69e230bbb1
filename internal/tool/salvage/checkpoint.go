package salvage

import (
	"slices"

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
func (h *History) survey(known *identity.Cluster, all []*held) (backed []*held) {
	signers := recovery.Backers{}
	for _, c := range all {
		known = latestKeys(known, c.ordering)
		signers.Expect(c.Checkpoint)
	}
	for _, f := range h.folders {
		for _, seam := range order.Seams(f.Votes) {
			h.noteDecision(f, known, seam)
		}
		for record, err := range order.Certified(f.Votes, 1) {
			if err == nil { // else replay tells of it, if it matters
				signers.AddReports(known, record.GetBlock())
				h.noteDecision(f, known, record)
			}
		}
		for _, record := range outsideLog(f) {
			signers.AddReports(known, record.GetBlock())
		}
	}
	for _, c := range all {
		holders := quorum.Count(all, func(other *held) bool { return other.Checkpoint == c.Checkpoint && !other.folder.Label.IsBackup() })
		proven := max(holders, len(signers[c.Checkpoint])) >= known.Witnesses()
		if h.noteCheckpoint(c, proven); proven {
			backed = append(backed, c)
		}
	}
	h.noteDisputes(all)
	return backed
}

// provenCheckpoint returns the highest backed checkpoint that no recovery can have given up, or nil.
func (h *History) provenCheckpoint(backed []*held) (best *datadir.Snapshot) {
	for _, c := range backed {
		// One of an old term at the very height of a recovery's first block may be of either history.
		stands := h.guides(c.folder, 0) && h.ruling(c.Height, c.ordering.Term()) == nil && !h.disowns(c.ordering)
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
		term := c.ordering.Term()
		if c.Checkpoint == c.folder.Latest() && !c.folder.Label.IsBackup() && !agree.Supersedes(max(term, base.Term()), min(term, base.Term())) {
			witnesses = append(witnesses, c.folder)
		}
	}
	return witnesses
}

// doubtCheckpoint says why a folder's latest checkpoint was of no use, unless the export has passed it.
func (h *History) doubtCheckpoint(f *datadir.View, all []*held) {
	height := f.Latest().Height
	if i := slices.IndexFunc(all, func(c *held) bool { return c.folder == f && c.Height == height }); i >= 0 {
		if c := h.ruling(height-1, all[i].ordering.Term()); c != nil {
			h.doubtCut(f, c)
			return
		} else if height > h.Height && h.disowns(all[i].ordering) {
			h.doubtDisowned()
			return
		}
	}
	if height > h.Height {
		h.doubt("the folder of %s has a checkpoint of block %d that nothing proves: give the folders of more brokers", h.nameOf(f), height)
	}
}

// latestKeys follows the changes of keys in a checkpoint. They prove themselves, even if it is not proved.
func latestKeys(known *identity.Cluster, ordering *control.State) *identity.Cluster {
	if next, err := control.Follow(known, ordering.MembersChanges()...); err == nil {
		return next
	}
	return known
}
