// Package chapter lays out the history between two checkpoints: which bundles were
// ordered, where each lane's events are in them, and the groups' records. A chapter's
// bytes are the same on every broker. The package touches no file.
package chapter

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A chapter is a wire.ChapterSummary and a body. Numbers are little-endian.
//
//	for each bundle, in order:
//	    u64 stream, u64 number, hash [32], u64 height, i64 block time,
//	    31 bits of size, 1 that says its events' running hashes cover the height
//	for each batch that a seal with trees covers, once for each of its topics:
//	    u32 bundle, u32 topic, digest [32]
//	for each group record, in order:
//	    u32 length, wire.GroupRecord
//	for each lane in the summary's order, a row for each event:
//	    u32 bundle, u32 first byte in it, u32 size, u32 member, u64 producer, chain [32]
//
// Rows have one size, so any offset is one read away, and each holds the lane's
// running hash, so an event and its row check each other.
const (
	// RefSize is the length of an encoded batch.Ref.
	RefSize = 16 + proof.Size
	// RowSize is the length of an encoded Row.
	RowSize = 24 + proof.Size
	// PieceSize is the unit in which a body is hashed, and sent to peers.
	PieceSize = 1 << 20

	bundleSize      = RefSize + 20
	digestSize      = 8 + proof.Size
	heightHashedBit = 1 << 31
)

var le = binary.LittleEndian

// AppendRef encodes a ref at the end of b.
func AppendRef(b []byte, ref batch.Ref) []byte {
	return append(le.AppendUint64(le.AppendUint64(b, uint64(ref.Stream)), ref.Number), ref.Hash[:]...)
}

// RefAt decodes the ref in the first RefSize bytes of b.
func RefAt(b []byte) batch.Ref {
	return batch.Ref{Stream: wire.StreamID(le.Uint64(b)), Number: le.Uint64(b[8:]), Hash: proof.Hash(b[16:])}
}

// Bundle is one ordered bundle.
type Bundle struct {
	batch.Ref
	extract.Block
	Size uint32
}

// Table is a chapter's encoded bundles.
type Table []byte

func (t Table) with(b Bundle) Table {
	t = le.AppendUint64(le.AppendUint64(AppendRef(t, b.Ref), b.Height), uint64(b.Time))
	if b.HeightHashed {
		b.Size |= heightHashedBit
	}
	return le.AppendUint32(t, b.Size)
}

// Len returns the number of bundles.
func (t Table) Len() int { return len(t) / bundleSize }

// At returns one bundle.
func (t Table) At(i int) Bundle {
	b := t[i*bundleSize:][:bundleSize]
	size := le.Uint32(b[RefSize+16:])
	block := extract.Block{Height: le.Uint64(b[RefSize:]), Time: int64(le.Uint64(b[RefSize+8:])), HeightHashed: size&heightHashedBit != 0}
	return Bundle{RefAt(b), block, size &^ heightHashedBit}
}

// Refs returns those of all the bundles.
func (t Table) Refs() []batch.Ref {
	refs := make([]batch.Ref, t.Len())
	for i := range refs {
		refs[i] = t.ref(int32(i))
	}
	return refs
}

// Index finds a table's bundles by ref.
type Index struct {
	table  Table
	sorted []int32
}

// Index sorts the table's refs.
func (t Table) Index() Index {
	sorted := make([]int32, t.Len())
	for i := range sorted {
		sorted[i] = int32(i)
	}
	slices.SortFunc(sorted, func(a, b int32) int { return t.ref(a).Compare(t.ref(b)) })
	return Index{t, sorted}
}

func (t Table) ref(i int32) batch.Ref { return RefAt(t[int(i)*bundleSize:]) }

// Find returns a bundle's position in the table.
func (x Index) Find(ref batch.Ref) (int, bool) {
	i, ok := slices.BinarySearchFunc(x.sorted, ref, func(i int32, ref batch.Ref) int { return x.table.ref(i).Compare(ref) })
	if !ok {
		return 0, false
	}
	return int(x.sorted[i]), true
}

// Digests is a chapter's encoded digests, in order of execution.
type Digests []byte

func (d Digests) with(digest extract.Digest) Digests {
	return append(le.AppendUint32(le.AppendUint32(d, digest.Bundle), uint32(digest.Topic)), digest.Hash[:]...)
}

// Of returns those of one topic's batches in a bundle.
func (d Digests) Of(bundle uint32, topic wire.TopicID) (hashes []proof.Hash) {
	first := sort.Search(len(d)/digestSize, func(i int) bool { return le.Uint32(d[i*digestSize:]) >= bundle })
	for d = d[first*digestSize:]; len(d) > 0 && le.Uint32(d) == bundle; d = d[digestSize:] {
		if wire.TopicID(le.Uint32(d[4:])) == topic {
			hashes = append(hashes, proof.Hash(d[8:]))
		}
	}
	return hashes
}

// Row is one whose bundle is among those of a chapter.
type Row lane.Row

func (r *Row) put(b []byte) {
	le.PutUint32(b, r.Bundle)
	le.PutUint32(b[4:], r.At)
	le.PutUint32(b[8:], r.Size)
	le.PutUint32(b[12:], uint32(r.Member))
	le.PutUint64(b[16:], uint64(r.Producer))
	copy(b[24:RowSize], r.Chain[:])
}

// Rows is consecutive encoded rows of one lane.
type Rows []byte

// Len returns the number of rows.
func (r Rows) Len() int { return len(r) / RowSize }

// At returns one row. Its fields are as the disk gave them, and may be wrong.
func (r Rows) At(i int) Row {
	b := r[i*RowSize:][:RowSize]
	return Row{
		Bundle: le.Uint32(b), At: le.Uint32(b[4:]), Size: le.Uint32(b[8:]),
		Member: wire.MemberID(le.Uint32(b[12:])), Producer: wire.SessionID(le.Uint64(b[16:])),
		Chain: proof.Hash(b[24:]),
	}
}

// Set undoes At.
func (r Rows) Set(i int, row Row) { row.put(r[i*RowSize:]) }

// Records is the encoded group records of some whole blocks.
type Records []byte

func (r Records) with(encoded []byte) Records {
	return append(le.AppendUint32(r, uint32(len(encoded))), encoded...)
}

// Decode returns the records.
func (r Records) Decode() (records []*wire.GroupRecord, err error) {
	if err := r.Each(func(record *wire.GroupRecord, _ []byte) { records = append(records, record) }); err != nil {
		return nil, err
	}
	return records, nil
}

// Each visits the records in order.
func (r Records) Each(visit func(record *wire.GroupRecord, encoded []byte)) error {
	for len(r) > 0 {
		if len(r) < 4 || int64(le.Uint32(r)) > int64(len(r)-4) {
			return ErrMalformed
		}
		end, record := 4+int(le.Uint32(r)), &wire.GroupRecord{}
		if err := wire.Decode(r[4:end], record); err != nil {
			return ErrMalformed
		}
		visit(record, r[4:end])
		r = r[end:]
	}
	return nil
}
