// Package proof holds the hashes and Merkle trees that let one signature a block
// stand for every lane head and result in it.
package proof

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"
)

// Size is the length of a Hash.
const Size = sha256.Size

// Hash is a SHA-256 sum.
type Hash [Size]byte

// Kind is the first byte hashed, so that a hash of one kind cannot pass for another.
type Kind byte

// The values are part of the wire and disk formats.
const (
	KindNode Kind = iota + 1
	KindEventLeaf
	KindChain
	KindBatch
	KindBundle
	KindLaneHead
	KindBatchResult
	KindResult
	KindAssignment
	KindBlock
	KindRequest
	KindReceipt
	KindChapter
	KindCheckpoint
	KindCluster
	_
	KindState
	KindChapterPiece
	KindExtract
	KindExtractBatch
	KindExtractRecord
	KindEventKey
	KindEventSecret
	KindBeacon
	KindSessionResults
	KindRoster
	KindEra
	KindHeader
	KindPlan
	KindChainAtHeight
	KindSeal
	KindBatchDigest
	KindSealBatch
	KindSealRecord
	KindLaneEnds
)

// Sum hashes kind and then the parts. At most one part may vary in length.
func Sum(kind Kind, parts ...[]byte) Hash {
	size := 1
	for _, p := range parts {
		size += len(p)
	}
	if size <= MaxShort {
		short, at := Short{byte(kind)}, 1
		for _, p := range parts {
			at += copy(short[at:], p)
		}
		return short.Sum(size)
	}
	h := sha256.New()
	h.Write([]byte{byte(kind)})
	for _, p := range parts {
		h.Write(p)
	}
	var sum Hash
	h.Sum(sum[:0])
	return sum
}

// New starts a Sum whose parts are written one by one.
func New(kind Kind) hash.Hash {
	h := sha256.New()
	h.Write([]byte{byte(kind)})
	return h
}

// ToHash converts untrusted bytes, and reports whether they had the right length.
func ToHash(b []byte) (Hash, bool) {
	if len(b) != Size {
		return Hash{}, false
	}
	return Hash(b), true
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// OrNil returns the bytes of a hash for a message, which leaves out the zero one.
func (h Hash) OrNil() []byte {
	if h == (Hash{}) {
		return nil
	}
	return h[:]
}
