package proof

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"sync"
)

// Width is how many messages a Many hashes at once.
const Width = 16

const (
	// MaxRoom is the longest message that is hashed beside others.
	MaxRoom = 4096
	block   = sha256.BlockSize
	// slotSize has room for the padding, which also keeps the slots out of one set of the processor's cache.
	slotSize = MaxRoom + block
	// wideCost is how many blocks of one message take as long as one block of each slot.
	wideCost = 5
)

// Many hashes messages that do not depend on each other. With AVX-512 that takes a quarter of the time
// that they would one by one. A sum is written at some time up to the next Flush.
type Many struct {
	sums        [Width]*Hash
	slots       [Width * slotSize]byte
	state       [8][Width]uint32
	at, end     [Width]uint32 // in slots, of what is left of each padded message
	size        [Width]uint32
	busy, fresh uint16
}

var spare = sync.Pool{New: func() any { return new(Many) }}

// NewMany returns one that must be closed.
func NewMany() *Many { return spare.Get().(*Many) }

// Close is the last Flush.
func (m *Many) Close() {
	m.Flush()
	clear(m.sums[:])
	spare.Put(m)
}

// Sum is like the function of that name. It copies the parts.
func (m *Many) Sum(sum *Hash, kind Kind, parts ...[]byte) {
	size := 1
	for _, p := range parts {
		size += len(p)
	}
	if size > MaxRoom {
		*sum = Sum(kind, parts...)
		return
	}
	b := m.Room(sum, size)
	b[0], b = byte(kind), b[1:]
	for _, p := range parts {
		b = b[copy(b, p):]
	}
}

// Digest is Sum for a message that has no kind.
func (m *Many) Digest(sum *Hash, message []byte) {
	if len(message) > MaxRoom || !wide {
		*sum = sha256.Sum256(message)
	} else {
		copy(m.Room(sum, len(message)), message)
	}
}

// Room returns the place for a message of up to MaxRoom bytes. Fill all of it before the next call.
func (m *Many) Room(sum *Hash, size int) []byte {
	if !wide {
		m.Flush()
	} else if m.busy == math.MaxUint16 {
		m.advance()
	}
	i := bits.TrailingZeros16(^m.busy) % Width
	padded := m.slots[i*slotSize:][:slotSize:slotSize][:(size+8+block)&^(block-1)]
	if size < len(padded)-block {
		clear(padded[size:])
	}
	last := (*[block]byte)(padded[len(padded)-block:])
	*last = [block]byte{}
	padded[size] = 0x80
	binary.BigEndian.PutUint64(last[block-8:], uint64(size)*8)
	m.at[i], m.end[i], m.size[i], m.sums[i] = uint32(i*slotSize), uint32(i*slotSize+len(padded)), uint32(size), sum
	m.busy, m.fresh = m.busy|1<<i, m.fresh|1<<i
	return padded[:size:size]
}

// Flush writes all sums.
func (m *Many) Flush() {
	for m.busy != 0 && wide && m.worthAdvancing() {
		m.advance()
	}
	for ; m.busy != 0; m.busy &= m.busy - 1 {
		i := bits.TrailingZeros16(m.busy)
		*m.sums[i] = sha256.Sum256(m.slots[i*slotSize:][:m.size[i]])
	}
}

// worthAdvancing reports whether finishing the messages together is quicker than starting each again alone.
func (m *Many) worthAdvancing() bool {
	if m.busy == math.MaxUint16 {
		return true
	}
	var longest, alone uint32
	for busy := m.busy; busy != 0; busy &= busy - 1 {
		i := bits.TrailingZeros16(busy) % Width
		longest, alone = max(longest, m.end[i]-m.at[i]), alone+m.size[i]+block
	}
	return longest*wideCost < alone
}

// advance hashes until the shortest message ends.
func (m *Many) advance() {
	step := uint32(slotSize)
	for busy := m.busy; busy != 0; busy &= busy - 1 {
		i := bits.TrailingZeros16(busy) % Width
		step = min(step, m.end[i]-m.at[i])
	}
	compress(&m.state, m.fresh, &m.slots[0], &m.at, int(step/block))
	m.fresh = 0
	for busy := m.busy; busy != 0; busy &= busy - 1 {
		i := bits.TrailingZeros16(busy) % Width
		if m.at[i] += step; m.at[i] == m.end[i] {
			sum, s := m.sums[i], &m.state
			binary.BigEndian.PutUint64(sum[0:], uint64(s[0][i])<<32|uint64(s[1][i]))
			binary.BigEndian.PutUint64(sum[8:], uint64(s[2][i])<<32|uint64(s[3][i]))
			binary.BigEndian.PutUint64(sum[16:], uint64(s[4][i])<<32|uint64(s[5][i]))
			binary.BigEndian.PutUint64(sum[24:], uint64(s[6][i])<<32|uint64(s[7][i]))
			m.at[i], m.busy = 0, m.busy&^(1<<i) // an idle slot reads the first, which is long enough for any step
		}
	}
}
