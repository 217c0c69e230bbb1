package delivery

import (
	"cmp"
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

// Decode is wire.Decode without its twenty allocations. It uses down's parts again, and leaves their bytes in head.
func Decode(head []byte, down *wire.FeedDown) error {
	*down = wire.FeedDown{Parts: down.Parts[:0]}
	d := decoder{down: down}
	if !d.read(head, 0) {
		return errMalformed
	}
	if len(d.rare) > 0 {
		var rare wire.FeedDown
		if err := wire.DecodeAtMost(downFields, d.rare, &rare); err != nil {
			return err
		}
		proto.Merge(down, &rare)
	}
	if len(down.Parts)+len(down.Notices) > FrameParts {
		return errMalformed
	}
	return nil
}

type decoder struct {
	down *wire.FeedDown
	part *wire.FeedPart // the latest
	rare []byte         // the fields that are left to the library
}

// A tag is a field's number and its kind. The rest set the tags of inner messages apart.
const lengthTag, inRoot, inPart, inPath = uint64(protowire.BytesType), 1 << 40, 2 << 40, 3 << 40

func (d *decoder) read(b []byte, within uint64) bool {
	for len(b) > 0 {
		f := cutField(b)
		sound := f.size > 0
		switch within | f.tag {
		case 1 << 3:
			d.down.Height = f.number
		case 4 << 3:
			d.down.OnDemand = f.number != 0
		case 8 << 3:
			d.down.Latest = f.number != 0
		case 9 << 3:
			d.down.Sent = int64(f.number)
		case 3<<3 | lengthTag:
			d.down.Root = cmp.Or(d.down.Root, &wire.Signed{})
			sound = d.read(slices.Clone(f.bytes), inRoot) && len(f.bytes) <= 2*maxRootSize
		case 5<<3 | lengthTag:
			d.part = NextPart(d.down)
			*d.part, *d.part.Path, d.down.Parts = wire.FeedPart{Path: d.part.Path}, wire.Path{}, append(d.down.Parts, d.part)
			sound = d.read(f.bytes, inPart) && len(d.down.Parts) <= FrameParts
		case inPart | 6<<3 | lengthTag:
			sound = d.read(f.bytes, inPath)
		default:
			if d.set(within, &f); within == 0 {
				d.rare = append(d.rare, b[:f.size]...)
			}
		}
		if b = b[f.size:]; !sound {
			return false
		}
	}
	return true
}

func (d *decoder) set(within uint64, f *field) {
	switch root, p := d.down.Root, d.part; within | f.tag {
	case inRoot | 1<<3:
		root.Broker = uint32(f.number)
	case inRoot | 2<<3 | lengthTag:
		root.Body = f.bytes
	case inRoot | 3<<3 | lengthTag:
		root.Signature = f.bytes
	case inPart | 1<<3:
		p.Lane = uint32(f.number)
	case inPart | 2<<3:
		p.Subscription = f.number
	case inPart | 3<<3 | lengthTag:
		p.Before = f.bytes
	case inPart | 4<<3:
		p.End = f.number
	case inPart | 5<<3 | lengthTag:
		p.Chain = f.bytes
	case inPart | 7<<3:
		p.Cost = f.number
	case inPart | 8<<3 | lengthTag:
		p.Origins = f.bytes
	case inPart | 9<<3 | lengthTag:
		p.Seal = f.bytes
	case inPart | 10<<3 | lengthTag:
		p.Heights = f.bytes
	case inPart | 11<<3 | lengthTag:
		p.Ends = f.bytes
	case inPath | 1<<3:
		p.Path.Turns = f.number
	case inPath | 2<<3 | lengthTag:
		p.Path.Siblings = f.bytes
	}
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
