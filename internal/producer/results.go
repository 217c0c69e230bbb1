package producer

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/proof"
	"github.com/tallyway/tallylog/internal/state"
	"github.com/tallyway/tallylog/internal/wire"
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
		if !state.Follows(later, leaf) {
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
