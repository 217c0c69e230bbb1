package order

import (
	"iter"
	"slices"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// Certified yields the decisions and locks in a vote log from a height on, each with its
// block and certificate, and checks no signature. It blocks.
func Certified(votes *datadir.Votes, from uint64) iter.Seq2[*wire.Agreement, error] {
	return func(yield func(*wire.Agreement, error) bool) {
		for e, err := range scan(votes, from) {
			if err == nil && !isCertified(e.record) {
				continue
			}
			if !yield(&wire.Agreement{Block: e.record.Block, Certificate: e.record.Certificate, Carried: e.record.Carried}, err) {
				return
			}
		}
	}
}

// Unpack returns the unchecked records of a checkpoint's proof, or that were set aside.
func Unpack(packed []byte) []*wire.Agreement {
	var all wire.OrderDecisions
	_ = wire.Decode(packed, &all) // each record proves itself
	return slices.DeleteFunc(all.Decisions, func(w *wire.Agreement) bool { return !isCertified(w) })
}

func isCertified(w *wire.Agreement) bool {
	return len(w.Block) > 0 && (len(w.Certificate) > 0 || w.Carried != nil)
}

// DateOf returns the middle of the calendars in the block of a vote log's record, or 0 if it has none.
func DateOf(r datadir.VoteRecord) int64 {
	var record wire.Agreement
	var block wire.Block
	if wire.Decode(r.Data, &record) != nil || wire.Decode(record.Block, &block) != nil || len(block.Reports) == 0 {
		return 0
	}
	clocks := make([]int64, len(block.Reports))
	for i, signed := range block.Reports {
		var report wire.Report
		_ = wire.Decode(signed.GetBody(), &report) // the block was checked before it was stored
		clocks[i] = report.Clock
	}
	return quorum.Median(clocks)
}
