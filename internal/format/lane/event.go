package lane

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// An event's bytes are the same in a batch, on disk and in a delivery. Numbers
// are little-endian, and a length of all ones marks a missing key or value.
//
//	31 bits of the size of the whole event, 1 that says its value is packed
//	u32 topic, u16 lane, u16 Count, i64 producer's timestamp
//	u32 key length, u32 value length
//	key, value
//	headers to the end, each: u32 name length, u32 value length, name, value
const (
	// EventOverhead is the size of an event with no key, value or headers.
	EventOverhead = 28
	// MaxEventSize bounds the key, value and headers of one event together.
	MaxEventSize = 1 << 20
	// ContentsOverhead is how much of EventOverhead is in the contents, which start at the key's length.
	ContentsOverhead = 8

	headerOverhead = 8
	packedBit      = 1 << 31
	missing        = math.MaxUint32
)

// ErrMalformed is returned for bytes that are not an event.
var ErrMalformed = errors.New("malformed event")

var le = binary.LittleEndian

// Header is a named value that travels with an event. It is an alias, so that
// the public package can spell out the same type, and no slice of them is copied.
type Header = struct {
	Name  string
	Value []byte
}

// Fields is an event before it is encoded.
type Fields struct {
	Lane       ID
	Timestamp  int64
	Key, Value []byte
	Headers    []Header
	Count      Count
	Packed     bool // the value is
	// Choice is not encoded. A producer keeps it, to place the event again after a split.
	Choice Choice
}

// Size is what counts against MaxEventSize.
func (f *Fields) Size() int {
	size := len(f.Key) + len(f.Value)
	for _, h := range f.Headers {
		size += headerOverhead + len(h.Name) + len(h.Value)
	}
	return size
}

// CheckTimestamp refuses a time that Unix nanoseconds cannot hold.
func CheckTimestamp(t time.Time) error {
	if !time.Unix(0, t.UnixNano()).Equal(t) {
		return fmt.Errorf("a timestamp must be between the years 1678 and 2262, not in %d", t.Year())
	}
	return nil
}

// Append encodes the event at the end of b.
func (f *Fields) Append(b []byte) []byte {
	size := uint32(EventOverhead + f.Size())
	if f.Packed {
		size |= packedBit
	}
	b = le.AppendUint32(b, size)
	b = le.AppendUint32(b, uint32(f.Lane.Topic))
	b = le.AppendUint32(b, f.Count.With(f.Lane.Number))
	b = le.AppendUint64(b, uint64(f.Timestamp))
	return f.AppendContents(b)
}

// AppendContents encodes only the key, value and headers.
func (f *Fields) AppendContents(b []byte) []byte {
	b = appendLength(appendLength(b, f.Key), f.Value)
	b = append(append(b, f.Key...), f.Value...)
	for _, h := range f.Headers {
		b = appendLength(le.AppendUint32(b, uint32(len(h.Name))), h.Value)
		b = append(append(b, h.Name...), h.Value...)
	}
	return b
}

func appendLength(b, field []byte) []byte {
	if field == nil {
		return le.AppendUint32(b, missing)
	}
	return le.AppendUint32(b, uint32(len(field)))
}

// Event is the bytes of one well-formed event.
type Event []byte

// CutEvent checks the event at the start of untrusted bytes, and returns what follows it.
func CutEvent(b []byte) (e Event, rest []byte, err error) {
	if len(b) < EventOverhead {
		return nil, nil, ErrMalformed
	}
	size := int64(le.Uint32(b) &^ packedBit)
	if size < EventOverhead || size > min(int64(len(b)), EventOverhead+MaxEventSize) {
		return nil, nil, ErrMalformed
	}
	_, _, headers, ok := cutPair(b[EventOverhead-ContentsOverhead : size])
	for ok && len(headers) > 0 {
		_, _, headers, ok = cutPair(headers)
	}
	if !ok {
		return nil, nil, ErrMalformed
	}
	return Event(b[:size:size]), b[size:], nil
}

// cutPair reads two lengths and then two fields: a key and value, or a header.
func cutPair(b []byte) (first, second, rest []byte, ok bool) {
	if len(b) < headerOverhead {
		return nil, nil, nil, false
	}
	first, rest, firstOK := cutField(b[headerOverhead:], le.Uint32(b))
	second, rest, secondOK := cutField(rest, le.Uint32(b[4:]))
	return first, second, rest, firstOK && secondOK
}

func cutField(b []byte, length uint32) (field, rest []byte, ok bool) {
	switch {
	case length == missing:
		return nil, b, true
	case int64(length) > int64(len(b)):
		return nil, nil, false
	}
	return b[:length:length], b[length:], true
}

