package delivery

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/wire"
)

var errMalformed = errors.New("a source's frame is malformed, or has too many parts")

// NextPart returns the part that would follow a delivery's last, as it was left when the delivery last had so many.
func NextPart(down *wire.FeedDown) *wire.FeedPart {
	n := len(down.Parts)
	down.Parts = slices.Grow(down.Parts, 1)
	if p := down.Parts[:n+1][n]; p != nil {
		return p
	}
	return &wire.FeedPart{Path: &wire.Path{}}
}

// Encode is wire.Marshal in a third of the time.
func Encode(down *wire.FeedDown) []byte {
	parts, size := down.Parts, 256
	for _, p := range parts {
		size += 160 + len(p.Path.GetSiblings()) + len(p.Origins) + len(p.Heights)
	}
	down.Parts = nil
	b, _ := proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, size), down) // fails only on text, and a delivery has none
	down.Parts = parts
	for _, p := range parts {
		path := appendBytes(appendNumber(make([]byte, 0, 512), 1, p.Path.GetTurns()), 2, p.Path.GetSiblings())
		fields := appendNumber(appendNumber(make([]byte, 0, 768), 1, uint64(p.Lane)), 2, p.Subscription)
		fields = appendBytes(appendNumber(appendBytes(fields, 3, p.Before), 4, p.End), 5, p.Chain)
		fields = appendBytes(appendNumber(appendBytes(fields, 6, path), 7, p.Cost), 9, p.Seal)
		length := len(fields) + 2 + protowire.SizeBytes(len(p.Origins)) + protowire.SizeBytes(len(p.Heights))
		b = protowire.AppendVarint(protowire.AppendTag(b, 5, protowire.BytesType), uint64(length))
		b = appendBytes(appendBytes(append(b, fields...), 8, p.Origins), 10, p.Heights)
	}
	return b
}

func appendNumber(b []byte, field byte, n uint64) []byte {
	return protowire.AppendVarint(append(b, field<<3), n)
}

func appendBytes(b []byte, field byte, bytes []byte) []byte {
	return protowire.AppendBytes(append(b, field<<3|byte(lengthTag)), bytes)
}

// Decode is wire.Decode without its eight allocations for each part. It uses down's parts again, and leaves their bytes in head.
func Decode(head []byte, down *wire.FeedDown) error {
	others := make([]byte, 0, 192)
	for down.Parts = down.Parts[:0]; len(head) > 0; {
		f := cutField(head)
		switch {
		case f.size <= 0, len(down.Parts) > FrameParts:
			return errMalformed
		case f.tag == 5<<3|lengthTag:
			p := NextPart(down)
			*p, *p.Path = wire.FeedPart{Path: p.Path}, wire.Path{}
			if down.Parts = append(down.Parts, p); !decodePart(f.bytes, 0, p) {
				return errMalformed
			}
		default:
			others = append(others, head[:f.size]...)
		}
		head = head[f.size:]
	}
	parts := down.Parts
	err := wire.DecodeAtMost(downFields, others, down)
	if down.Parts = parts; len(parts)+len(down.Notices) > FrameParts {
		return errMalformed
	}
	return err
}

// A tag is a field's number and its kind. inPath sets those of a part's path apart from its own.
const lengthTag, inPath = uint64(protowire.BytesType), 1 << 40

func decodePart(b []byte, within uint64, p *wire.FeedPart) bool {
	for len(b) > 0 {
		f := cutField(b)
		switch within | f.tag {
		case 1 << 3:
			p.Lane = uint32(f.number)
		case 2 << 3:
			p.Subscription = f.number
		case 3<<3 | lengthTag:
			p.Before = f.bytes
		case 4 << 3:
			p.End = f.number
		case 5<<3 | lengthTag:
			p.Chain = f.bytes
		case 7 << 3:
			p.Cost = f.number
		case 8<<3 | lengthTag:
			p.Origins = f.bytes
		case 9<<3 | lengthTag:
			p.Seal = f.bytes
		case 10<<3 | lengthTag:
			p.Heights = f.bytes
		case inPath | 1<<3:
			p.Path.Turns = f.number
		case inPath | 2<<3 | lengthTag:
			p.Path.Siblings = f.bytes
		}
		if f.size <= 0 || within|f.tag == 6<<3|lengthTag && !decodePart(f.bytes, inPath, p) {
			return false
		}
		b = b[f.size:]
	}
	return true
}

// field has no size if it is malformed.
type field struct {
	tag, number uint64
	bytes       []byte
	size        int
}

func cutField(b []byte) (f field) {
	number, kind, n := protowire.ConsumeTag(b)
	switch {
	case n < 0 || !number.IsValid():
	case kind == protowire.VarintType:
		f.number, f.size = protowire.ConsumeVarint(b[n:])
	case kind == protowire.BytesType:
		f.bytes, f.size = protowire.ConsumeBytes(b[n:])
	default:
		f.size = protowire.ConsumeFieldValue(number, kind, b[n:])
	}
	if f.size <= 0 {
		return field{}
	}
	f.tag, f.size = protowire.EncodeTag(number, kind), n+f.size
	return f
}
