package verify

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

// Conviction is a broker that signed for a false running hash.
type Conviction struct {
	Broker wire.Seat
	// Evidence is nil if the witnesses' heads are no longer at hand.
	Evidence *wire.Evidence
}

// convict finds the copies whose signed heads cannot be true, given that truth is
// right up to end. A nil truth stands for the verified head alone.
func (l *Lane) convict(truth *Copy, end uint64) (convictions []Conviction) {
	if truth == nil && !l.anchored {
		return nil
	}
	right := func(offset uint64) proof.Hash {
		if truth == nil {
			return l.verified.Chain
		}
		return *truth.chainAt(offset)
	}
	for _, c := range l.copies {
		if offset, wrong := c.firstWrong(right, end); wrong {
			convictions = append(convictions, Conviction{c.broker, l.accuse(c, offset, right(offset))})
		}
	}
	return convictions
}

// firstWrong finds an offset, up to end, at which the copy signed for a wrong running hash.
func (c *Copy) firstWrong(right func(offset uint64) proof.Hash, end uint64) (offset uint64, wrong bool) {
	for i := range c.claims {
		if head := &c.claims[i].head; head.End <= end && head.Chain != right(head.End) {
			return head.End, true
		}
	}
	// The head that covers end may lie past it.
	return end, c.known > end && *c.chainAt(end) != right(end)
}

func (l *Lane) accuse(liar *Copy, offset uint64, right proof.Hash) *wire.Evidence {
	head := &wire.FalseHead{Topic: uint32(l.id.Topic), Lane: l.id.Number, Offset: offset, Accused: liar.claim(offset)}
	for _, c := range l.copies {
		if claim := c.claim(offset); claim != nil && proof.Hash(claim.Chain) == right && len(head.Witnesses) < l.witnesses {
			head.Witnesses = append(head.Witnesses, claim)
		}
	}
	if head.Accused == nil || len(head.Witnesses) < l.witnesses {
		return nil
	}
	return &wire.Evidence{Broker: uint32(liar.broker), Lie: &wire.Evidence_Head{Head: head}}
}

// claim shows what the broker signed for at an offset, or is nil if it signed for nothing there.
func (c *Copy) claim(offset uint64) *wire.HeadClaim {
	i := slices.IndexFunc(c.claims, func(m Claim) bool { return m.head.End >= offset })
	if i < 0 {
		return nil
	}
	m := c.claims[i]
	claim := &wire.HeadClaim{Chain: m.head.Chain[:], Path: m.path, Root: m.root, OnDemand: m.onDemand}
	if m.head.End == offset {
		return claim
	}
	if m.head.End > c.known {
		return nil
	}
	claim.Chain = slices.Clone(c.chainAt(offset)[:])
	verified := c.lane.verified.End
	for _, e := range c.entries[offset-verified : m.head.End-verified] {
		claim.Links, claim.Heights = evidence.AppendLink(claim.Links, e.Origin, &e.digest), delivery.AppendHeight(claim.Heights, e.Origin)
	}
	return claim
}
