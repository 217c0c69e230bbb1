package control

import (
	"errors"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Under the third and fourth rules, a recovery stayed within the first era, and left a jump in terms. No broker
// makes one now, but their blocks are replayed, and a member of an earlier release may lead one.

// maxReinstated bounds the lost changes of keys that such a recovery's first block put in force again.
const maxReinstated = 256

// keptRecoveries is more than any client stays out of reach for.
const keptRecoveries = 8

// Recoveries is the last few that a history has been through, oldest first. It is immutable.
type Recoveries []*wire.Recovery

// Term returns that of the latest, or 0.
func (rs Recoveries) Term() uint64 {
	if len(rs) == 0 {
		return 0
	}
	return rs[len(rs)-1].GetTerm()
}

// IDFloor is above every id, epoch and version from before the latest, even those in blocks that
// it gave up. Nobody knows what they reached, so it is the term, which rises by a million for
// each second between two recoveries. It is still exact as a JSON number.
func (rs Recoveries) IDFloor() uint64 { return rs.Term() }

// steady returns what steady time jumped to at the latest, or 0.
func (rs Recoveries) steady() int64 {
	if len(rs) == 0 {
		return 0
	}
	return rs[len(rs)-1].GetSteady()
}

// Outdate reports whether a report was signed before its broker came to the latest. Only the fourth rules can tell.
func (rs Recoveries) Outdate(r *Report) bool {
	return rs.steady() != 0 && r.Body.GetSteady() < rs.steady()
}

// Nothing that was signed in a given-up history may count afterwards. Under the fourth rules a request
// names the latest recovery. A report is dated in steady time, so a recovery's first block moves that past
// all their dates. The block itself must be judged by the old time, so it orders nothing.

// ofOtherHistory reports whether a request was signed for another history than this one.
func (s *State) ofOtherHistory(r *identity.Request) bool {
	return r.Era != s.cluster.Era().ID || s.cluster.Rules() == identity.FourthRules && r.Body.GetRecovery() != s.recoveries.Signed()
}

// opensRecovery reports whether a next block of that term would be such a block.
func (s *State) opensRecovery(term uint64) bool {
	return s.cluster.Rules() == identity.FourthRules && agree.Supersedes(term, s.term)
}

// steadyAfterRecovery is past any report of a given-up history, and any kept request's expiry. Nobody
// knows how long that ran, but the term dates the plan. Twice that date gains on every earlier
// history: even on one that was itself given up, or whose first calendars were years ahead.
func (s *State) steadyAfterRecovery(term uint64) int64 {
	const latest = 1 << 32 // seconds, so that twice as many fit, with decades to spare
	planned := int64(min(term/agree.RecoveryGap, latest)) * int64(time.Second)
	return max(2*planned, s.steady+int64(MaxLifetime+2*maxStep))
}

// fromLostBlocks reports whether a report's signer had gone past this state, in any history.
func (s *State) fromLostBlocks(r *Report) bool {
	return r.Body.GetHeight() > s.height || s.started() && r.Body.GetSteady() > s.steady+int64(maxStep)
}

// checkOpening has the further rules for a recovery's first block.
func (s *State) checkOpening(b *Block) error {
	if s.opensRecovery(b.Term) && (len(b.Requests) > 0 || slices.ContainsFunc(b.Reports, s.fromLostBlocks)) {
		return errors.New("the first block of a recovery has a request, or a report from a later block")
	}
	if len(b.reinstated) > 0 { // only the plan could show that they are the right ones
		return errors.New("block reinstates changes of keys")
	}
	return s.checkOldDecision(b)
}

// leaveOldTime ends a recovery's first block.
func (s *State) leaveOldTime() {
	s.steady = s.recoveries.steady()
	s.used.expire(s.steady)
}

// noteRecovery looks at a block before it is applied.
func (s *State) noteRecovery(b *Block) {
	if rules := s.cluster.Rules(); rules < identity.ThirdRules || rules > identity.FourthRules || !agree.Supersedes(b.Term, s.term) {
		return
	}
	recovery := &wire.Recovery{Height: b.Height, Term: b.Term, KeptUntil: s.time}
	for _, step := range s.steps {
		recovery.KeptUntil = max(recovery.KeptUntil, step.GetFrom())
	}
	if s.opensRecovery(b.Term) {
		recovery.Steady, recovery.Version, recovery.Locked = s.steadyAfterRecovery(b.Term), s.cluster.Version(), s.locked != nil
		recovery.Decided = s.decidedBy(b.oldDecision)
		if len(s.recoveries) == 0 {
			recovery.Unlisted = s.unlisted()
		}
	}
	kept := s.recoveries[max(len(s.recoveries)+1-keptRecoveries, 0):]
	s.recoveries = append(slices.Clip(kept), recovery)
	s.streams.last = max(s.streams.last, wire.StreamID(s.recoveries.IDFloor()))
}

// reinstate follows noteRecovery, whose record then says that the changes were kept.
func (s *State) reinstate(b *Block) {
	for _, encoded := range b.reinstated {
		change := new(wire.MembersChange)
		_ = wire.Decode(encoded, change) // the block's voters checked it
		next, err := Follow(s.cluster, change)
		if err != nil {
			panic("control: a decided block reinstates a change that does not fit: " + err.Error())
		} else if next == s.cluster {
			continue
		}
		p, _ := openProposal(s.cluster, change) // as Follow has
		s.enact(p, next)
		s.changes, s.locked = append(s.changes, change), nil
		recovery := s.recoveries[len(s.recoveries)-1]
		recovery.Version, recovery.Locked = next.Version(), false
	}
}
