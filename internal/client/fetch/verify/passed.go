package verify

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
)

// maxPassed is a few blocks of a busy lane.
const maxPassed = 256

// passed is what is left of the last verified events while some copy has yet to send them. Nothing rests
// on the bytes that a spare source sends after f+1 others, so those need not be hashed.
type passed struct {
	before lane.Head
	links  []link // up to the verified end
}

type link struct{ digest, chain proof.Hash }

// holds reports whether a head is that of some of the verified events.
func (p *passed) holds(h lane.Head) bool {
	i := h.End - p.before.End - 1
	return h == p.before || h.End > p.before.End && i < uint64(len(p.links)) && p.links[i].chain == h.Chain
}

// notePassed takes the copy whose events are about to be verified.
func (l *Lane) notePassed(truth *Copy) {
	p, from := &l.passed, truth.known
	for _, c := range l.copies {
		if c.known+maxPassed >= truth.known {
			from = min(from, c.known)
		}
	}
	if len(p.links) == 0 || from >= l.verified.End {
		from = max(from, l.verified.End)
		p.before, p.links = lane.Head{End: from, Chain: *truth.chainAt(from)}, p.links[:0]
	} else if from > p.before.End {
		n := from - p.before.End
		p.before = lane.Head{End: from, Chain: p.links[n-1].chain}
		p.links = slices.Delete(p.links, 0, int(n))
	}
	for i := max(from, l.verified.End) - l.verified.End; i < uint64(len(truth.entries)); i++ {
		p.links = append(p.links, link{truth.entries[i].digest, truth.entries[i].chain})
	}
}

// catchUp takes a part that goes from one verified head to another, and reports whether it was such a one.
func (c *Copy) catchUp(part *Part) bool {
	p := &c.lane.passed
	if !p.holds(c.claimed) || !p.holds(part.head) || part.head.End-c.known != uint64(part.Count()) {
		return false
	}
	for i := c.known - p.before.End; c.receipt != nil && i < part.head.End-p.before.End; i++ {
		c.receipt.Add(&p.links[i].digest)
	}
	c.known, c.base = part.head.End, part.head.Chain
	return true
}
