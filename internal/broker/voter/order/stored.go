package order

import (
	"iter"
	"slices"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// maxPacked is far above the few blocks that pass before brokers report a checkpoint.
const maxPacked = 2 * control.MaxBlockBytes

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

// Pack returns the decisions from one height to another as one message, or nil if the log has lost one or they
// are too large to keep twice. It reports false if the last has yet to be written. It blocks.
func Pack(votes *datadir.Votes, from, to uint64) (packed []byte, written bool) {
	var all wire.OrderDecisions
	size := 0
	for e, err := range scan(votes, from) {
		if err == nil && !e.isDecision() {
			continue
		}
		next := from + uint64(len(all.Decisions))
		if size += len(e.record.Block); err != nil || e.height > next || size > maxPacked {
			return nil, true
		} else if e.height == next && len(e.record.Block) > 0 {
			if all.Decisions = append(all.Decisions, e.record); next == to {
				return wire.Encode(&all), true
			}
		}
	}
	return nil, false
}

// Unpack returns the unchecked records that Pack gave, or that were set aside.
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
