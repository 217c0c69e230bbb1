package salvage

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// doubtLostVotes tells of blocks that may have been decided, though no vote log shows them any more.
func (h *History) doubtLostVotes() {
	whole := slices.DeleteFunc(slices.Clone(h.folders), func(f *datadir.View) bool { return f.Votes.MustRejoin() && f.Manifest == nil })
	if len(whole) == 0 {
		h.doubt("every folder's vote log is old or has lost records, so any events after block %d are left out", h.Height)
		return
	}
	// A whole log may be a laggard's, but then a member that went further still has the bundles.
	for _, f := range slices.Concat(h.folders, h.stores) {
		doubted := !f.Label.IsStore() && f.Latest().Height > h.Height // for its checkpoint
		if !doubted && f.Manifest == nil && !anyOf(whole, f.Label.Member) && slices.ContainsFunc(f.Loose(), h.unordered) {
			h.doubt("%s holds events that no block up to %d orders, and its vote log is old, damaged or not given, so they are left out", h.nameOf(f), h.Height)
		}
	}
}

func (h *History) unordered(ref batch.Ref) bool {
	return !h.ordering.Streams().Passed(ref) && h.mayHaveEvents(ref)
}
