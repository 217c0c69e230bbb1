package extract

import (
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Execution takes the steps of AddBatch for all of a block's batches together: DigestAmong, LeafAmong and AddLeaves.

// DigestAmong makes a batch's digest.
func DigestAmong(m *proof.Many, digest *proof.Hash, b Appended, places Places) {
	numbers := b.numbers(b.Member)
	m.Sum(digest, proof.KindBatchDigest, b.Hash[:], b.Signature(), numbers[:], places)
}

// LeafAmong makes the leaf of a digest.
func LeafAmong(m *proof.Many, leaf, digest *proof.Hash, b Block) {
	numbers := b.numbers(0)
	m.Sum(leaf, proof.KindSealBatch, digest[:], numbers[4:])
}

// AddLeaves adds batches to a seal with trees, and overwrites their leaves.
func AddLeaves(m *proof.Many, open *wire.ExtractSeal, leaves []proof.Hash) {
	open.Batches = proof.Peaks(open.Batches).WithAll(m, open.BatchCount, leaves)
	open.BatchCount += uint64(len(leaves))
}
