package repair

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// maxDecisionFields is more than an answer full of certificates has.
const maxDecisionFields = 1 << 14

// Decisions gives done, for some heights from one on, the copies of a block that f+1 brokers show. Votes alone
// would not do, since those for a block that a recovery gave up look as good. Any copy's votes may be false.
func (f *Follower) Decisions(from uint64, done func(copies [][]*wire.Agreement)) {
	var shown [][]*wire.Agreement // by peer
	left, witnesses := len(f.keeper.peers), f.cfg.Trust.Cluster().Witnesses()
	for _, p := range f.keeper.peers {
		p.ask(&wire.RepairAsk{Kind: wire.RepairAsk_DECISIONS, Height: from}, func(a answer) {
			var m wire.OrderDecisions
			if left == 0 {
				return
			} else if wire.DecodeAtMost(maxDecisionFields, a.body, &m) == nil {
				shown = append(shown, m.Decisions)
			}
			left--
			// f liars could otherwise have every answer cut short, by being the first.
			if heard := len(f.keeper.peers) - left; heard < f.cfg.Trust.Cluster().Quorum() && left > 0 {
				return
			}
			if copies := witnessed(shown, witnesses); len(copies) > 0 || left == 0 {
				left = 0
				done(copies)
			}
		})
	}
}

func witnessed(shown [][]*wire.Agreement, witnesses int) (copies [][]*wire.Agreement) {
	for i := 0; ; i++ {
		var all []*wire.Agreement
		for _, decisions := range shown {
			if i < len(decisions) {
				all = append(all, decisions[i])
			}
		}
		var same []*wire.Agreement
		for _, d := range all {
			if quorum.Count(all, func(other *wire.Agreement) bool { return bytes.Equal(other.Block, d.Block) }) >= witnesses {
				same = append(same, d)
			}
		}
		if len(same) == 0 {
			return copies
		}
		copies = append(copies, slices.Clip(same))
	}
}

var errUndecided = errors.New("the votes do not decide the next block")

// OpenDecision returns the block that follows a state, and its record with only the votes that count. It blocks.
func OpenDecision(ordering *control.State, w *wire.Agreement) (*control.Block, *wire.Agreement, error) {
	cluster := ordering.Cluster()
	m, err := agree.Open(cluster, &wire.Agreement{Certificate: w.GetCertificate()}, nil)
	if err != nil {
		return nil, nil, err
	}
	block, err := control.OpenBlock(cluster, w.GetBlock(), nil)
	if err != nil {
		return nil, nil, err
	}
	if votes := m.Certificate; votes.Kind != agree.Accept || votes.Block != block.Hash || votes.Height != ordering.Height()+1 {
		return nil, nil, errUndecided
	}
	return block, &wire.Agreement{Block: block.Bytes, Certificate: m.Wire().Certificate}, ordering.Check(block)
}
