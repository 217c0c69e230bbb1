package salvage

import (
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// The blocks and checkpoints that a recovery gave up still prove themselves, may be higher than
// those that stand, and differ from them only in their terms. So any sign of a recovery, proven
// or not, ends what is taken from earlier terms. A forged sign can leave events out, with a doubt
// that names its folder, but cannot put any in.

// cut says that the terms before a recovery have no block from some height on.
type cut struct {
	height, term uint64
	kept         proof.Hash // the block of that height, if known, which may be of an earlier term
	doubt        string     // set unless the cut is proven
}

func (c cut) rulesOut(height, term uint64) bool {
	return c.height <= height && agree.Supersedes(c.term, term)
}

// lineage is what the folders tell of recoveries.
type lineage struct {
	cuts   []cut
	latest uint64                   // the highest term that is proven
	terms  map[*datadir.View]uint64 // the highest that each folder claims
	filed  control.Recoveries       // in the cluster file
}

// ruling returns a cut that rules out a block, and a proven one if there is any, or nil.
func (l *lineage) ruling(height, term uint64) (found *cut) {
	for i, c := range l.cuts {
		if c.rulesOut(height, term) && (found == nil || c.doubt == "") {
			found = &l.cuts[i]
		}
	}
	return found
}

// keeps reports whether a block of an earlier term is the one that a recovery went on with.
func (l *lineage) keeps(claim agree.Claim) bool {
	return !slices.ContainsFunc(l.cuts, func(c cut) bool {
		return c.rulesOut(claim.Height, claim.Term) && (c.height < claim.Height || c.kept != claim.Block)
	})
}

// guides reports whether a folder's blocks and checkpoints of a term may be taken. Only a
// folder that has been through the latest recovery knows which earlier ones that kept.
func (l *lineage) guides(f *datadir.View, term uint64) bool {
	return !agree.Supersedes(l.latest, max(l.terms[f], term))
}

// disowns reports whether the cluster file rules out a state.
func (l *lineage) disowns(ordering *control.State) bool {
	height := ordering.Height()
	if agree.Supersedes(l.filed.Term(), l.latest) {
		height++ // the recovery may have decided a locked block before the first that the file names
	}
	return gaveUp(l.filed, ordering, height)
}

// gaveUp reports whether a cluster file's recoveries gave up a block of a state's history.
// A file may lack those before the fourth rules.
func gaveUp(filed control.Recoveries, ordering *control.State, height uint64) bool {
	if filed.Equal(filed.Named()) {
		return filed.GaveUp(ordering.Recoveries().Signed(), height)
	}
	return filed.GaveUp(ordering.Recoveries().Term(), height)
}

// note adds a cut that a folder claims, unless it says nothing new. Proving one takes time.
func (h *History) note(f *datadir.View, c cut, proven func() bool) {
	h.terms[f] = max(h.terms[f], c.term)
	covers := func(known cut) bool { return known.height <= c.height && !agree.Supersedes(c.term, known.term) }
	if !agree.Supersedes(c.term, 0) || slices.ContainsFunc(h.cuts, func(known cut) bool { return known.doubt == "" && covers(known) }) {
		return
	}
	switch {
	case proven():
		h.latest = max(h.latest, c.term)
	case slices.ContainsFunc(h.cuts, covers):
		return
	default:
		c.doubt = fmt.Sprintf("the folder of %s tells of a recovery by block %d that nothing proves, so blocks that it may have given up "+
			"are left out: give the folders of more brokers, or leave that one out", h.nameOf(f), c.height)
	}
	h.cuts = append(h.cuts, c)
}

// noteDecision looks at a record of a folder's votes.
func (h *History) noteDecision(f *datadir.View, keys *identity.Cluster, record *wire.Agreement) {
	if claim, err := agree.Peek(record); err == nil && claim.Kind == agree.Accept {
		h.note(f, cut{height: claim.Height, term: claim.Term, kept: claim.Block}, func() bool {
			m, err := agree.Open(keys, &wire.Agreement{Certificate: record.GetCertificate()}, nil)
			return err == nil && m.Certificate.Claim == claim
		})
	}
}

// noteCheckpoint finds the recoveries whose votes a folder has trimmed, or never had.
func (h *History) noteCheckpoint(c *held, backed bool) {
	proven := func() bool { return backed }
	for _, r := range c.ordering.Recoveries() {
		h.note(c.folder, cut{height: r.GetHeight(), term: r.GetTerm()}, proven)
	}
	h.note(c.folder, cut{height: c.Height, term: c.ordering.Term()}, proven)
}

// noteDisputes ends the earlier terms where a folder of the latest history has gone on past an earlier
// recovery's cut. Either that recovery was itself given up or the folder is forged, and nothing tells which.
func (h *History) noteDisputes(checkpoints []*held) {
	dispute := func(f *datadir.View, height, term uint64) {
		overruled := func(c cut) bool { return c.rulesOut(height-1, term) && !agree.Supersedes(h.latest, c.term) }
		if height == 0 || !h.guides(f, 0) || slices.ContainsFunc(h.cuts, overruled) {
			return
		}
		for _, c := range h.cuts {
			if c.rulesOut(height-1, term) {
				h.cuts = append(h.cuts, cut{height: c.height, term: h.latest, doubt: fmt.Sprintf(
					"the folder of %s does not follow the recovery at block %d, so blocks from there are left out: "+
						"leave out that folder, or those of that recovery", h.nameOf(f), c.height)})
			}
		}
	}
	for _, c := range checkpoints {
		dispute(c.folder, c.Height, c.ordering.Term())
	}
	for _, f := range h.folders {
		for record, err := range order.Certified(f.Votes, 1) {
			if err != nil {
				break // replay tells of it, if it matters
			}
			if claim, err := agree.Peek(record); err == nil && claim.Kind == agree.Accept {
				dispute(f, claim.Height, claim.Term)
			}
		}
	}
}

// doubtCut says why a folder's blocks are left out.
func (h *History) doubtCut(f *datadir.View, c *cut) {
	if c.doubt != "" {
		h.doubt("%s", c.doubt)
	} else {
		h.doubt("the folder of %s holds blocks that a recovery gave up, so their events are left out: export it by itself to read them", h.nameOf(f))
	}
}

func (h *History) doubtDisowned() {
	h.doubt("the cluster file names a recovery that may have given up later blocks in these folders, so their events are left out: " +
		"give a folder from after it, or export one folder by itself to read them")
}
