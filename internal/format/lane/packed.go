package lane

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
