package identity

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// DomainConfirmation is the domain of a broker's signature on the Confirmation of a locked proposal.
const DomainConfirmation Domain = "tallylog/confirmation/1"

// Confirmation is what brokers sign of a proposal that is final. No admin has signed a rebased configuration, so it covers that too.
func Confirmation(proposal RequestID, rebased *wire.Cluster) *wire.Approve {
	if rebased != nil {
		proposal = proof.Sum(proof.KindCluster, proposal[:], wire.Encode(rebased))
	}
	return &wire.Approve{Proposal: proposal[:]}
}

// followChange takes the admins of a quorum of members, unless they have voted for the change of which this is a step,
// and brokers of the cluster's own era. So a change that a recovery gave up counts for nothing after it.
func (c *Cluster) followChange(change *wire.MembersChange) (*Cluster, error) {
	if change.GetVersion() <= c.Stage().Version {
		return c, nil
	} else if Restates(change) {
		return c.followRestatement(change)
	}
	proposal, approvals, err := c.OpenChange(change)
	if err != nil {
		return nil, err
	}
	// An approver may have been revoked since the lock. The confirmations show that it counted then.
	admins, approved := map[wire.MemberID]bool{}, proposal.Body.GetPropose().GetNext()
	for _, r := range append(approvals, proposal) {
		if r.Peer.Roles.Has(Admin) && c.Votes(r.Peer.Member) {
			admins[r.Peer.Member] = true
		}
	}
	step := change.Proposal == nil && c.roster.Changing()
	if step {
		approved = c.Stepped()
	} else if len(admins) < c.Quorum() {
		return nil, fmt.Errorf("approved by %d members, not %d", len(admins), c.Quorum())
	}
	config := cmp.Or(change.Rebased, approved)
	if err := c.checkConfirmed(change, max(c.Rules(), RulesOf(config)), Confirmation(proposal.ID, change.Rebased)); err != nil {
		return nil, err
	}
	if !slices.EqualFunc(config.GetMembers(), approved.GetMembers(), SameContact) && (!step || !differsOnlyInParticipants(config.GetMembers(), approved.Members)) {
		return nil, errors.New("its keys and addresses are not those that were approved")
	}
	next, err := c.Succeed(config)
	if err != nil {
		return nil, err
	}
	// An expulsion may have outlived a step.
	if out := c.Expelled(next); !bytes.Equal(config.Roster, approved.Roster) && (step || out == wire.NoMember || !approved.Members[out].Left) {
		return nil, errors.New("its roster is not the one that was approved")
	} else if step {
		return next, nil
	}
	return next, c.CheckVote(next)
}

func (c *Cluster) checkConfirmed(change *wire.MembersChange, rules Rules, locked *wire.Approve) error {
	if rules >= FifthRules {
		var header wire.BlockHeader
		if wire.Decode(change.Header, &header) != nil || !bytes.Equal(header.NextRoster, locked.Proposal) {
			return errors.New("it is not confirmed by the header of a block")
		}
		_, err := c.accepted(change.Confirmations, proof.Sum(proof.KindHeader, change.Header))
		return err
	}
	return c.checkSigned(DomainConfirmation, change, locked, c.Witnesses())
}

// checkSigned requires that so many brokers have signed one body, among a change's confirmations.
func (c *Cluster) checkSigned(domain Domain, change *wire.MembersChange, body *wire.Approve, needed int) error {
	brokers, confirmed := map[uint32]bool{}, wire.Encode(body)
	for _, signed := range change.Confirmations {
		if bytes.Equal(signed.GetBody(), confirmed) && c.Open(domain, signed, new(wire.Approve)) == nil {
			brokers[signed.Broker] = true
		}
	}
	if len(brokers) < needed {
		return fmt.Errorf("confirmed by %d brokers, not %d", len(brokers), needed)
	}
	return nil
}

// BeforeEras reports whether a change was made before the fifth rules, when a recovery left no certificate.
func BeforeEras(change *wire.MembersChange) bool {
	return len(change.GetHeader()) == 0 && !Restates(change)
}

// OpenChange checks the admins' signatures in a change, which may still be open. They may be from before a recovery.
// A step's proposal is the zero Request.
func (c *Cluster) OpenChange(change *wire.MembersChange) (proposal *Request, approvals []*Request, err error) {
	if max(len(change.GetApprovals()), len(change.GetConfirmations())) > c.roster.Size() {
		return nil, nil, errors.New("more approvals or confirmations than members")
	}
	if change.GetProposal() == nil && change.GetRebased() != nil {
		proposal = &Request{}
	} else if proposal, err = c.OpenKeptRequest(change.GetProposal()); err != nil {
		return nil, nil, err
	}
	if cmp.Or(change.Rebased, proposal.Body.GetPropose().GetNext()).GetVersion() != change.Version {
		return nil, nil, errors.New("the proposal is for another version")
	}
	for _, signed := range change.Approvals {
		approval, err := c.OpenKeptRequest(signed)
		if err != nil {
			return nil, nil, err
		}
		if !bytes.Equal(approval.Body.GetApprove().GetProposal(), proposal.ID[:]) {
			return nil, nil, errors.New("an approval is of another proposal")
		}
		approvals = append(approvals, approval)
	}
	return proposal, approvals, nil
}

// OpenKeptRequest is OpenRequest for one that was ordered in this era or an ancestor.
func (c *Cluster) OpenKeptRequest(s *wire.SignedRequest) (r *Request, err error) {
	for then := range c.Eras() {
		if r, err = then.OpenRequest(s); !errors.Is(err, ErrSignature) {
			break
		}
	}
	return r, err
}

// Succeed returns the cluster that a proposed configuration makes of c. Topic keys, own groups and revocations
// are each member's own: they are no part of a proposal. Revocations last until no certificate of their time counts.
func (c *Cluster) Succeed(proposed *wire.Cluster) (*Cluster, error) {
	members := len(c.members)
	if RulesOf(proposed) >= FifthRules && c.Rules() > FirstRules { // which hash the words of a refusal
		if members++; c.Rules() >= FifthRules || proposed.GetVersion() > c.Version()+1 {
			members = MaxMembers
		}
	}
	if len(proposed.GetMembers())+len(proposed.GetTopics())+len(proposed.GetGroups()) > members+MaxTopics+MaxGroups {
		return nil, fmt.Errorf("a cluster has at most %d topics and %d groups", MaxTopics, MaxGroups)
	}
	if c.Rules() >= FifthRules && len(proposed.GetOwnGroups()) > 0 {
		return nil, errors.New("a proposal cannot list members' own groups")
	}
	banned := 0
	for id, m := range proposed.GetMembers() {
		if len(m.GetRevoked()) > 0 {
			return nil, fmt.Errorf("a proposal cannot list revoked certificates, as it does for member %.80q", m.GetName())
		}
		if m.GetBanned() && c.Votes(wire.MemberID(id)) {
			banned++
		}
	}
	if banned > c.Faulty() {
		return nil, fmt.Errorf("at most %d members can be banned, or too few admins would be left to change anything", c.Faulty())
	}
	next, err := c.Next(proposed)
	if err != nil {
		return nil, err
	}
	next.inheritTopicKeys(c)
	next.inheritOwnGroups(c)
	return next.Revoking(func(m wire.MemberID) [][]byte {
		if !next.SharesIssuer(c, m) {
			return nil
		}
		return c.Member(m).GetRevoked()
	})
}
