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
func (l *Lane) convict(truth *Copy, end uint64, found *Findings) {
	if truth == nil && !l.anchored {
		return
	}
	right := func(offset uint64) proof.Hash {
		if truth == nil {
			return l.verified.Chain
		}
		return *truth.chainAt(offset)
	}
	for _, c := range l.copies {
		switch offset, above := c.firstWrong(right, end); {
		case above == nil:
		case above.holds():
			found.Liars = append(found.Liars, Conviction{c.broker, l.accuse(c, offset, right(offset))})
		default: // as an honest broker's would be, if it is in another era
			found.Unsigned = append(found.Unsigned, c.broker)
		}
	}
}

// firstWrong finds an offset, up to end, at which the copy claims a wrong running hash. The root is nil if there is none.
func (c *Copy) firstWrong(right func(offset uint64) proof.Hash, end uint64) (offset uint64, above *root) {
	for i := range c.claims {
		if m := &c.claims[i]; m.head.End <= end && m.head.Chain != right(m.head.End) {
			return m.head.End, m.root
		}
	}
	// The head that covers end may lie past it.
	if c.known > end && *c.chainAt(end) != right(end) {
		return end, c.backing
	}
	return 0, nil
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
	i := slices.IndexFunc(c.claims, func(m Claim) bool { return m.head.End >= offset && m.root.holds() })
	if i < 0 {
		return nil
	}
	m := c.claims[i]
	claim := &wire.HeadClaim{Chain: m.head.Chain[:], Path: &wire.Path{Turns: m.turns, Siblings: m.siblings}, Root: m.root.signed, OnDemand: m.root.onDemand}
	if m.head.End == offset {
		return claim
	}
	if m.head.End > c.known {
		return nil
	}
	claim.Chain = slices.Clone(c.chainAt(offset)[:])
	verified := c.lane.verified.End
	for _, e := range c.entries[offset-verified : m.head.End-verified] {
		claim.Links, claim.Heights = evidence.AppendLink(claim.Links, e.origin, &e.digest), delivery.AppendHeight(claim.Heights, e.origin)
	}
	return claim
}
