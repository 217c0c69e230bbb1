package control

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A broker with new keys is out until its operator restarts it with an exported cluster
// file. So no more than f may be out at once. Only a report under
// a new broker key shows that it is back, so a new CA must come with one, unless the old CA stays good.

// changedMembers lists those whose keys, address or stores differ between two configurations.
func changedMembers(c, next *identity.Cluster) (changed []wire.MemberID) {
	for id := range c.Members() {
		if !identity.SameContact(c.Member(id), next.Member(id)) {
			changed = append(changed, id)
		}
	}
	return changed
}

// needsProof reports whether a change is one of the signed chain.
func needsProof(c, next *identity.Cluster) bool { return !identity.SameContacts(c, next) }

// CheckOneMember refuses a next configuration that changes the keys or addresses of several
// members, or one's CA with neither a new broker key nor an overlap.
func CheckOneMember(c, next *identity.Cluster) error {
	changed := changedMembers(c, next)
	if len(changed) > 1 {
		return fmt.Errorf("a proposal may change the keys or address of one member, and this changes those of %d", len(changed))
	}
	for _, id := range changed {
		a, b := c.Member(id), next.Member(id)
		newCA, overlaps := !bytes.Equal(a.Ca, b.Ca), len(b.FormerCa) > 0
		switch {
		case newCA && !overlaps && bytes.Equal(a.BrokerKey, b.BrokerKey) && !c.Participant(id):
			return fmt.Errorf("a new CA for %s needs a new broker key too", a.Name)
		case newCA && overlaps && len(a.FormerCa) > 0:
			return fmt.Errorf("%s must retire its former CA before it changes to another", a.Name)
		case overlaps && (newCA && !bytes.Equal(b.FormerCa, a.Ca) || !newCA && !bytes.Equal(b.FormerCa, a.FormerCa)):
			return fmt.Errorf("the former CA of %s can only be the one that it had last", a.Name)
		}
	}
	return nil
}

// checkMembers refuses a proposal that could leave too few brokers for a quorum.
func (s *State) checkMembers(next *identity.Cluster) *wire.Refusal {
	if s.firstRules() {
		return nil
	}
	if err := CheckOneMember(s.cluster, next); err != nil {
		return wire.Refuse(wire.Refusal_INVALID, "%v", err)
	}
	changed := changedMembers(s.cluster, next)
	if len(changed) > 0 && s.cluster.Rules() >= identity.FourthRules && s.bringsBackCA(next, changed[0]) {
		return wire.Refuse(wire.Refusal_INVALID, "%s has given up that CA, whose revoked certificates could work again: make a new one", next.Member(changed[0]).GetName())
	}
	if len(changed) == 0 || len(s.awaited) < max(s.cluster.Faulty(), 1) {
		return nil
	}
	if seat, votes := s.cluster.SeatOf(changed[0]); !votes || slices.Contains(s.awaited, uint32(seat)) {
		return nil
	}
	first := s.cluster.Broker(wire.Seat(s.awaited[0]))
	return wire.Refuse(wire.Refusal_CONFLICT, "too many brokers have yet to start with their new keys: start that of %s first", first.GetName())
}

// bringsBackCA reports whether next gives a member a CA that it had once and has no longer.
func (s *State) bringsBackCA(next *identity.Cluster, id wire.MemberID) bool {
	key := next.Issuer(id)
	trusts := func(m *wire.Member) bool { return isCA(m.GetCa(), key) || isCA(m.GetFormerCa(), key) }
	return !trusts(s.cluster.Member(id)) && slices.ContainsFunc(s.history, func(change *wire.AppliedChange) bool {
		return slices.ContainsFunc(change.GetBefore().GetMembers(), func(m *wire.Member) bool {
			return m.GetName() == next.Member(id).GetName() && trusts(m)
		})
	})
}

func isCA(ca []byte, key identity.PublicKey) bool {
	other, err := identity.KeyOfCA(ca)
	return err == nil && other == key || bytes.Equal(ca, key[:])
}

// Retired reports whether, by some version, a CA had made way for another after an overlap.
func (s *State) Retired(ca identity.PublicKey, version uint64) bool {
	return slices.ContainsFunc(s.history, func(change *wire.AppliedChange) bool {
		return change.GetAfter().GetVersion() <= version && slices.ContainsFunc(change.GetBefore().GetMembers(), func(m *wire.Member) bool {
			after := identity.Named(change.GetAfter().GetMembers(), m.Name)
			return len(m.FormerCa) > 0 && len(after.GetFormerCa()) == 0 && bytes.Equal(m.Ca, after.GetCa()) && isCA(m.FormerCa, ca)
		})
	})
}

// await notes the brokers that the next configuration gives new keys.
func (s *State) await(next *identity.Cluster) {
	for _, id := range changedMembers(s.cluster, next) {
		seat, votes := s.cluster.SeatOf(id)
		rekeyed := !bytes.Equal(s.cluster.Member(id).GetBrokerKey(), next.Member(id).GetBrokerKey())
		if rekeyed && !s.firstRules() && votes && !slices.Contains(s.awaited, uint32(seat)) {
			s.awaited = append(s.awaited, uint32(seat))
		}
	}
}

// heardFrom notes that the signers of a block's reports have their keys.
func (s *State) heardFrom(reports []*Report) {
	s.awaited = slices.DeleteFunc(s.awaited, func(id uint32) bool {
		return slices.ContainsFunc(reports, func(r *Report) bool { return r.Signed.GetBroker() == id })
	})
}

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
