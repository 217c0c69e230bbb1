package control

import (
	"math"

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
