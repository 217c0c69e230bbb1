package agree

import "github.com/tallyway/tallylog/internal/format/wire"

// CoverHeights is how far above a synced decision a WRITE may go without a sync of its own. A decision is
// synced with the next ACCEPT, so a busy broker has decided one or two more.
const CoverHeights = MaxInFlight + 4

// Cover is a decided block in a broker's synced log. It stands for any WRITE of the block's own term at the next
// few heights, all of which are of first rounds. So those need no sync, and a broker that restarts casts none of them.
// The zero Cover stands for nothing.
type Cover struct{ Era, Height, Term uint64 }

// CoverOf returns what a decision covers once it is synced.
func CoverOf(decision *Message) Cover {
	if decision.Block.AnyTerm {
		return Cover{}
	}
	return Cover{decision.Certificate.Era, decision.Block.Height, decision.Block.Term}
}

// Covers reports whether a vote may have been sent under this cover or an earlier one.
func (k Cover) Covers(c Claim) bool {
	return k.Height > 0 && c.MayBeCovered() && c.Era == k.Era && c.Term <= k.Term && c.Height <= k.Height+CoverHeights
}

// MayBeCovered reports whether a vote is a WRITE of the fifth rules or later.
func (c Claim) MayBeCovered() bool { return c.Kind == Write && c.Instance != Instance{} }

// SitOut has the core cast no WRITE that an earlier run may have sent and forgotten. It asks for the next term instead.
func (c *Core) SitOut(k Cover) { c.forgotten = k }

func (c *Core) sitsOut(kind wire.Vote_Kind, height uint64) bool {
	return c.forgotten.Covers(Claim{Instance: c.instance, Kind: kind, Height: height, Term: c.term})
}
