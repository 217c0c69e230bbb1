package order

import (
	"iter"

	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Certified yields the decisions and locks in a vote log from a height on, each with its
// block and certificate, and checks no signature. It blocks.
func Certified(votes *datadir.Votes, from uint64) iter.Seq2[*wire.Agreement, error] {
	return func(yield func(*wire.Agreement, error) bool) {
		for e, err := range scan(votes, from) {
			if err == nil && (len(e.record.Block) == 0 || len(e.record.Certificate) == 0) {
				continue
			}
			if !yield(&wire.Agreement{Block: e.record.Block, Certificate: e.record.Certificate}, err) {
				return
			}
		}
	}
}
