package proof

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
)

const (
	// padRoom is the least that SHA-256 adds to a message: a marker and the length.
	padRoom = 1 + 8
	// stateAt is where the running hash lies in the library's saved state, which has stateSize bytes.
	stateAt, stateSize = 4, 108
)

// Short is room for a message of up to MaxShort bytes. Most hashes are of one.
type Short [3 * sha256.BlockSize]byte

// MaxShort leaves room in a Short for the padding.
const MaxShort = len(Short{}) - padRoom

// Sum returns the SHA-256 of the first n bytes. All the rest must be zero, and are overwritten. With the padding in place
// the library needs one pass and no copy, which saves a fifth of the time. See journal/decisions/costs-on-the-way-in.md.
func (s *Short) Sum(n int) Hash {
	padded := s[:(n+padRoom+sha256.BlockSize-1)&^(sha256.BlockSize-1)]
	padded[n] = 0x80
	binary.BigEndian.PutUint64(padded[len(padded)-8:], uint64(n)*8)
	h := sha256.New()
	h.Write(padded)
	var room [stateSize]byte
	state, _ := h.(encoding.BinaryAppender).AppendBinary(room[:0]) // documented never to fail
	return Hash(state[stateAt:])
}
