package proof

import (
	"cmp"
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
	// wideCost is how many blocks in pairs take as long as one block of each slot.
	wideCost = 7
)

// Many hashes messages that do not depend on each other. That takes a third of the time that they would one by one
// with AVX-512, and about half with the SHA extensions. A sum is written at some time up to the next Flush.
type Many struct {
	sums        [Width]*Hash
	slots       [Width * slotSize]byte
	state       [8][Width]uint32
	at, end     [Width]uint32 // in slots, of what is left of each padded message; an idle slot reads from 0
	size        [Width]uint32
	busy, fresh uint16
}

var (
	initialState = [8]uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}
	initialHash  = func() (h Hash) {
		_, _ = binary.Encode(h[:], binary.BigEndian, initialState)
		return h
	}()
)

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
	if len(message) > MaxRoom || !wide && !paired {
		*sum = sha256.Sum256(message)
	} else {
		copy(m.Room(sum, len(message)), message)
	}
}

// Room returns the place for a message of up to MaxRoom bytes. Fill all of it before the next call.
func (m *Many) Room(sum *Hash, size int) []byte {
	if m.busy == math.MaxUint16 && wide {
		m.advance()
	} else if m.busy == math.MaxUint16 {
		m.Flush()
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
	if paired && m.busy != 0 {
		m.finishInPairs()
	}
	for ; m.busy != 0; m.busy &= m.busy - 1 {
		i := bits.TrailingZeros16(m.busy)
		*m.sums[i] = sha256.Sum256(m.slots[i*slotSize:][:m.size[i]])
	}
	clear(m.at[:])
}

// finishInPairs starts each message again, and keeps two going.
func (m *Many) finishInPairs() {
	var states [2]Hash
	var sums [2]*Hash
	var at, left [2]uint32
	for {
		for k := range 2 {
			if left[k] == 0 && m.busy != 0 {
				i := uint32(bits.TrailingZeros16(m.busy)) % Width
				states[k], sums[k], at[k], left[k] = initialHash, m.sums[i], i*slotSize, m.end[i]-i*slotSize
				m.busy &= m.busy - 1
			}
		}
		step := cmp.Or(min(left[0], left[1]), max(left[0], left[1]))
		if step == 0 {
			return
		}
		compressPair(&states, &m.slots[at[0]], &m.slots[at[1]], int(step/block))
		for k := range 2 {
			if left[k] > step {
				at[k], left[k] = at[k]+step, left[k]-step
			} else if left[k] > 0 {
				*sums[k], at[k], left[k] = states[k], 0, 0
			}
		}
	}
}

// worthAdvancing reports whether finishing the messages together is quicker than starting each again.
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
			m.at[i], m.busy = 0, m.busy&^(1<<i)
		}
	}
}
