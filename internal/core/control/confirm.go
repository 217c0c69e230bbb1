package control

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Approvals alone cannot prove that members' keys changed: hostile members can sign
// theirs in secret, for a proposal that was then withdrawn or overtaken. So such a
// proposal is first locked, which is final. Before the fifth rules, brokers confirm that in their reports, under
// the old keys, and the block with f+1 confirmations puts it in force and keeps them.

// DomainConfirmation is the domain of a broker's signature on the wire.Approve of a
// locked proposal.
const DomainConfirmation = identity.DomainConfirmation

// confirmationBytes is the size of that wire.Approve.
const confirmationBytes = 2 + proof.Size

// Confirmation returns what the broker's reports must carry now, which is usually nil.
func (s *State) Confirmation(notary *identity.Notary) *wire.Signed {
	if s.locked == nil || s.AtBoundary() {
		return nil
	}
	return notary.In(s.cluster.Era()).Sign(DomainConfirmation, s.locked.approve())
}

func (p *proposal) approve() *wire.Approve { return identity.Confirmation(p.ID, p.rebased) }

// checkConfirmation checks the one in a broker's report, if there is one.
func checkConfirmation(c *identity.Cluster, broker uint32, confirmation *wire.Signed) error {
	if confirmation == nil {
		return nil
	}
	if confirmation.GetBroker() != broker {
		return errors.New("report has another broker's confirmation")
	}
	return c.Open(DomainConfirmation, confirmation, new(wire.Approve))
}

// confirming returns the confirmations of a proposal among some, one for each broker.
func (p *proposal) confirming(confirmations []*wire.Signed) (kept []*wire.Signed) {
	body := wire.Encode(p.approve())
	for _, c := range confirmations {
		sameBroker := func(other *wire.Signed) bool { return other.GetBroker() == c.GetBroker() }
		if bytes.Equal(c.GetBody(), body) && !slices.ContainsFunc(kept, sameBroker) {
			kept = append(kept, c)
		}
	}
	return kept
}

// confirmedBy returns the confirmations in these reports, or nil unless they are enough
// to put a locked proposal in force.
func (s *State) confirmedBy(reports []*Report) []*wire.Signed {
	if s.locked == nil || s.AtBoundary() {
		return nil
	}
	all := make([]*wire.Signed, len(reports))
	for i, r := range reports {
		all[i] = r.Body.GetConfirmation()
	}
	if kept := s.locked.confirming(all); len(kept) >= s.cluster.Witnesses() {
		return kept
	}
	return nil
}

// enactConfirmed puts the locked proposal in force if a block's reports confirm it.
func (s *State) enactConfirmed(reports []*Report) {
	if confirmations := s.confirmedBy(reports); confirmations != nil {
		change := s.enactLocked()
		change.Confirmations, s.changes = confirmations, append(s.changes, change)
	}
}

func (s *State) enactLocked() *wire.MembersChange {
	p, next := s.locked, s.after(s.locked)
	s.await(next)
	s.enact(p, next)
	s.locked = nil
	return p.signed()
}
