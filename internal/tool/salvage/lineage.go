package salvage

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// The blocks and checkpoints that a recovery gave up still prove themselves, and may be higher than those that
// stand. So an export follows the latest era that anything proves. A sign of a later recovery that nothing
// proves also ends what is taken. A forged one can so leave events out, with a doubt that names its folder, but put none in.

// lineage is what the folders tell of recoveries.
type lineage struct {
	course control.Course
	heard  *identity.Era // the last that any certificate proves
	claims map[*datadir.View]*claim
	// floor is the latest term of the first era that anything claims, if there are several folders. Recoveries
	// of earlier releases left only a jump in terms, which does not show what they kept. So nothing from before one counts.
	floor uint64
}

// claim is the latest era that a folder tells of, its latest term in the first era, and how far it came.
type claim struct {
	era  *identity.Era
	term uint64
	top  uint64 // the height of its latest decision or checkpoint
}

// chainOf returns as much of a folder's chain as holds.
func (h *History) chainOf(f *datadir.View) *identity.Chain {
	var kept wire.Links
	if encoded, _ := f.Votes.Chain(); f.Manifest != nil {
		kept.Links = f.Manifest.Chain
	} else if wire.Decode(encoded, &kept) != nil {
		kept.Links = nil
	}
	chain, _ := identity.NewChain(h.genesis).Follow(kept.Links...)
	return chain
}

// followChains returns the latest keys, and sets the course by the certificates. One folder alone follows only those of eras that it entered.
func (h *History) followChains(filed *identity.Chain, checkpoints []*held) *identity.Cluster {
	var chains []*identity.Chain
	h.heard = filed.Cluster().Era()
	for _, f := range h.folders {
		chain := h.chainOf(f)
		if chain.Cluster().Era().Serial > h.heard.Serial {
			h.heard = chain.Cluster().Era()
		}
		if len(h.folders) == 1 {
			chain = h.enteredBy(f, chain, checkpoints)
		}
		chains, h.claims[f] = append(chains, chain), &claim{era: chain.Cluster().Era()}
	}
	slices.SortStableFunc(chains, func(a, b *identity.Chain) int { return a.Cluster().Stage().Compare(b.Cluster().Stage()) })
	trust := identity.TrustChain(filed)
	for _, chain := range chains {
		_ = trust.Follow(chain.Since(trust.Chain().Cluster().Stage())...) // what is left is a claim
	}
	for _, c := range checkpoints {
		_ = trust.Follow(identity.Links(c.ordering.MembersChanges()...)...) // they prove themselves, even if it is not proved
	}
	if h.course = control.CourseOf(trust.Chain(), trust.Cluster().Era()); len(chains) == 1 {
		h.course = control.CourseOf(chains[0], chains[0].Cluster().Era())
	}
	return trust.Cluster()
}

// enteredBy cuts a folder's chain before the eras of which it has no block.
func (h *History) enteredBy(f *datadir.View, chain *identity.Chain, checkpoints []*held) *identity.Chain {
	var entered uint64
	for _, c := range checkpoints {
		entered = max(entered, c.ordering.Cluster().Era().Serial)
	}
	for record, err := range h.certified(f, 1) {
		if entered >= chain.Cluster().Era().Serial {
			break
		}
		if c, malformed := agree.Peek(record); err == nil && malformed == nil { // replay tells of damage
			entered = max(entered, c.Era)
		}
	}
	return chain.Through(entered)
}

// noteCheckpoint finds the recoveries whose certificates or votes a folder has lost.
func (l *lineage) noteCheckpoint(c *held, backed bool) {
	era, own := c.ordering.Cluster().Era(), l.claims[c.folder]
	if own.top = max(own.top, c.Height); era.Serial > own.era.Serial {
		own.era = era
	} else if era.Parent == nil {
		own.term = max(own.term, c.ordering.Term())
	}
	if backed && era.Serial > l.course.End().Serial {
		l.course = control.CourseOf(identity.NewChain(c.ordering.Cluster()), era)
	}
}

// noteDecision looks at a record of a folder's votes.
func (l *lineage) noteDecision(f *datadir.View, record *wire.Agreement) {
	if c, err := agree.Peek(record); err == nil && c.Kind == agree.Accept {
		own := l.claims[f]
		if own.top = max(own.top, c.Height); c.Era == 0 {
			own.term = max(own.term, c.Term)
		}
	}
}

// disputed reports whether a recovery that no certificate proves may have given up a block of some term.
func (l *lineage) disputed(p identity.Position, term uint64) bool {
	for _, c := range l.claims {
		if c.era.Serial > max(l.course.End().Serial, p.Era.Serial) && !leadsTo(c.era, p) {
			return true
		}
	}
	return p.Era.Parent == nil && agree.Supersedes(l.floor, term)
}

// leadsTo lets a block pass the cut of a mixed era, whose doubt is of what the floor leaves out.
func leadsTo(era *identity.Era, p identity.Position) bool {
	return era.Judge(p) == identity.Kept || era.Term != 0 && p.Era.Parent == nil && p.Height <= control.Decidable(era)
}

// doubtRecoveries says why a folder's latest blocks were left out, if a recovery is the cause. It reports whether it is.
func (h *History) doubtRecoveries(f *datadir.View) bool {
	own := h.claims[f]
	top := identity.Position{Era: own.era, Height: own.top}
	switch {
	case own.era.Serial > h.course.End().Serial:
		h.doubt("the folder of %s tells of a recovery that nothing proves, so blocks that it may have given up are left out: "+
			"give the folders of more brokers, or leave that one out", h.nameOf(f))
	case h.Cluster.Era().Parent == nil && agree.Supersedes(h.floor, own.term):
		h.doubt("the folder of %s is from before a recovery by an earlier release, which may have given up its blocks, so "+
			"their events are left out: export it by itself to read them", h.nameOf(f))
	case h.Cluster.Era().Parent == nil && agree.Supersedes(h.floor, h.ordering.Term()):
		h.doubt("the folder of %s tells of a recovery by an earlier release, and nothing proves a checkpoint from after it: export one folder by itself", h.nameOf(f))
	case own.era.ID != h.course.End().ID && !leadsTo(h.course.End(), top) && (top.Height > h.Height || h.course.End().Judge(top) == identity.Lost):
		h.doubt("the folder of %s holds blocks that a recovery gave up, so their events are left out: export it by itself to read them", h.nameOf(f))
	default:
		return false
	}
	return true
}

// doubtFile tells of the recoveries that the export did not follow.
func (h *History) doubtFile(filed *identity.Era, doubts control.Recoveries) {
	reached := identity.Position{Era: h.Cluster.Era(), Height: h.Height, Term: h.ordering.Doubts().Term()}
	missed := reached.Era.Parent == nil && doubts.Listed().Term() > h.ordering.Recoveries().Term()
	if len(h.folders) == 1 && (missed || filed.Serial > h.course.End().Serial && !leadsTo(filed, reached)) {
		h.doubt("a recovery gave up this folder's last blocks, or may have, so the cluster may no longer have all of these events")
	}
	if reached.Era.Parent == nil && h.ordering.MayBeLostUnlisted(doubts) {
		h.doubt("the cluster file tells that a recovery under version 2 of the rules may have given up some of these events, and those " +
			"rules kept no record of which: give a folder from after the vote that ended them")
	}
}
