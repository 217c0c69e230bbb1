package agree

import (
	"iter"
	"slices"

	"github.com/tallyway/tallylog/internal/format/quorum"
)

// Bits is a set of a block's eager bundles, which are those that nothing in the block proves to be stored.
// A first round's WRITE says which of them its voter lacks, and WRITEs are a lock only if a quorum lack none of each.
// So what is decided is still on a quorum's disks, though different brokers may lack different bundles.
type Bits uint64

// MaxEager is the most that a block may have.
const MaxEager = 64

// Has reports whether the bundle with an index is in the set.
func (b Bits) Has(index int) bool { return b>>index&1 == 1 }

// short returns the bundles that some of the votes lack, and fewer than need have.
func short(votes []*Vote, need int) (bundles Bits) {
	for _, v := range votes {
		bundles |= v.Lacks
	}
	for rest := bundles; rest != 0; rest &= rest - 1 {
		if one := rest & -rest; quorum.Count(votes, func(v *Vote) bool { return v.Lacks&one == 0 }) >= need {
			bundles &^= one
		}
	}
	return bundles
}

// gainsOn reports whether a vote repeats another with more bundles.
func (v *Vote) gainsOn(earlier *Vote) bool {
	return v.Claim == earlier.Claim && v.Lacks != earlier.Lacks && v.Lacks&^earlier.Lacks == 0
}

// Held says that the broker has now synced more of a block's eager bundles. It repeats its WRITE, which needs no record.
func (c *Core) Held(block *Block, bundles Bits) {
	for r := range c.rounds {
		i := slices.IndexFunc(r.cast, func(m *Message) bool { return m.Vote.Block == block.Hash && m.Vote.Lacks&bundles != 0 })
		if i >= 0 && c.Voting() {
			again := *r.cast[i]
			again.Vote = signLacking(c.cfg.Notary, again.Vote.Claim, again.Vote.Lacks&^bundles)
			r.cast[i] = &again
			c.broadcast(&again)
		}
	}
}

// HeldUp yields each block that a quorum have written, with the bundles for want of which it is not locked.
func (c *Core) HeldUp() iter.Seq2[*Block, Bits] {
	return func(yield func(*Block, Bits) bool) {
		for r := range c.rounds {
			if r.proposal == nil || r.lock != nil || !slices.ContainsFunc(r.writes, func(m *Message) bool { return m != nil && m.Vote.Lacks != 0 }) {
				continue
			}
			votes := slices.DeleteFunc(r.writes.votes(), func(v *Vote) bool { return v.Claim != r.proposal.Vote.Claim })
			if need := c.cfg.Cluster().Quorum(); len(votes) >= need && !yield(r.proposal.Block, short(votes, need)) {
				return
			}
		}
	}
}
