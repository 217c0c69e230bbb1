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
	e.fields = protowire.AppendBytes(protowire.AppendTag(e.fields, bundlesField, protowire.BytesType), encoded)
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
		e.fields = protowire.AppendBytes(protowire.AppendTag(e.fields, firstColumnField+protowire.Number(i), protowire.BytesType), column)
	}
	e.Rest.ProtoReflect().SetUnknown(e.fields)
	return &e.Rest
}

// EncodeName takes the chapter of the bundle that was named last.
func EncodeName(n payloads.Name, last payloads.Chapter) []byte {
	b := &wire.RowBundle{Stream: uint64(n.Stream), Number: n.Number, Hash: n.Hash[:], Size: n.Size}
	if c := n.Chapter; c != (payloads.Chapter{}) {
		if b.Index, b.After, b.Height = n.Index, c.After, c.Height; c != last {
			b.Chapter = n.Chapter.Hash[:]
		}
	}
	return wire.Marshal(b)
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
