package spoollink

import (
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/spool"
)

// callBytes bounds the answer to one call, though its first ask may pass that.
const callBytes = 6 << 20

// Siblings is the spools of a member's other homes.
type Siblings interface {
	// Look does not block, and done runs once, on l. It gets the events of whichever has the first, or else the lowest later offset of any.
	Look(l loop.Loop, stamp Stamp, ask spool.Ask, done func(spool.Piece))
}

// Lookup answers a sibling's asks. It does not block, and done runs once, on any loop.
type Lookup func(stamp Stamp, asks []spool.Ask, done func([]spool.Piece))

// Call is asks that go to a sibling together.
type Call struct {
	Stamp
	Asks []spool.Ask
	// Bytes is what they ask for, and most what they may bring.
	Bytes, most int
}

// Add reports whether the call has room for an ask.
func (c *Call) Add(stamp Stamp, ask spool.Ask) bool {
	most := max(ask.MaxBytes, spool.Overhead+ask.FirstBytes)
	if len(c.Asks) > 0 && (stamp != c.Stamp || c.most+most > callBytes) {
		return false
	}
	c.Stamp, c.Asks, c.Bytes, c.most = stamp, append(c.Asks, ask), c.Bytes+ask.MaxBytes, c.most+most
	return true
}

// Message encodes the call.
func (c *Call) Message() *wire.SpoolCall {
	m := &wire.SpoolCall{Stamp: c.message()}
	for _, a := range c.Asks {
		m.Asks = append(m.Asks, &wire.SpoolAsk{
			Topic: uint32(a.Lane.Topic), Lane: a.Lane.Number, From: a.From, To: a.To, MaxBytes: uint32(a.MaxBytes), FirstBytes: uint32(a.FirstBytes),
			Member: uint32(a.Member), MemoryOnly: a.MemoryOnly,
		})
	}
	return m
}

// CallIn undoes Message.
func CallIn(m *wire.SpoolCall) (*Call, error) {
	c := &Call{}
	for _, a := range m.GetAsks() {
		ask := spool.Ask{
			Lane: lane.ID{Topic: wire.TopicID(a.Topic), Number: a.Lane}, Range: lane.Range{From: a.From, To: a.To},
			MaxBytes: int(a.MaxBytes), FirstBytes: int(a.FirstBytes), Member: wire.MemberID(a.Member), MemoryOnly: a.MemoryOnly,
		}
		if !c.Add(stampIn(m.Stamp), ask) {
			return nil, ErrMalformed
		}
	}
	return c, nil
}

// Answer encodes a piece for each ask of a call.
func Answer(pieces []spool.Piece) (m *wire.StoreAnswer, body [][]byte) {
	m = &wire.StoreAnswer{}
	for i := range pieces {
		p := &pieces[i]
		one := &wire.SpoolPiece{Size: uint32(p.Size()), Next: p.Next}
		if one.Size > 0 {
			one.Before, body = p.Before.Chain[:], append(body, p.Records...)
		}
		m.Pieces = append(m.Pieces, one)
	}
	return m, body
}

// PiecesIn returns one for each ask. Nothing is found in an answer that is nil or malformed, or from a store that has no spool.
func (c *Call) PiecesIn(m *wire.StoreAnswer, body []byte) []spool.Piece {
	pieces := make([]spool.Piece, len(c.Asks))
	for i := range pieces {
		pieces[i] = spool.Nothing()
	}
	if len(m.GetPieces()) != len(pieces) {
		return pieces
	}
	for i, one := range m.GetPieces() {
		switch before, isHash := proof.ToHash(one.Before); {
		case one.Size == 0:
			pieces[i].Next = one.Next
		case !isHash || int64(one.Size) > int64(len(body)):
			return pieces
		default:
			from := c.Asks[i].From
			pieces[i], body = spool.Piece{Before: lane.Head{End: from, Chain: before}, Records: [][]byte{body[:one.Size]}, Next: from}, body[one.Size:]
		}
	}
	return pieces
}
