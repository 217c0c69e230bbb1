package control

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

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

// noteRecovery looks at a block before it is applied.
func (s *State) noteRecovery(b *Block) {
	if s.cluster.Rules() < identity.ThirdRules || !agree.Supersedes(b.Term, s.term) {
		return
	}
	recovery := &wire.Recovery{Height: b.Height, Term: b.Term, KeptUntil: s.time}
	for _, step := range s.steps {
		recovery.KeptUntil = max(recovery.KeptUntil, step.GetFrom())
	}
	kept := s.recoveries[max(len(s.recoveries)+1-keptRecoveries, 0):]
	s.recoveries = append(slices.Clip(kept), recovery)
	s.streams.last = max(s.streams.last, wire.StreamID(s.recoveries.IDFloor()))
}
