// Package records converts between Kafka's record batches (format 2) and Tallylog's
// events. Every error wraps the *kerr.Error to answer with.
package records

import (
	"fmt"
	"hash/crc32"
	"math"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
)

const (
	// MaxBytes bounds one batch's records, once decompressed.
	MaxBytes = 16 << 20
	// maxItems bounds a batch's records and headers together, since each takes far more room
	// in memory than on the wire. No more fit one of the cluster's batches, where each takes 8 bytes at least.
	maxItems = batch.MaxBytes / 8
	// ItemBytes is that room.
	ItemBytes = 96
	// maxMillis is the last time that fits an event's timestamp.
	maxMillis = math.MaxInt64 / int64(time.Millisecond)

	// Places in a batch's head.
	lengthEnd = 12
	magicAt   = 16
	crcEnd    = 21
	headBytes = 61

	magic           = 2
	codecMask       = 0x07
	transactionMask = 0x30 // part of a transaction, or its marker
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Numbering is a batch's place among its producer's.
type Numbering struct {
	// ProducerID is negative unless the producer is idempotent.
	ProducerID    int64
	ProducerEpoch int16
	Sequence      int32
}

// Unnumbered is the numbering of a producer that is not idempotent.
var Unnumbered = Numbering{ProducerID: -1}

// Numbered reports whether the producer is idempotent.
func (n Numbering) Numbered() bool { return n.ProducerID >= 0 }

// Precedes reports whether n is earlier than another of its epoch. Sequences wrap at 2^31.
func (n Numbering) Precedes(other Numbering) bool {
	return n.ProducerEpoch == other.ProducerEpoch && (other.Sequence-n.Sequence)<<1 > 0
}

// NumberingOf reads a batch's numbering, and checks nothing else.
func NumberingOf(raw []byte) Numbering {
	var head kmsg.RecordBatch
	if head.ReadFrom(raw) != nil {
		return Unnumbered
	}
	return Numbering{head.ProducerID, head.ProducerEpoch, head.FirstSequence}
}

// Decoder decodes the batches of one request.
type Decoder struct {
	// Budget is how many more bytes it may take: those that it decompresses, and ItemBytes for each record and header.
	Budget int
	// Skip, if set, is told of each record that no event can hold, and the rest of its batch is kept.
	Skip func(error)
}

// Decode reads exactly one batch. Its events have no lane, and may alias raw.
func (d *Decoder) Decode(raw []byte) ([]lane.Fields, error) {
	head, err := decodeHead(raw)
	if err != nil {
		return nil, err
	}
	body := head.Records
	if codec := head.Attributes & codecMask; codec != 0 {
		if body, err = decompress(codec, body, min(d.Budget, MaxBytes)); err != nil {
			d.Budget -= min(d.Budget, MaxBytes) // the most that the attempt can have cost
			return nil, err
		}
		d.Budget -= len(body)
	}
	items := min(maxItems, d.Budget/ItemBytes)
	r := reader{Reader: kbin.Reader{Src: body}, base: head.FirstTimestamp, items: items - int(head.NumRecords)}
	if len(body) > MaxBytes || r.items < 0 {
		return nil, errTooLarge
	}
	defer func() { d.Budget -= (items - max(r.items, 0)) * ItemBytes }()
	events := make([]lane.Fields, 0, head.NumRecords)
	for i := range head.NumRecords {
		var e lane.Fields
		millis, err := r.record(&e)
		if err != nil {
			return nil, fmt.Errorf("record %d: %w", i, err)
		}
		switch err := complete(&e, millis); {
		case err == nil:
			events = append(events, e)
		case d.Skip != nil:
			d.Skip(err)
		default:
			return nil, fmt.Errorf("record %d: %w", i, err)
		}
	}
	if len(r.Src) > 0 {
		return nil, errMalformed
	}
	return events, nil
}

var (
	errMalformed = fmt.Errorf("the batch is malformed: %w", kerr.InvalidRecord)
	errTooLarge  = fmt.Errorf("a batch may have %d records and headers, and %d bytes once decompressed, if its request has room for them: %w", maxItems, MaxBytes, kerr.MessageTooLarge)
)

func decodeHead(raw []byte) (head kmsg.RecordBatch, err error) {
	switch {
	case len(raw) > magicAt && raw[magicAt] != magic:
		err = fmt.Errorf("only the record format of Kafka 0.11 and later is accepted: %w", kerr.UnsupportedForMessageFormat)
	case head.ReadFrom(raw) != nil || int(head.Length) != len(raw)-lengthEnd || head.NumRecords <= 0 || head.ProducerID >= 0 && (head.FirstSequence < 0 || head.ProducerEpoch < 0):
		err = errMalformed
	case uint32(head.CRC) != crc32.Checksum(raw[crcEnd:], castagnoli):
		err = fmt.Errorf("the batch's checksum is wrong: %w", kerr.CorruptMessage)
	case head.Attributes&transactionMask != 0:
		err = fmt.Errorf("transactions are not supported: %w", kerr.InvalidTxnState)
	}
	return head, err
}

// reader reads records itself because kmsg would size a slice by an unchecked count of headers.
type reader struct {
	kbin.Reader
	base  int64 // what timestamps count from
	items int   // how many more headers are allowed
}

func (r *reader) record(e *lane.Fields) (millis int64, err error) {
	b := kbin.Reader{Src: r.VarintBytes()}
	b.Int8() // attributes
	millis = r.base + b.Varlong()
	b.Varint() // the offset within the batch
	e.Key, e.Value = b.VarintBytes(), b.VarintBytes()
	headers := int(b.VarintArrayLen())
	if r.items -= max(headers, 0); r.items < 0 {
		return 0, errTooLarge
	}
	for range headers {
		e.Headers = append(e.Headers, lane.Header{Name: b.VarintString(), Value: b.VarintBytes()})
	}
	if !b.Ok() || len(b.Src) > 0 {
		return 0, errMalformed
	}
	return millis, nil
}

// complete gives an event its timestamp, unless it is past the limits.
func complete(e *lane.Fields, millis int64) error {
	switch {
	case private.Marked(e.Key):
		return fmt.Errorf("its key starts with the bytes that mark an encrypted event: %w", kerr.InvalidRecord)
	case e.Size() > lane.MaxEventSize:
		return fmt.Errorf("it has %d bytes, and the most is %d: %w", e.Size(), lane.MaxEventSize, kerr.MessageTooLarge)
	case millis < -maxMillis || millis > maxMillis:
		return fmt.Errorf("its timestamp is not between the years 1678 and 2262: %w", kerr.InvalidTimestamp)
	case millis == -1: // which stands for none
		e.Timestamp = time.Now().UnixNano() | 1
	default:
		e.Timestamp = millis * int64(time.Millisecond)
	}
	return nil
}

// Millis returns the timestamp that a decoded record came with. The gateway's own are never whole milliseconds.
func Millis(e *lane.Fields) int64 {
	if e.Timestamp%int64(time.Millisecond) != 0 {
		return -1
	}
	return e.Timestamp / int64(time.Millisecond)
}
