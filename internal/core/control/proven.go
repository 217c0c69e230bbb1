package control

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// ProvenCheckpoint returns the highest checkpoint that the reports of so many brokers in the block name, or zeros.
func (b *Block) ProvenCheckpoint(witnesses int) (height uint64, hash proof.Hash) {
	type checkpoint struct {
		height uint64
		hash   proof.Hash
	}
	backers := map[checkpoint][]wire.Seat{}
	for _, r := range b.Reports {
		sum, ok := proof.ToHash(r.Body.GetCheckpointHash())
		named := checkpoint{r.Body.GetCheckpoint(), sum}
		if !ok || named.height <= height || slices.Contains(backers[named], r.Broker()) {
			continue
		}
		if backers[named] = append(backers[named], r.Broker()); len(backers[named]) >= witnesses {
			height, hash = named.height, named.hash
		}
	}
	return height, hash
}
