package extract

import (
	"encoding/binary"
	"iter"
	"slices"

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

// Facts returns one of the batch's events, with the rest of what its producer signed.
func (b Appended) Facts(index int) *wire.EventFacts {
	facts := &wire.EventFacts{
		Event: b.Events[index].Event, Member: uint32(b.Member), Height: b.Height, Time: b.Time, Trailer: b.Trailer.Append(nil),
		Key: b.Key[:], Session: uint64(b.Session), Sequence: b.Sequence, Acked: b.Acked, Cursor: b.Cursor, Signature: b.Signature(), Readership: b.Readership,
		Index: new(uint64(index)),
	}
	for i := range b.Events {
		facts.Leaves = append(facts.Leaves, b.Events[i].Leaf[:]...)
	}
	return facts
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

// HasTrees reports whether a seal's step began under the fifth rules.
func HasTrees(seal *wire.ExtractSeal) bool { return seal.GetNumber() > 0 }

// Places says at which offsets some of a batch's events went.
type Places []byte

// With adds the event at an index of the batch.
func (p Places) With(index int, offset uint64) Places {
	return binary.AppendUvarint(binary.AppendUvarint(p, uint64(index)), offset)
}

// All yields each event's index and offset, from places that a digest has proved.
func (p Places) All() iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		for rest := p; len(rest) > 0; {
			index, n := binary.Uvarint(rest)
			offset, m := binary.Uvarint(rest[n:])
			if rest = rest[n+m:]; !yield(int(index), offset) {
				return
			}
		}
	}
}

// Digest is what a chapter's index keeps of one topic's part of a batch. It stands for the batch if that is lost.
type Digest struct {
	Bundle uint32 // among those of its block or chapter
	Topic  wire.TopicID
	Hash   proof.Hash
}

// AddBatch notes a batch, given the places of its events of the open seal's topic. It returns the
// batch's digest, which is zero for a seal without trees.
func AddBatch(open *wire.ExtractSeal, b Appended, places Places) proof.Hash {
	if !HasTrees(open) {
		numbers := b.numbers(b.Member)
		sum := proof.Sum(proof.KindExtractBatch, fixed(open.Batches), b.Hash[:], b.Signature(), numbers[:])
		open.Batches = sum[:]
		return proof.Hash{}
	}
	digest := b.Digest(b.Hash, b.Signature(), b.Member, places)
	AddDigest(open, digest, b.Block)
	return digest
}

func (b Block) numbers(member wire.MemberID) (numbers [20]byte) {
	le.PutUint32(numbers[:], uint32(member))
	le.PutUint64(numbers[4:], b.Height)
	le.PutUint64(numbers[12:], uint64(b.Time))
	return numbers
}

// Digest returns that of one topic's part of a batch in the block.
func (b Block) Digest(batch proof.Hash, signature []byte, member wire.MemberID, places Places) proof.Hash {
	numbers := b.numbers(member)
	return proof.Sum(proof.KindBatchDigest, batch[:], signature, numbers[:], places)
}

// Leaf returns a digest's in its seal. It has the block again, so that a lost batch's is proved too.
func (b Block) Leaf(digest proof.Hash) proof.Hash {
	numbers := b.numbers(0)
	return proof.Sum(proof.KindSealBatch, digest[:], numbers[4:])
}

// AddDigest is AddBatch for a seal with trees.
func AddDigest(open *wire.ExtractSeal, digest proof.Hash, b Block) {
	open.Batches = proof.Peaks(open.Batches).With(open.BatchCount, b.Leaf(digest))
	open.BatchCount++
}

// AddRecord notes an encoded record of one of the topic's groups.
func AddRecord(open *wire.ExtractSeal, record []byte) {
	if !HasTrees(open) {
		sum := proof.Sum(proof.KindExtractRecord, fixed(open.Records), record)
		open.Records = sum[:]
		return
	}
	open.Records = proof.Peaks(open.Records).With(open.RecordCount, proof.Sum(proof.KindSealRecord, record))
	open.RecordCount++
}

// CloseTrees replaces the peaks of an open seal's batches and records with their roots.
func CloseTrees(open *wire.ExtractSeal) {
	if HasTrees(open) {
		open.Batches, open.Records = proof.Peaks(open.Batches).Root().OrNil(), proof.Peaks(open.Records).Root().OrNil()
	}
}

// Close makes a finished seal of an open one whose bounds and heads are set, and returns the topic's next.
func Close(open *wire.ExtractSeal) (next *wire.ExtractSeal) {
	number, earlier, since := open.Number, proof.Peaks(open.Earlier), open.Since
	if open.Disk == 0 {
		open.Number, open.Earlier = 0, nil
	} else if since = open.Time; HasTrees(open) {
		CloseTrees(open)
		number, earlier = number+1, slices.Clone(earlier).With(number-1, Last(open).Hash)
	}
	last := Last(open)
	return &wire.ExtractSeal{Topic: open.Topic, After: last.Height, Since: since, Previous: last.Hash[:], Number: number, Earlier: earlier}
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

// earlier returns the root of the tree over the seals before a numbered one. A seal keeps the peaks, so that
// an archive can begin at any step. Too few of them could have the same root, and so get none.
func earlier(seal *wire.ExtractSeal) []byte {
	if peaks := proof.Peaks(seal.Earlier); peaks.Fit(seal.Number - 1) {
		return fixed(peaks.Root().OrNil())
	}
	return nil
}

// Root returns that of the tree over a true numbered seal and all before it.
func Root(seal *wire.ExtractSeal) proof.Hash {
	return proof.Peaks(slices.Clone(seal.Earlier)).With(seal.Number-1, Last(seal).Hash).Root()
}

// Is reports whether an untrusted seal has a hash. An empty one would pass for the one before it.
func Is(seal *wire.ExtractSeal, hash proof.Hash) bool {
	return seal.GetDisk() > 0 && Last(seal).Hash == hash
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
	kind := proof.KindExtract
	if HasTrees(seal) {
		for _, n := range []uint64{seal.Events, seal.Number, seal.BatchCount, seal.RecordCount} {
			numbers = le.AppendUint64(numbers, n)
		}
		kind, numbers = proof.KindSeal, append(numbers, earlier(seal)...)
	} else if seal.Events > 0 {
		numbers = le.AppendUint64(numbers, seal.Events)
	}
	return Link{seal.Height, proof.Sum(kind, numbers, fixed(seal.Previous), fixed(seal.Batches), fixed(seal.Records), fixed(seal.Heads))}
}

// fixed gives a hash its length. An absent one is zeros.
func fixed(hash []byte) []byte {
	if len(hash) == proof.Size {
		return hash
	}
	return make([]byte, proof.Size)
}
