package control

import (
	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Follow moves c past untrusted proofs that members' keys or addresses changed, oldest first, and skips those that c already knows.
func Follow(c *identity.Cluster, changes ...*wire.MembersChange) (*identity.Cluster, error) {
	chain, err := identity.NewChain(c).Follow(identity.Links(changes...)...)
	if err != nil {
		return nil, err
	}
	return chain.Cluster(), nil
}

// PageOfChanges returns as many of the first proofs as fit in so many bytes.
func PageOfChanges[T proto.Message](changes []T, room int) []T {
	for i, change := range changes {
		if room -= proto.Size(change) + framing; room < 0 {
			return changes[:i:i]
		}
	}
	return changes
}

// openProposal undoes proposal.signed, and checks every signature.
func openProposal(c *identity.Cluster, signed *wire.MembersChange) (*proposal, error) {
	request, approvals, err := c.OpenChange(signed)
	if err != nil {
		return nil, err
	}
	return &proposal{request, approvals, signed.GetRebased()}, nil
}
