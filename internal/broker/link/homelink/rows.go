package homelink

import (
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// ErrMalformed ends the connection on which it came.
var ErrMalformed = errors.New("the voter sent a malformed frame")

// RowEncoder writes a wire.EventRows. A voter sends millions of rows a second, so it encodes the
// bundles and the columns that every row has by itself, in buffers that it keeps.
type RowEncoder struct {
	Rest              wire.EventRows // the other fields
	Count, LocalBytes int
	named             uint32
	fields            []byte // the bundles, and at last the columns
	columns           [5][]byte
}

// These are numbers of fields of wire.EventRows.
const bundlesField, firstColumnField = 1, 2

// Reset starts another list.
func (e *RowEncoder) Reset() {
	e.Rest.Reset()
	e.Count, e.LocalBytes, e.named, e.fields = 0, 0, 0, e.fields[:0]
	for i := range e.columns {
		e.columns[i] = e.columns[i][:0]
	}
}

// Name adds what EncodeName gave, and returns the bundle's index.
func (e *RowEncoder) Name(encoded []byte) uint32 {
	e.fields = appendBytes(e.fields, bundlesField, encoded)
	e.named++
	return e.named - 1
}

// Add takes the index of the row's bundle in place of its name. It leaves out the time, the height and the running hash.
func (e *RowEncoder) Add(index uint32, row *lane.Row, local lane.Event) {
	if local != nil {
		e.Rest.Local = append(append(e.Rest.Local, make([][]byte, e.Count-len(e.Rest.Local))...), local)
		e.LocalBytes += len(local)
	}
	c := &e.columns
	c[0], c[1] = binary.AppendUvarint(c[0], uint64(index)), binary.AppendUvarint(c[1], uint64(row.At))
	c[2], c[3] = binary.AppendUvarint(c[2], uint64(row.Size)), binary.AppendUvarint(c[3], uint64(row.Member))
	c[4] = binary.AppendUvarint(c[4], uint64(row.Producer))
	e.Count++
}

// Finish returns a message that is good only for sending, and only until Reset.
func (e *RowEncoder) Finish() *wire.EventRows {
	for i, column := range e.columns {
		e.fields = appendBytes(e.fields, firstColumnField+protowire.Number(i), column)
	}
	e.Rest.ProtoReflect().SetUnknown(e.fields)
	return &e.Rest
}

// EncodeName returns a wire.RowBundle. It takes the chapter of the bundle that was named last.
func EncodeName(n payloads.Name, last payloads.Chapter) []byte {
	const stream, number, hash, size, index, after, height, chapter = 1, 2, 3, 4, 5, 6, 7, 8
	var room [2*proof.Size + 64]byte
	b := appendNumber(appendNumber(room[:0], stream, uint64(n.Stream)), number, n.Number)
	b = appendNumber(appendBytes(b, hash, n.Hash[:]), size, uint64(n.Size))
	if c := n.Chapter; c != (payloads.Chapter{}) {
		if b = appendNumber(appendNumber(appendNumber(b, index, uint64(n.Index)), after, c.After), height, c.Height); c != last {
			b = appendBytes(b, chapter, c.Hash[:])
		}
	}
	return slices.Clone(b)
}

func appendNumber(b []byte, field protowire.Number, n uint64) []byte {
	if n == 0 {
		return b
	}
	return binary.AppendUvarint(append(b, byte(protowire.EncodeTag(field, protowire.VarintType))), n)
}

func appendBytes(b []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, field, protowire.BytesType), value)
}

// Run is a wire.HomeRun, which has rows if it has After.
type Run struct {
	Lane          lane.ID
	Cost          uint64
	Before, After *proof.Hash
}

// AppendTo adds the run to the fields of a wire.HomeBlock. Each block has thousands, which as messages cost more than their rows.
func (r Run) AppendTo(b []byte) []byte {
	const runs, topic, number, cost, hasRows, before, after = 2, 1, 2, 3, 4, 5, 6
	b = append(b, byte(protowire.EncodeTag(runs, protowire.BytesType)), 0) // a run is under 128 bytes, so its length takes one
	start := len(b)
	b = appendNumber(appendNumber(appendNumber(b, topic, uint64(r.Lane.Topic)), number, uint64(r.Lane.Number)), cost, r.Cost)
	if r.Before != nil {
		b = appendBytes(b, before, r.Before[:])
	}
	if r.After != nil {
		b = appendBytes(appendNumber(b, hasRows, 1), after, r.After[:])
	}
	b[start-1] = byte(len(b) - start)
	return b
}

func decodeName(b *wire.RowBundle) payloads.Name {
	n := payloads.Name{
		Ref: batch.Ref{Stream: wire.StreamID(b.Stream), Number: b.Number}, Size: b.Size, Index: b.Index,
		Chapter: payloads.Chapter{After: b.After, Height: b.Height},
	}
	copy(n.Hash[:], b.Hash)
	copy(n.Chapter.Hash[:], b.Chapter)
	return n
}

// DecodeNames checks that the columns fit, and returns the bundles that they index.
func DecodeNames(m *wire.EventRows) ([]payloads.Name, error) {
	n := len(m.GetAt())
	if len(m.GetBundle()) != n || len(m.GetLength()) != n || len(m.GetMember()) != n || len(m.GetProducer()) != n || n > 0 && int64(slices.Max(m.Bundle)) >= int64(len(m.Bundles)) {
		return nil, ErrMalformed
	}
	names := make([]payloads.Name, len(m.GetBundles()))
	for i, b := range m.GetBundles() {
		if i > 0 && b.Height > 0 && len(b.Chapter) == 0 {
			b.Chapter = m.Bundles[i-1].Chapter
		}
		names[i] = decodeName(b)
	}
	return names, nil
}

// LocalIn returns the bytes of a row, if they came with it.
func LocalIn(m *wire.EventRows, i int) lane.Event {
	if i < len(m.Local) && len(m.Local[i]) > 0 {
		return m.Local[i]
	}
	return nil
}

// DecodeRows is for those of old events.
func DecodeRows(m *wire.EventRows) ([]payloads.Row, error) {
	names, err := DecodeNames(m)
	if n := len(m.GetAt()); err != nil || len(m.GetTime()) != n || len(m.GetHeight()) != n || len(m.GetChains()) != n*proof.Size {
		return nil, ErrMalformed
	}
	rows := make([]payloads.Row, len(m.GetAt()))
	for i := range rows {
		rows[i] = payloads.Row{
			Part:   payloads.Part{Name: names[m.Bundle[i]], At: m.At[i], Length: m.Length[i]},
			Origin: lane.Origin{Member: wire.MemberID(m.Member[i]), Producer: wire.SessionID(m.Producer[i]), Time: m.Time[i], Height: m.Height[i]},
			Chain:  proof.Hash(m.Chains[i*proof.Size:]), Local: LocalIn(m, i),
		}
	}
	return rows, nil
}
