package tallylog

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// AdmitMember makes the card's member a candidate, which sees every open topic at once, and votes once it has the
// history. It takes any seat that an expulsion left empty. It joins each list of an open topic or its groups that has every voter.
//
// A card with no broker key makes a participant, which joins the same lists and never votes. One change may admit many of those.
func AdmitMember(cards ...Card) Change {
	return Change{apply: func(c *wire.Cluster) error {
		for _, card := range cards {
			if err := identity.Admit(c, config.Card(card).Wire()); err != nil {
				return err
			}
		}
		return nil
	}}
}

// UpdateAllowance changes a participant's.
func UpdateAllowance(participant string, edit func(*Allowance)) Change {
	if edit == nil {
		return needsEdit
	}
	return changeNamed("member", participant, (*wire.Cluster).GetMembers, func(c *wire.Cluster, i int) error {
		allowance := config.AllowanceOf(c.Members[i])
		if allowance == nil {
			return fmt.Errorf("%s is no participant, so the cluster's settings limit it", participant)
		} else if c.Members[i].Left {
			return fmt.Errorf("%s has left the cluster", participant)
		}
		edit((*Allowance)(allowance))
		c.Members[i].Allowance = allowance.Wire()
		return nil
	})
}

// SwapMember is AdmitMember for a candidate that takes a voter's place. That one then leaves as by [RemoveMember].
func SwapMember(card Card, leaver string) Change {
	return changeVoter(leaver, func(c *wire.Cluster, m wire.MemberID) error { return identity.Swap(c, config.Card(card).Wire(), m) })
}

// RemoveMember ends a member's vote and its clients for good, once a quorum of the others have all history. It also
// drops a candidate or participant at once, or closes the seat that an expelled member left empty.
func RemoveMember(member string) Change { return changeVoter(member, identity.Remove) }

// ExpelMember shuts a member out at once and for good. Its seat counts as a fault until it is filled or closed.
func ExpelMember(member string) Change { return changeVoter(member, identity.Expel) }

// SetFaulty changes f, the number of voters that may be hostile, which takes 3f+1 voters.
func SetFaulty(f int) Change {
	return Change{apply: func(*wire.Cluster) error { return nil }}.WithFaulty(f)
}

// WithFaulty has f change in the same step as an admission, swap or removal.
func (c Change) WithFaulty(f int) Change {
	c.faulty = &f
	return c
}

// CancelMemberChange gives up an admission, swap, removal or change of f that is approved and not yet in force.
func CancelMemberChange() Change { return Change{apply: identity.Cancel} }

func changeVoter(name string, edit func(*wire.Cluster, wire.MemberID) error) Change {
	return changeNamed("member", name, (*wire.Cluster).GetMembers, func(c *wire.Cluster, i int) error { return edit(c, wire.MemberID(i)) })
}
