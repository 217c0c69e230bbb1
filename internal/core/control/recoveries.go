package control

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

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

// Equal reports whether two lists name one history.
func (rs Recoveries) Equal(other Recoveries) bool {
	return slices.EqualFunc(rs, other, func(a, b *wire.Recovery) bool { return proto.Equal(a, b) })
}

// Redecided is how many blocks a recovery may decide again from old locks, ahead of its own first.
// They name the old history, which may have decided others in their place.
const Redecided = 2

// Signed returns the term by which requests name this history. It is 0 unless the
// latest recovery came under the fourth rules, since earlier builds sign none.
func (rs Recoveries) Signed() uint64 {
	if rs.steady() == 0 {
		return 0
	}
	return rs.Term()
}

// Attested returns the term by which roots, heads and answers to queries name this history. Under the fourth rules no
// earlier build signs those, so they name even a recovery from before those.
func (rs Recoveries) Attested(rules identity.Rules) uint64 {
	if rules < identity.FourthRules {
		return 0
	}
	return rs.Term()
}

// Named returns those that signed statements name.
func (rs Recoveries) Named() Recoveries {
	return slices.DeleteFunc(slices.Clone(rs), func(r *wire.Recovery) bool { return r.GetSteady() == 0 })
}

// Follow is the function Follow, but refuses a change that a recovery gave up, which still proves itself.
func (rs Recoveries) Follow(c *identity.Cluster, change *wire.MembersChange) (*identity.Cluster, error) {
	next, err := Follow(c, change)
	if err == nil && next != c && rs.gaveUpChange(change) {
		return nil, errors.New("the change of members is of a history that a recovery gave up")
	}
	return next, err
}

// gaveUpChange takes a proof that has been checked. A version past those that
// a recovery kept takes an approval that names it or a later one.
func (rs Recoveries) gaveUpChange(change *wire.MembersChange) bool {
	return slices.ContainsFunc(rs.Named(), func(r *wire.Recovery) bool {
		kept := change.GetVersion() <= r.GetVersion() || r.GetLocked() && change.GetVersion() == r.GetVersion()+1
		return !kept && ApprovedAfter(change) < r.GetTerm()
	})
}

// ApprovedAfter returns the term of the latest recovery that a change's approvals name.
func ApprovedAfter(change *wire.MembersChange) (term uint64) {
	for _, signed := range slices.Concat(change.GetApprovals(), []*wire.SignedRequest{change.GetProposal()}) {
		var request wire.Request
		_ = wire.Decode(signed.GetBody(), &request) // which Follow has checked
		term = max(term, request.GetRecovery())
	}
	return term
}

// A recovery may decide old locks in the place of lost blocks, and the blocks do not show whether it did. But the old terms
// decided only one block at each height. So a recovery's first block may hold their ACCEPTs for a block that it
// kept, which proves that none was replaced up to there. A leader that leaves them out only leaves those blocks in doubt.

// noteHash takes in a block before it is applied.
func (s *State) noteHash(b *Block) {
	if s.cluster.Rules() > identity.FourthRules {
		s.lastBlocks = nil
	} else if s.cluster.Rules() == identity.FourthRules {
		hash := b.Hash // a copy, so as not to keep the block
		s.lastBlocks = append(slices.Clip(s.lastBlocks[max(len(s.lastBlocks)+1-Redecided, 0):]), hash[:])
	}
}

func (s *State) checkOldDecision(b *Block) error {
	if len(b.oldDecision) > 0 && (!s.opensRecovery(b.Term) || s.decidedBy(b.oldDecision) == 0) {
		return errors.New("block has a decision, and is not a recovery's first or does not follow what the old terms decided by it")
	}
	return nil
}

// decidedBy returns the height of one of the last blocks if these are a quorum's ACCEPTs for it, with no recovery between, or else 0.
func (s *State) decidedBy(encoded []byte) uint64 {
	const fieldsEach = 4 // of a vote, with the one that holds it
	var w wire.Agreement
	if wire.DecodeAtMost(fieldsEach*s.cluster.Roster().Size(), encoded, &w) != nil || len(w.GetCertificate()) == 0 {
		return 0
	}
	m, err := agree.Open(s.cluster, &wire.Agreement{Certificate: w.GetCertificate()}, nil)
	if err != nil {
		return 0
	}
	c := m.Certificate
	kept := slices.ContainsFunc(s.lastBlocks, func(hash []byte) bool { return bytes.Equal(hash, c.Block[:]) })
	if !kept || c.Kind != agree.Accept || agree.Supersedes(c.Term, s.term) {
		return 0
	}
	return c.Height
}

// Before the third rules a recovery was not listed, and left only a jump in the term, which need not be a date.
// Nothing tells what it kept, so whoever judges proofs takes it for one that gave up every block of those rules.

// pastVote makes up for the seconds by which a term's date is taken to be ahead of the blocks that it ends.
const pastVote = 3 * time.Second

// unlisted returns a term that dates the end of the rules under which a recovery may have gone unlisted, or 0 if none can have.
func (s *State) unlisted() uint64 {
	switch {
	case s.cluster.Rules() >= identity.FifthRules && !s.OpensEra(), len(s.recoveries) == 0 && !agree.Supersedes(s.term, 0):
		return 0
	case len(s.recoveries) > 0 && s.recoveries[0].GetSteady() != 0:
		return s.recoveries[0].GetUnlisted()
	case s.cluster.Rules() < identity.ThirdRules:
		return s.term // no statement or file names it yet
	}
	// Either the term shows one, or a recovery under the third rules has wiped out that trace.
	return s.endOfSecondRules()
}

// endOfSecondRules returns a term that dates the vote which ended them, or 0 if there was none.
func (s *State) endOfSecondRules() uint64 {
	for _, change := range s.history {
		if identity.RulesOf(change.GetBefore()) < identity.ThirdRules && identity.RulesOf(change.GetAfter()) >= identity.ThirdRules {
			return agree.TermAt(time.Unix(0, change.GetTime()).Add(pastVote))
		}
	}
	return 0
}

// Doubts returns the recoveries that proofs are judged by.
func (s *State) Doubts() Recoveries { return s.recoveries.WithUnlisted(s.unlisted()) }

// MayBeLostUnlisted reports whether the unlisted recovery among some Doubts may have given up this state.
// It has not if the state has been through the very vote that dates it. A lost history may have had a vote of its own.
func (s *State) MayBeLostUnlisted(doubts Recoveries) bool {
	listed, vote := doubts.Listed(), s.endOfSecondRules()
	return len(listed) < len(doubts) && (s.cluster.Rules() < identity.ThirdRules || vote != 0 && !listed.WithUnlisted(vote).Equal(doubts))
}

// WithUnlisted puts a recovery of height 0 first, unless its term is 0 or the list is full.
// The result is only for judging proofs and evidence.
func (rs Recoveries) WithUnlisted(term uint64) Recoveries {
	if term == 0 || len(rs) >= keptRecoveries {
		return rs
	}
	if len(rs) > 0 {
		term = min(term, rs[0].GetTerm()-1)
	}
	return slices.Concat(Recoveries{&wire.Recovery{Term: term}}, rs)
}

// Listed undoes WithUnlisted.
func (rs Recoveries) Listed() Recoveries {
	if len(rs) > 0 && rs[0].GetHeight() == 0 {
		return rs[1:]
	}
	return rs
}
