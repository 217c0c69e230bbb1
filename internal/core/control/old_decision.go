package control

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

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
