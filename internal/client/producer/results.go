package producer

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var (
	errUnlinked = errors.New("the relay sent a result that its proof does not cover")
	errGivenUp  = errors.New("the relay sent a result from before a recovery")
)

// openResults returns a message's results, oldest first, and their root. Brokers signed for the last,
// and each proves the one before it.
// One from before the latest recovery may have been given up, so the batch must be answered again.
func openResults(c *identity.Cluster, recovery uint64, m *wire.ToProducer) ([]*wire.BatchResult, *wire.Root, error) {
	if m.Result == nil {
		return nil, nil, nil
	}
	later := new(wire.BatchResult)
	root, err := c.OpenProven(proof.KindBatchResult, m.Result, later)
	if err != nil {
		return nil, nil, err
	} else if root.Recovery < recovery {
		return nil, nil, errGivenUp
	}
	results := []*wire.BatchResult{later}
	for _, leaf := range slices.Backward(m.Earlier) {
		if !batch.Follows(later, leaf) {
			return nil, nil, errUnlinked
		}
		later = new(wire.BatchResult)
		if err := wire.Decode(leaf, later); err != nil {
			return nil, nil, err
		}
		results = append(results, later)
	}
	slices.Reverse(results)
	return results, root, nil
}
