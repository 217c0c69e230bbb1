package control

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Follow moves c past untrusted proofs that members' keys or addresses changed, oldest
// first, and skips those that c already knows. Each needs the admins of 2f+1 members and
// f+1 brokers, under the keys that c knows by then. It needs no block or clock, so an empty
// disk, or a client with only the cluster file, can learn whose signatures to believe.
func Follow(c *identity.Cluster, changes ...*wire.MembersChange) (*identity.Cluster, error) {
	for _, change := range changes {
		if change.GetVersion() <= c.Version() {
			continue
		}
		var err error
		if c, err = follow(c, change); err != nil {
			return nil, fmt.Errorf("change of members in version %d: %w", change.GetVersion(), err)
		}
	}
	return c, nil
}

// PageOfChanges returns as many of the first proofs as fit in so many bytes.
func PageOfChanges(changes []*wire.MembersChange, room int) []*wire.MembersChange {
	for i, change := range changes {
		if room -= proto.Size(change) + framing; room < 0 {
			return changes[:i:i]
		}
	}
	return changes
}

func follow(c *identity.Cluster, change *wire.MembersChange) (*identity.Cluster, error) {
	p, err := openProposal(c, change)
	if err != nil {
		return nil, err
	}
	// An approver may have been revoked since the lock. The confirmations show that it counted then.
	members := map[wire.MemberID]bool{}
	for _, r := range append(p.approvals, p.Request) {
		if r.Peer.Roles.Has(identity.Admin) && c.Votes(r.Peer.Member) {
			members[r.Peer.Member] = true
		}
	}
	if len(members) < c.Quorum() {
		return nil, fmt.Errorf("approved by %d members, not %d", len(members), c.Quorum())
	}
	confirmations := slices.DeleteFunc(p.confirming(change.GetConfirmations()), func(s *wire.Signed) bool {
		return c.Open(DomainConfirmation, s, new(wire.Approve)) != nil
	})
	if len(confirmations) < c.Witnesses() {
		return nil, fmt.Errorf("confirmed by %d brokers, not %d", len(confirmations), c.Witnesses())
	}
	next, err := succeed(c, p.next())
	if err == nil && !slices.EqualFunc(p.next().GetMembers(), p.Body.GetPropose().GetNext().GetMembers(), sameContact) {
		return nil, errors.New("its keys and addresses are not those that were approved")
	}
	return next, err
}

// openProposal undoes proposal.signed, and checks every signature.
func openProposal(c *identity.Cluster, signed *wire.MembersChange) (*proposal, error) {
	if max(len(signed.GetApprovals()), len(signed.GetConfirmations())) > c.Roster().Size() {
		return nil, errors.New("more approvals or confirmations than members")
	}
	request, err := c.OpenRequest(signed.GetProposal())
	if err != nil {
		return nil, err
	}
	p := &proposal{Request: request, rebased: signed.GetRebased()}
	if p.next().GetVersion() != signed.GetVersion() {
		return nil, errors.New("the proposal is for another version")
	}
	for _, approval := range signed.GetApprovals() {
		r, err := c.OpenRequest(approval)
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(r.Body.GetApprove().GetProposal(), p.ID[:]) {
			return nil, errors.New("an approval is of another proposal")
		}
		p.approvals = append(p.approvals, r)
	}
	return p, nil
}
