// Package comb confirms Ed25519 signatures under keys that sign again and again, from a table of each
// key's multiples.
//
// It never refuses a signature. It confirms one only if s is reduced and R is the canonical encoding of
// [s]B - [k]A, for some k that equals the challenge modulo the group's order. ZIP-215 accepts every such
// signature, and an honest signer makes no other. The caller must give the rest to a full verifier.
// All inputs are public, so nothing here takes constant time.
package comb

import (
	"crypto/ed25519"
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// A key's table takes 24 KB, and the base point's 192 KB. A check takes 56 additions and 15 doublings.
var (
	keyShape  = shape{teeth: 8, combs: 2, rounds: 16}
	baseShape = shape{teeth: 11, combs: 2, rounds: 12}

	base = sync.OnceValue(func() *table {
		b, _ := decode(*curve.ED25519_BASEPOINT_COMPRESSED)
		return newTable(baseShape, b)
	})
)

// Key is a public key with its table. It is immutable.
type Key struct {
	encoded [ed25519.PublicKeySize]byte
	table   *table
}

// NewKey returns nil for bytes that are no point. It takes about as long as five ordinary checks.
func NewKey(encoded [ed25519.PublicKeySize]byte) *Key {
	a, ok := decode(encoded)
	if !ok {
		return nil
	}
	return &Key{encoded, newTable(keyShape, a)}
}

// Claim says that Key signed Message.
type Claim struct {
	Key                *Key
	Message, Signature []byte
}

// Confirm reports whether all the claims are confirmed. They share one inversion, and nothing is left to chance.
func Confirm(claims []Claim) bool {
	var sums [16]point
	for len(claims) > 0 {
		some := claims[:min(len(claims), len(sums))]
		claims = claims[len(some):]
		for i, c := range some {
			if !c.sum(&sums[i]) {
				return false
			}
		}
		flatten(sums[:len(some)])
		for i, c := range some {
			if sums[i].encode() != [32]byte(c.Signature) {
				return false
			}
		}
	}
	return true
}

// sum finds the point that the signature's first half should encode. It returns false for a malformed one.
func (c Claim) sum(into *point) bool {
	if len(c.Signature) != ed25519.SignatureSize || !scalar.ScMinimalVartime(c.Signature[32:]) {
		return false
	}
	digest := sha512.Sum512(append(append(append(make([]byte, 0, 256), c.Signature[:32]...), c.Key.encoded[:]...), c.Message...))
	// These fail only for other lengths.
	var s, challenge scalar.Scalar
	_, _ = s.SetBits(c.Signature[32:])
	_, _ = challenge.SetBytesModOrderWide(digest[:])
	var ofBase, ofKey terms
	base().choose(&s, &ofBase)
	c.Key.table.choose(&challenge, &ofKey)
	*into = neutral
	for round := keyShape.rounds - 1; ; round-- {
		ofBase.addRound(into, baseShape, round, false)
		if ofKey.addRound(into, keyShape, round, true); round == 0 {
			return true
		}
		into.double()
	}
}
