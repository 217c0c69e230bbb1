package repair

import (
	"bytes"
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

// OpenDecision returns the block that follows a state on a course, and its record with only what proves it. It blocks.
func OpenDecision(ordering *control.State, course control.Course, w *wire.Agreement) (*control.Block, *wire.Agreement, error) {
	block, err := ordering.OpenDecision(course, w)
	if err != nil {
		return nil, nil, err
	}
	record := &wire.Agreement{Block: block.Bytes}
	if cut := course.After(ordering.Cluster().Era()); block.Opens() || block.CarriedBy != nil {
		record.Carried = &wire.Carried{Era: cut.Serial, Height: block.Height, Opening: control.Full(ordering.Cluster(), cut, w).Opening}
	} else if m, err := agree.Open(ordering.Cluster(), &wire.Agreement{Certificate: w.GetCertificate()}, nil); err == nil {
		record.Certificate = m.Wire().GetCertificate()
	}
	return block, record, nil
}
