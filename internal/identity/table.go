package identity

import (
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// keyTable holds 30 KB of a key's multiples, with which a check needs almost no doublings.
// That pays for brokers' keys, which are few and sign most of what anyone checks.
type keyTable struct{ multiples *curve.EdwardsBasepointTable }

// newKeyTable returns false if the key is not a point.
func newKeyTable(key PublicKey) (keyTable, bool) {
	point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&key))
	if err != nil {
		return keyTable{}, false
	}
	return keyTable{curve.NewEdwardsBasepointTable(point)}, true
}

// verify applies the ZIP-215 rule, as every other path does: S is reduced, R is a point in any
// encoding, and [S]B - [k]A - R has small order.
func (t keyTable) verify(c Claim) bool {
	if len(c.Signature) != SignatureSize {
		return false
	}
	encodedR, encodedS := c.Signature[:curve.CompressedPointSize], c.Signature[curve.CompressedPointSize:]
	var s, k scalar.Scalar
	var r, sB, kA curve.EdwardsPoint
	if _, err := s.SetCanonicalBytes(encodedS); err != nil {
		return false
	}
	if _, err := r.SetCompressedY((*curve.CompressedEdwardsY)(encodedR)); err != nil {
		return false
	}
	challenge := sha512.Sum512(slices.Concat(encodedR, c.Key[:], c.Message))
	if _, err := k.SetBytesModOrderWide(challenge[:]); err != nil {
		return false
	}
	sB.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &s)
	kA.MulBasepoint(t.multiples, &k)
	return sB.Sub(&sB, &kA).Sub(&sB, &r).IsSmallOrder()
}
