package records

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
)

const (
	// Headers with this prefix are the gateway's word, so a producer's are left out.
	reserved = "tallylog-"
	// MemberHeader names the member whose producer signed the event.
	MemberHeader = reserved + "member"
	// ErrorHeader says why an event cannot be opened. Its record has no key or value.
	ErrorHeader = reserved + "error"
	// AlteredHeader says how many of the producer's headers were renamed or left out, if any were unfit for Kafka.
	AlteredHeader = reserved + "altered"

	// maxHeaders bounds a record's own, since some clients take the square of their number in time, or read none.
	maxHeaders = 1024
)

// Append encodes a batch of the first events.
// It takes as many as fit in limit bytes, but at least one, and returns their number.
func Append(b []byte, events []tallylog.Record, limit int) (_ []byte, count int) {
	start := len(b)
	b = append(b, make([]byte, headBytes)...)
	base := events[0].Timestamp.UnixMilli()
	latest := base
	// sarama misreads a base before 1970, and an event over 292 years from it. None is so far from 1970.
	if slices.ContainsFunc(events, func(e tallylog.Record) bool { return e.Timestamp.Unix() < 0 }) {
		base = 0
	}
	for ; count < len(events); count++ {
		e, before := &events[count], len(b)
		millis := e.Timestamp.UnixMilli()
		if b = appendRecord(b, e, int32(count), millis-base); count > 0 && len(b)-start > limit {
			b = b[:before]
			break
		}
		latest = max(latest, millis)
	}
	head := kmsg.RecordBatch{
		FirstOffset: int64(events[0].Offset), Length: int32(len(b) - start - lengthEnd), PartitionLeaderEpoch: -1, Magic: magic,
		LastOffsetDelta: int32(count - 1), FirstTimestamp: base, MaxTimestamp: latest,
		ProducerID: -1, ProducerEpoch: -1, FirstSequence: -1, NumRecords: int32(count),
	}
	head.AppendTo(b[:start])
	binary.BigEndian.PutUint32(b[start+crcEnd-4:], crc32.Checksum(b[start+crcEnd:], castagnoli))
	return b, count
}

// appendFit appends a producer's headers in a form that every client can read. Any writer could otherwise stop them.
func appendFit(headers, own []tallylog.Header) []tallylog.Header {
	renamed, omitted := 0, 0
	for _, h := range own {
		switch {
		case strings.HasPrefix(h.Name, reserved):
		case len(headers) == maxHeaders:
			omitted++
		case !utf8.ValidString(h.Name):
			h.Name = strings.ToValidUTF8(h.Name, "?")
			renamed++
			fallthrough
		default:
			headers = append(headers, h)
		}
	}
	if renamed+omitted > 0 {
		headers = append(headers, tallylog.Header{Name: AlteredHeader, Value: fmt.Appendf(nil, "renamed=%d omitted=%d", renamed, omitted)})
	}
	return headers
}

func appendRecord(b []byte, e *tallylog.Record, index int32, millis int64) []byte {
	var room [8]tallylog.Header
	headers := appendFit(room[:0], e.Headers)
	if e.Err != nil {
		headers = append(headers, tallylog.Header{Name: ErrorHeader, Value: []byte(e.Err.Error())})
	}
	count := int32(len(headers) + 1)

	size := 1 + kbin.VarlongLen(millis) + kbin.VarintLen(index) + fieldSize(e.Key) + fieldSize(e.Value) +
		kbin.VarintLen(count) + fieldSize(MemberHeader) + fieldSize(e.Member)
	for _, h := range headers {
		size += fieldSize(h.Name) + fieldSize(h.Value)
	}
	b = append(kbin.AppendVarint(b, int32(size)), 0)
	b = kbin.AppendVarint(kbin.AppendVarlong(b, millis), index)
	b = kbin.AppendVarintBytes(kbin.AppendVarintBytes(b, e.Key), e.Value)
	b = kbin.AppendVarint(b, count)
	for _, h := range headers {
		b = kbin.AppendVarintBytes(kbin.AppendVarintString(b, h.Name), h.Value)
	}
	return kbin.AppendVarintString(kbin.AppendVarintString(b, MemberHeader), e.Member)
}

// Size returns about how many bytes an event takes in a batch.
func Size(e *tallylog.Record) int {
	const lengthsAndDeltas = 7
	size := lengthsAndDeltas + fieldSize(e.Key) + fieldSize(e.Value) + fieldSize(MemberHeader) + fieldSize(e.Member)
	for _, h := range e.Headers {
		size += fieldSize(h.Name) + fieldSize(h.Value)
	}
	return size
}

func fieldSize[T string | []byte](field T) int { return kbin.VarintLen(int32(len(field))) + len(field) }
