package identity

import "github.com/tallyway/tallylog/internal/format/wire"

// ClosedBecause is why a cluster awaits reopening, and the way forward.
const ClosedBecause = "a recovery may have lost votes: members must repeat them, and then approve tallylog cluster reopen"

// AwaitsReopening reports whether a recovery may have lost votes, and members have yet to say that they have repeated them.
// The configuration may then allow what they had forbidden. So no event is appended, handled or removed, and few may read.
func AwaitsReopening(c *Cluster) bool {
	return c.era.Terms.GetCloses() && c.Config.GetSettings().GetReopenedIn() != c.era.Serial
}

// Closure is the refusal of work that must wait for the reopening, or nil if the cluster is open.
func Closure(c *Cluster) *wire.Refusal {
	if !AwaitsReopening(c) {
		return nil
	}
	return wire.Refuse(wire.Refusal_AWAITS_REOPENING, "the cluster is closed, since %s", ClosedBecause)
}

// ReadingClosure is Closure for a read. It spares a voter's admin, who must see what was kept, and whose broker has it all anyway.
func ReadingClosure(c *Cluster, p Peer) *wire.Refusal {
	if p.Roles.Has(Admin) && c.Votes(p.Member) {
		return nil
	}
	return Closure(c)
}
