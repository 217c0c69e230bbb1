package fetch

import (
	"slices"

	"github.com/tallyway/tallylog/internal/evidence"
	"github.com/tallyway/tallylog/internal/proof"
	"github.com/tallyway/tallylog/internal/wire"
)

// conviction is a source that signed for a false running hash.
type conviction struct {
	source *source
	// evidence is nil if the witnesses' heads are no longer at hand.
	evidence *wire.Evidence
}

// convict finds the tracks whose signed heads cannot be true, given that truth is
// right up to end. A nil truth stands for the verified head alone.
func (c *cursor) convict(truth *track, end uint64) (convictions []conviction) {
	if truth == nil && !c.anchored {
		return nil
	}
	right := func(offset uint64) proof.Hash {
		if truth == nil {
			return c.verified.Chain
		}
		return *truth.chainAt(offset)
	}
	for _, t := range c.tracks {
		if offset, wrong := t.firstWrong(right, end); wrong {
			convictions = append(convictions, conviction{t.source, c.accuse(t, offset, right(offset))})
		}
	}
	return convictions
}

// firstWrong finds an offset, up to end, at which the track signed for a wrong running hash.
func (t *track) firstWrong(right func(offset uint64) proof.Hash, end uint64) (offset uint64, wrong bool) {
	for i := range t.marks {
		if head := &t.marks[i].head; head.End <= end && head.Chain != right(head.End) {
			return head.End, true
		}
	}
	// The head that covers end may lie past it.
	return end, t.known > end && *t.chainAt(end) != right(end)
}

func (c *cursor) accuse(liar *track, offset uint64, right proof.Hash) *wire.Evidence {
	f := c.fetcher
	head := &wire.FalseHead{Topic: uint32(f.cfg.Topic), Lane: c.number, Offset: offset, Accused: liar.claim(offset)}
	for _, t := range c.tracks {
		if claim := t.claim(offset); claim != nil && proof.Hash(claim.Chain) == right && len(head.Witnesses) < f.witnesses() {
			head.Witnesses = append(head.Witnesses, claim)
		}
	}
	if head.Accused == nil || len(head.Witnesses) < f.witnesses() {
		return nil
	}
	return &wire.Evidence{Broker: uint32(liar.source.id), Lie: &wire.Evidence_Head{Head: head}}
}

// claim shows what the source signed for at an offset, or is nil if it signed for nothing there.
func (t *track) claim(offset uint64) *wire.HeadClaim {
	i := slices.IndexFunc(t.marks, func(m mark) bool { return m.head.End >= offset })
	if i < 0 {
		return nil
	}
	m := t.marks[i]
	claim := &wire.HeadClaim{Chain: m.head.Chain[:], Path: m.path, Root: m.root, OnDemand: m.onDemand}
	if m.head.End == offset {
		return claim
	}
	if m.head.End > t.known {
		return nil
	}
	claim.Chain = slices.Clone(t.chainAt(offset)[:])
	verified := t.cursor.verified.End
	for _, e := range t.entries[offset-verified : m.head.End-verified] {
		claim.Links = evidence.AppendLink(claim.Links, e.Origin, &e.digest)
	}
	return claim
}