// WithContents returns an event of the same lane and timestamp. Its contents, of up to size
// bytes, are what fill appends, and may be untrusted.
func (e Event) WithContents(size int, fill func([]byte) ([]byte, error)) (Event, error) {
	const head = EventOverhead - ContentsOverhead
	b, err := fill(append(make([]byte, 0, head+size), e[:head]...))
	if err != nil {
		return nil, err
	}
	le.PutUint32(b, uint32(len(b)))
	e, _, err = CutEvent(b)
	return e, err
}

// Lane returns the lane that the event is for.
func (e Event) Lane() ID { return ID{wire.TopicID(le.Uint32(e[4:])), uint32(le.Uint16(e[8:]))} }

// Count returns the one for which the event's lane was chosen. If it was appended, its topic had that count then.
func (e Event) Count() Count { return Count(le.Uint16(e[10:])) }

// Timestamp returns the producer's time.
func (e Event) Timestamp() int64 { return int64(le.Uint64(e[12:])) }

// KeyValue returns the key and value without copying them. A missing one is nil.
func (e Event) KeyValue() (key, value []byte) {
	key, value, _, _ = cutPair(e[EventOverhead-ContentsOverhead:])
	return key, value
}

// Headers yields the headers in order.
func (e Event) Headers() iter.Seq[Header] {
	return func(yield func(Header) bool) {
		_, _, rest, _ := cutPair(e[EventOverhead-ContentsOverhead:])
		for len(rest) > 0 {
			var name, value []byte
			name, value, rest, _ = cutPair(rest)
			if !yield(Header{string(name), value}) {
				return
			}
		}
	}
}

// Fields undoes Append, without copying.
func (e Event) Fields() Fields {
	key, value := e.KeyValue()
	return Fields{Lane: e.Lane(), Timestamp: e.Timestamp(), Key: key, Value: value, Headers: slices.Collect(e.Headers()), Count: e.Count(), Packed: e.Packed()}
}

// Digest is the event's hash. It is never sent: knowing it shows that one had the bytes.
func (e Event) Digest() proof.Hash { return sha256.Sum256(e) }

// Leaf is the public hash of the event with that digest.
func Leaf(digest *proof.Hash) proof.Hash {
	b := proof.Short{byte(proof.KindEventLeaf)}
	*(*proof.Hash)(b[1:]) = *digest
	return b.Sum(1 + proof.Size)
}

// A packed value starts with a byte for its dictionary's number, and three for its plain length.
const (
	// PackedHeadSize is the size of those two.
	PackedHeadSize = 4
	// MaxGrowth bounds a plain value by its packed one, so that a reader's memory stays bounded.
	MaxGrowth = 16
)

// DictionaryNumber counts a cluster's dictionaries from 1, in the order in which they took force.
type DictionaryNumber uint8

// AppendPackedHead starts a packed value.
func AppendPackedHead(b []byte, dictionary DictionaryNumber, plain int) []byte {
	return le.AppendUint32(b, uint32(plain)<<8|uint32(dictionary))
}

// Packed reports whether the value is compressed. No event from before the fifth rules is.
func (e Event) Packed() bool { return len(e) > 0 && le.Uint32(e)&packedBit != 0 }

// Saved returns by how many bytes a producer has shortened the value in packing it.
func (f *Fields) Saved() int {
	if !f.Packed || len(f.Value) < PackedHeadSize {
		return 0
	}
	return max(int(le.Uint32(f.Value)>>8)-len(f.Value), 0)
}

// Packing returns the dictionary that a packed value names, and its plain length. Both
// are 0 if the value is not packed, or claims to grow by more than is allowed.
func (e Event) Packing() (dictionary DictionaryNumber, plain int) {
	if !e.Packed() {
		return 0, 0
	}
	_, value := e.KeyValue()
	if len(value) < PackedHeadSize {
		return 0, 0
	}
	if plain = int(le.Uint32(value) >> 8); value[0] == 0 || plain > MaxGrowth*len(value) || len(e)-len(value)+plain > EventOverhead+MaxEventSize {
		return 0, 0
	}
	return DictionaryNumber(value[0]), plain
}

// PlainSize is the most memory that the event takes once it has been opened.
func (e Event) PlainSize() int {
	_, plain := e.Packing()
	return len(e) + plain
}

// WithRoomForValue returns a copy that is not packed, and its value of so many bytes for the caller to fill in.
func (e Event) WithRoomForValue(length int) (plain Event, value []byte) {
	key, old, headers, _ := cutPair(e[EventOverhead-ContentsOverhead:])
	plain = make(Event, len(e)-len(old)+length)
	at := copy(plain, e[:EventOverhead+len(key)])
	copy(plain[at+length:], headers)
	le.PutUint32(plain, uint32(len(plain)))
	le.PutUint32(plain[EventOverhead-4:], uint32(length))
	return plain, plain[at : at+length : at+length]
}
