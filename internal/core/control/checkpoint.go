package control

import (
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// MaxCheckpointBytes is the most that one protobuf message may hold.
const MaxCheckpointBytes = math.MaxInt32

// Checkpoint names the state and all history as of a height. Its hash is the same on
// every honest broker. The zero Checkpoint is the start of the cluster.
type Checkpoint struct {
	Height uint64
	Hash   proof.Hash
}

// Offer is a checkpoint that peers may fetch.
type Offer struct {
	Checkpoint
	Size uint64 // of Snapshot.Bytes
}

// Wire returns the offer as it is sent.
func (o Offer) Wire() *wire.OfferedCheckpoint {
	return &wire.OfferedCheckpoint{Height: o.Height, Hash: o.Hash[:], Size: o.Size}
}

// ProvenCheckpoint returns the highest checkpoint that the reports of so many brokers in the block name, or zeros.
func (b *Block) ProvenCheckpoint(witnesses int) (height uint64, hash proof.Hash) {
	return provenBy(b.Reports, witnesses)
}

// newlyProven returns the checkpoint that a next block with these reports would be the first to prove, or 0. Backups and
// retention wait for such a block, and a leader could choose reports that prove none. So from the sixth rules it is due.
func (s *State) newlyProven(reports []*Report) uint64 {
	if s.cluster.Rules() >= identity.SixthRules {
		if height, _ := provenBy(reports, s.cluster.Witnesses()); height > s.proven {
			return height
		}
	}
	return 0
}

func provenBy(reports []*Report, witnesses int) (height uint64, hash proof.Hash) {
	type checkpoint struct {
		height uint64
		hash   proof.Hash
	}
	backers := map[checkpoint][]wire.Seat{}
	for _, r := range reports {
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
