// Package extract hashes what each topic gets between two checkpoints. A broker can then
// keep a topic's part of a chapter, its extract, when the rest expires, and another can
// check a copy. Each seal names the topic's previous one, and every chapter has them all.
//
// Execution and the builder of an extract both call AddBatch and AddRecord, each in
// order. No payload is hashed, since a batch's hash already covers its events.
package extract

import (
	"encoding/binary"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var le = binary.LittleEndian

// Appended is a batch that execution accepted.
type Appended struct {
	*batch.Batch
	Member wire.MemberID
	Block
}

// Block is the block that ordered a batch.
type Block struct {
	Height uint64
	Time   int64
	// HeightHashed is set if the running hashes of the block's events cover Height.
	HeightHashed bool
}

// Origin returns that of an event in the block.
func (b Block) Origin(member wire.MemberID, producer wire.SessionID) lane.Origin {
	origin := lane.Origin{Member: member, Producer: producer, Time: b.Time}
	if b.HeightHashed {
		origin.Height = b.Height
	}
	return origin
}

// Link names an extract. Its hash is zero before a topic's first.
type Link struct {
	Height uint64
	Hash   proof.Hash
}

// AddBatch notes a batch that has events of the seal's topic.
func AddBatch(seal *wire.ExtractSeal, b Appended) {
	var numbers [20]byte
	le.PutUint32(numbers[:], uint32(b.Member))
	le.PutUint64(numbers[4:], b.Height)
	le.PutUint64(numbers[12:], uint64(b.Time))
	sum := proof.Sum(proof.KindExtractBatch, fixed(seal.Batches), b.Hash[:], b.Signature(), numbers[:])
	seal.Batches = sum[:]
}

// AddRecord notes an encoded record of one of the topic's groups.
func AddRecord(seal *wire.ExtractSeal, record []byte) {
	sum := proof.Sum(proof.KindExtractRecord, fixed(seal.Records), record)
	seal.Records = sum[:]
}

// HeadsTree returns the tree over the heads of all a topic's lanes.
func HeadsTree(topic wire.TopicID, heads []lane.Head) proof.Tree {
	leaves := make([]proof.Hash, len(heads))
	for number, head := range heads {
		leaves[number] = head.Leaf(lane.ID{Topic: topic, Number: uint32(number)})
	}
	return proof.NewTree(leaves)
}

// Before names the extract that comes before a seal's.
func Before(seal *wire.ExtractSeal) Link {
	return Link{seal.GetAfter(), proof.Hash(fixed(seal.GetPrevious()))}
}

// Last names a seal's extract, or the one before if the topic got nothing.
func Last(seal *wire.ExtractSeal) Link {
	if seal.GetDisk() == 0 {
		return Before(seal)
	}
	numbers := le.AppendUint32(le.AppendUint32(nil, seal.Topic), seal.Lanes)
	for _, n := range []uint64{seal.After, seal.Height, uint64(seal.Since), uint64(seal.Time), seal.Disk} {
		numbers = le.AppendUint64(numbers, n)
	}
	if seal.Events > 0 {
		numbers = le.AppendUint64(numbers, seal.Events)
	}
	return Link{seal.Height, proof.Sum(proof.KindExtract, numbers, fixed(seal.Previous), fixed(seal.Batches), fixed(seal.Records), fixed(seal.Heads))}
}

// fixed gives a hash its length. An absent one is zeros.
func fixed(hash []byte) []byte {
	if len(hash) == proof.Size {
		return hash
	}
	return make([]byte, proof.Size)
}
