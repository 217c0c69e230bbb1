package chapter

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A summary may list 65,536 lanes, so each wire.ChapterLane is written and read in place, with no message made of it.
const (
	lanesField                   = 7
	chainField, chainBeforeField = 5, 6
	leastLaneSize, mostLaneSize  = 8 + proof.Size, 32 + 2*proof.Size
)

// appendTo adds the lane to a summary, as wire.Encode would.
func (l *laneSummary) appendTo(b []byte) []byte {
	b = append(protowire.AppendTag(b, lanesField, protowire.BytesType), 0)
	start := len(b)
	for i, n := range [...]uint64{uint64(l.id.Topic), uint64(l.id.Number), l.start.End, l.end.End - l.start.End} {
		if n != 0 {
			b = protowire.AppendVarint(protowire.AppendTag(b, protowire.Number(i+1), protowire.VarintType), n)
		}
	}
	b = protowire.AppendBytes(protowire.AppendTag(b, chainField, protowire.BytesType), l.end.Chain[:])
	if l.end.End > l.start.End {
		b = protowire.AppendBytes(protowire.AppendTag(b, chainBeforeField, protowire.BytesType), l.start.Chain[:])
	}
	b[start-1] = byte(len(b) - start)
	return b
}

// cutLanes parses the lanes of an untrusted summary, and returns its other fields.
func cutLanes(b []byte) (lanes []laneSummary, rest []byte, ok bool) {
	lanes = make([]laneSummary, 0, min(len(b)/leastLaneSize, 1<<16))
	for len(b) > 0 {
		if number, form, tag := protowire.ConsumeTag(b); number == lanesField && form == protowire.BytesType {
			contents, size := protowire.ConsumeBytes(b[tag:])
			if lanes = append(lanes, laneSummary{}); size < 0 || !lanes[len(lanes)-1].parse(contents) {
				return nil, nil, false
			}
			b = b[tag+size:]
		} else if _, _, size := protowire.ConsumeField(b); size > 0 {
			rest, b = append(rest, b[:size]...), b[size:]
		} else {
			return nil, nil, false
		}
	}
	return lanes, rest, true
}

func (l *laneSummary) parse(b []byte) bool {
	var numbers [chainField]uint64
	var chain, before []byte
	for len(b) > 0 {
		number, form, tag := protowire.ConsumeTag(b)
		var size int
		switch {
		case tag < 0:
			return false
		case number < chainField && form == protowire.VarintType:
			numbers[number], size = protowire.ConsumeVarint(b[tag:])
		case number == chainField && form == protowire.BytesType:
			chain, size = protowire.ConsumeBytes(b[tag:])
		case number == chainBeforeField && form == protowire.BytesType:
			before, size = protowire.ConsumeBytes(b[tag:])
		default:
			size = protowire.ConsumeFieldValue(number, form, b[tag:])
		}
		if size < 0 {
			return false
		}
		b = b[tag+size:]
	}
	l.id = lane.ID{Topic: wire.TopicID(numbers[1]), Number: uint32(numbers[2])}
	l.start.End, l.end.End = numbers[3], numbers[3]+numbers[4]
	copy(l.end.Chain[:], chain)
	l.start.Chain = l.end.Chain
	copy(l.start.Chain[:], before)
	return true
}
