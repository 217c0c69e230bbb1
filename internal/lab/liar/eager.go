package liar

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// sendToOne has its relay reach only the gang and the first honest broker, which may lead and propose what all others must pull.
func sendToOne(l *liar, told func()) {
	starved := l.honestVoters()[1:]
	l.filterBundles(told, func(to wire.MemberID) func([]byte) bool {
		return func([]byte) bool { return !slices.Contains(starved, to) }
	})
}

// proposeUnheld, as leader, lists an eager bundle that does not exist. As a follower, it says that it lacks none.
func proposeUnheld(l *liar, told func()) {
	l.tapVotes(func(b ballot) {
		if l.editBlock(b, func(block *wire.Block) {
			if len(block.Eager) > 0 {
				block.Eager[0].Hashes = slices.Clone(block.Eager[0].Hashes)
				block.Eager[0].Hashes[0] ^= 1
			}
		}) {
			told()
		} else if b.Kind == agree.Write && l.signed(b.Agreement) {
			l.sign(b)
		}
		b.send()
	})
}

// denyEager says in each WRITE that it lacks every eager bundle.
func denyEager(l *liar, told func()) {
	l.tapVotes(func(b ballot) {
		if vote := new(wire.Vote); b.MayBeCovered() && !b.isProposal() && l.signed(b.Agreement) && wire.Decode(b.Vote.Body, vote) == nil {
			vote.Lacks = ^uint64(0)
			b.Vote = l.notary().Sign(agree.DomainVote, vote)
			told()
		}
		b.send()
	})
}
