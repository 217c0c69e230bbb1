package producer

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var errUnlinked = errors.New("the relay sent a result that its proof does not cover")

// openResults returns a message's results, oldest first. Brokers signed for the last,
// and each proves the one before it.
func openResults(c *identity.Cluster, m *wire.ToProducer) ([]*wire.BatchResult, error) {
	if m.Result == nil {
		return nil, nil
	}
	later := new(wire.BatchResult)
	if _, err := c.OpenProven(proof.KindBatchResult, m.Result, later); err != nil {
		return nil, err
	}
	results := []*wire.BatchResult{later}
	for _, leaf := range slices.Backward(m.Earlier) {
		if !batch.Follows(later, leaf) {
			return nil, errUnlinked
		}
		later = new(wire.BatchResult)
		if err := wire.Decode(leaf, later); err != nil {
			return nil, err
		}
		results = append(results, later)
	}
	slices.Reverse(results)
	return results, nil
}
