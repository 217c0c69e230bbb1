package votelog

import (
	"encoding/binary"

	"github.com/tallyway/tallylog/internal/storage/segment"
)

// Each Append writes one frame to a "votes" segment. Numbers are little-endian.
//
//	u64 sequence number of the frame, from 1
//	u64 sequence number from which no frame may be missing
//	u64 number of the newest segment that exists
//	u8  1 for a seal, else 0
//	records to the end, each: u64 height, u32 length, data
//
// Once a frame is synced, a seal is written after it, for the next frame to overwrite. It is
// synced only if the anchor lacks its outer file. Any frame or seal thus proves that all lower numbers were
// synced: a bad frame before one is damage, and a bad frame before none is a torn tail.
//
// Frames may be missing up to the one with the latest decision, or a vote above it. Blocks lost there can be
// had from peers, and the broker never votes at those heights again.
const (
	headerSize     = 25
	recordOverhead = 12
	sealSize       = segment.Overhead + headerSize
)

var le = binary.LittleEndian

// Record is one entry of the log. The log does not look inside Data.
type Record struct {
	Height uint64
	Data   []byte
	// Decides says that the record proves its height decided, so that no vote at or below
	// that height matters any more. It is not stored.
	Decides bool
}

type header struct {
	sequence, wholeFrom, newestSegment uint64
	seal                               bool
}

func (h header) encode() []byte {
	b := le.AppendUint64(make([]byte, 0, headerSize), h.sequence)
	b = le.AppendUint64(le.AppendUint64(b, h.wholeFrom), h.newestSegment)
	if h.seal {
		return append(b, 1)
	}
	return append(b, 0)
}

func encodeRecords(records []Record) []byte {
	var b []byte
	for _, r := range records {
		b = le.AppendUint32(le.AppendUint64(b, r.Height), uint32(len(r.Data)))
		b = append(b, r.Data...)
	}
	return b
}

func decode(body []byte) (h header, records []Record, ok bool) {
	if len(body) < headerSize {
		return header{}, nil, false
	}
	h = header{le.Uint64(body), le.Uint64(body[8:]), le.Uint64(body[16:]), body[24] == 1}
	for rest := body[headerSize:]; len(rest) > 0; {
		if len(rest) < recordOverhead || int64(le.Uint32(rest[8:])) > int64(len(rest)-recordOverhead) {
			return header{}, nil, false
		}
		end := recordOverhead + int(le.Uint32(rest[8:]))
		records = append(records, Record{Height: le.Uint64(rest), Data: rest[recordOverhead:end:end]})
		rest = rest[end:]
	}
	return h, records, true
}
