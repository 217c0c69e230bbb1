package liar

import (
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tallyway/tallylog/internal/broker/repair"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

// garbleOneIn leaves most frames alone, so that conversations get far before they go wrong.
const garbleOneIn = 8

var statementDomains = []identity.Domain{
	agree.DomainVote, control.DomainReport, control.DomainConfirmation, identity.DomainRoot,
	delivery.DomainHeads, group.DomainVoucher, evidence.DomainAttestation, repair.DomainOffer,
}

// garble spoils some frames on every channel to others, and signs whatever of its own it has
// changed, so that the damage gets past signature checks. It needs no Notary.
func garble(l *liar, told func()) {
	var frames atomic.Uint64
	l.tapAll(func(ch transport.Channel, c link) tap {
		if l.isInner(ch, c.Peer().Member) {
			return tap{} // it would only put the liar out of action
		}
		var kept atomic.Pointer[transport.Frame]
		return tap{out: func(f transport.Frame) {
			g := garbler{l, rand.New(rand.NewPCG(frames.Add(1), uint64(crc32.ChecksumIEEE(f.Head))))}
			if g.IntN(garbleOneIn) == 0 {
				told()
				f = g.frame(f, kept.Swap(&transport.Frame{Head: f.Head, Body: f.Body}))
			}
			c.Send(f.Head, f.Body)
		}}
	})
}

type garbler struct {
	liar *liar
	*rand.Rand
}

func (g garbler) frame(f transport.Frame, earlier *transport.Frame) transport.Frame {
	switch choice := g.IntN(8); {
	case choice == 0 && earlier != nil:
		return *earlier
	case choice == 1 && len(f.Body) > 0:
		f.Body = g.bytes(f.Body)
	default:
		f.Head = g.message(f.Head)
	}
	return f
}

// message changes one field of any encoded message, at any depth.
func (g garbler) message(encoded []byte) []byte {
	var fields [][]byte
	for rest := encoded; len(rest) > 0; {
		_, _, n := protowire.ConsumeField(rest)
		if n < 0 {
			return g.bytes(encoded)
		}
		fields, rest = append(fields, rest[:n]), rest[n:]
	}
	if len(fields) == 0 {
		return g.newField()
	}
	switch i := g.IntN(len(fields)); g.IntN(12) {
	case 0:
		fields[i] = nil
	case 1:
		fields = append(fields, fields[i])
	case 2:
		fields = append(fields, g.newField())
	default:
		fields[i] = g.field(fields[i])
	}
	return g.signAgain(encoded, slices.Concat(fields...))
}

func (g garbler) field(encoded []byte) []byte {
	_, kind, n := protowire.ConsumeTag(encoded)
	tag := slices.Clone(encoded[:n])
	switch kind {
	case protowire.VarintType:
		value, _ := protowire.ConsumeVarint(encoded[n:])
		return protowire.AppendVarint(tag, g.number(value))
	case protowire.BytesType:
		value, _ := protowire.ConsumeBytes(encoded[n:])
		return protowire.AppendBytes(tag, g.message(value))
	default:
		return append(tag, g.bytes(encoded[n:])...)
	}
}

func (g garbler) newField() []byte {
	number := protowire.Number(1 + g.IntN(12))
	if g.IntN(2) == 0 {
		return protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), g.number(0))
	}
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), nil)
}

func (g garbler) number(was uint64) uint64 {
	choices := []uint64{0, was + 1, was - 1, was + g.Uint64N(300), math.MaxInt32, math.MaxUint32, math.MaxInt64, math.MaxInt64 + 1, math.MaxUint64}
	return choices[g.IntN(len(choices))]
}

func (g garbler) bytes(b []byte) []byte {
	b = slices.Clone(b)
	switch choice := g.IntN(3); {
	case choice == 0 || len(b) == 0:
		return append(b, 0)
	case choice == 1:
		return b[:g.IntN(len(b))]
	}
	b[g.IntN(len(b))] ^= 1 << g.IntN(8)
	return b
}

// signAgain mends the signature of what was one of the liar's own statements or requests.
func (g garbler) signAgain(before, after []byte) []byte {
	l, cluster := g.liar, g.liar.Trust.Cluster()
	var was, is wire.Signed
	if l.Notary != nil && wire.Decode(before, &was) == nil && was.Broker == uint32(l.Notary.Broker) && wire.Decode(after, &is) == nil {
		for _, domain := range statementDomains {
			if body := new(emptypb.Empty); cluster.Open(domain, &was, body) == nil {
				body.ProtoReflect().SetUnknown(is.Body) // so that it encodes as just those bytes
				is.Signature = l.notary().Sign(domain, body).Signature
				return wire.Encode(&is)
			}
		}
	}
	var request wire.SignedRequest
	var body wire.Request
	if wire.Decode(after, &request) == nil && slices.Equal(request.Certificate, l.Credential.Certificate) && wire.Decode(request.Body, &body) == nil {
		if signed, err := l.Credential.SignRequest(cluster, &body); err == nil {
			return wire.Encode(signed.Signed)
		}
	}
	return after
}
