package homelink

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// ErrMalformed ends the connection on which it came.
var ErrMalformed = errors.New("the voter sent a malformed frame")

// RowEncoder writes rows as columns.
type RowEncoder struct {
	wire.EventRows
	LocalBytes int              // bytes
	chapter    payloads.Chapter // of the last bundle
}

// NewRowEncoder has room for so many rows.
func NewRowEncoder(rows int) *RowEncoder {
	e := &RowEncoder{}
	e.Bundle, e.At, e.Length = make([]uint32, 0, rows), make([]uint32, 0, rows), make([]uint32, 0, rows)
	e.Member, e.Producer = make([]uint32, 0, rows), make([]uint64, 0, rows)
	return e
}

// Name adds a bundle, and returns its index.
func (e *RowEncoder) Name(n payloads.Name) uint32 {
	b := encodeName(n)
	if n.Chapter == e.chapter {
		b.Chapter = nil
	}
	e.Bundles, e.chapter = append(e.Bundles, b), n.Chapter
	return uint32(len(e.Bundles) - 1)
}

// Add takes the index of the row's bundle in place of its name. It leaves out the time, the height and the running hash.
func (e *RowEncoder) Add(index uint32, row *lane.Row, local lane.Event) {
	if local != nil {
		e.Local = append(append(e.Local, make([][]byte, len(e.At)-len(e.Local))...), local)
		e.LocalBytes += len(local)
	}
	e.Bundle, e.At, e.Length = append(e.Bundle, index), append(e.At, row.At), append(e.Length, row.Size)
	e.Member, e.Producer = append(e.Member, uint32(row.Member)), append(e.Producer, uint64(row.Producer))
}

func encodeName(n payloads.Name) *wire.RowBundle {
	b := &wire.RowBundle{Stream: uint64(n.Stream), Number: n.Number, Hash: n.Hash[:], Size: n.Size}
	if c := n.Chapter; c != (payloads.Chapter{}) {
		b.Index, b.After, b.Height, b.Chapter = n.Index, c.After, c.Height, c.Hash[:]
	}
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
	if n := len(m.GetAt()); err != nil || len(m.GetTime()) != n || len(m.GetChains()) != n*proof.Size {
		return nil, ErrMalformed
	}
	rows := make([]payloads.Row, len(m.GetAt()))
	for i := range rows {
		rows[i] = payloads.Row{
			Part:   payloads.Part{Name: names[m.Bundle[i]], At: m.At[i], Length: m.Length[i]},
			Origin: lane.Origin{Member: wire.MemberID(m.Member[i]), Producer: wire.SessionID(m.Producer[i]), Time: m.Time[i]},
			Chain:  proof.Hash(m.Chains[i*proof.Size:]), Local: LocalIn(m, i),
		}
		if i < len(m.Height) { // a voter of the fourth release sends none
			rows[i].Origin.Height = m.Height[i]
		}
	}
	return rows, nil
}
