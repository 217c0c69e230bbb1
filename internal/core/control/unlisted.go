package control

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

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
