package identity

import (
	"crypto/sha512"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const cachedTables = 256

// tables holds 30 KB of multiples for each frequent key, with which a check needs almost no
// doublings. They follow from the key alone, so all clients of a process share them.
var tables, _ = lru.New[PublicKey, *curve.EdwardsBasepointTable](cachedTables) // fails only for a size below 1

// tableOf returns nil if the key is not a point.
func tableOf(key PublicKey) *curve.EdwardsBasepointTable {
	if table, ok := tables.Get(key); ok {
		return table
	}
	point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(key[:]))
	if err != nil {
		return nil
	}
	table := curve.NewEdwardsBasepointTable(point)
	tables.Add(key, table)
	return table
}

// verifyByTable applies the ZIP-215 rule, as every other path does: S is reduced, R is a point
// in any encoding, and [S]B - [k]A - R has small order.
func verifyByTable(c Claim) bool {
	table := tableOf(c.Key)
	if table == nil || len(c.Signature) != SignatureSize {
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
	kA.MulBasepoint(table, &k)
	return sB.Sub(&sB, &kA).Sub(&sB, &r).IsSmallOrder()
}
