package comb

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"pgregory.net/rapid"
)

func signerOf(seed []byte) (ed25519.PrivateKey, *Key) {
	signer := ed25519.NewKeyFromSeed(seed)
	return signer, NewKey([32]byte(signer[32:]))
}

func TestHonestSignaturesAreConfirmedUnlessOneBitOfOneIsChanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var claims []Claim
		for range rapid.IntRange(1, 20).Draw(t, "signatures") {
			signer, key := signerOf(rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "seed"))
			if rapid.Bool().Draw(t, "wide") {
				key = key.Widened()
			}
			message := rapid.SliceOfN(rapid.Byte(), 1, 300).Draw(t, "message")
			claims = append(claims, Claim{key, message, ed25519.Sign(signer, message)})
		}
		if !Confirm(claims) {
			t.Fatal("an honest signature was not confirmed")
		}
		c := rapid.SampledFrom(claims).Draw(t, "claim")
		field := rapid.SampledFrom([][]byte{c.Message, c.Signature, c.Signature[31:32]}).Draw(t, "field")
		bit := rapid.IntRange(0, 8*len(field)-1).Draw(t, "bit")
		if field[bit/8] ^= 1 << (bit % 8); Confirm(claims) {
			t.Fatal("a changed signature was confirmed")
		}
	})
}

// Signatures never bring these factors, so they are given to the tables themselves.
func TestATableGivesTheRightMultipleOrNoneAtTheEndsOfItsRange(t *testing.T) {
	top := make([]byte, 32)
	top[31] = 1 << 4
	limit, _ := scalar.NewFromBits(top)
	b, _ := decode(*curve.ED25519_BASEPOINT_COMPRESSED)
	for _, s := range []shape{keyShape, wideShape, baseShape} {
		table, given := newTable(s, b), 0
		for _, near := range []*scalar.Scalar{scalar.New(), limit, scalar.New().Neg(limit)} {
			factor := scalar.New().Sub(near, scalar.NewFromUint64(4))
			for range 8 {
				var chosen terms
				if !table.choose(*factor.Add(factor, scalar.One()), &chosen) {
					continue
				}
				sum := []point{neutral}
				for round := s.rounds - 1; round >= 0; round-- {
					sum[0].double()
					chosen.addRound(&sum[0], s, round, false)
				}
				want := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, factor)
				if flatten(sum); sum[0].encode() != *curve.NewCompressedEdwardsY().SetEdwardsPoint(want) {
					t.Errorf("%v gave a wrong multiple for %v", s, factor)
				}
				given++
			}
		}
		if given < 12 {
			t.Errorf("%v gave only %d", s, given)
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	signer, key := signerOf(make([]byte, 32))
	message := make([]byte, 80)
	signature := ed25519.Sign(signer, message)
	claims := slices.Repeat([]Claim{{key, message, signature}}, 8)
	expanded, _ := voi.NewExpandedPublicKey(key.encoded[:])
	wide := slices.Repeat([]Claim{{key.Widened(), message, signature}}, 8)
	for name, f := range map[string]func(){
		"table":   func() { NewKey(key.encoded) },
		"one":     func() { Confirm(claims[:1]) },
		"eight":   func() { Confirm(claims) },
		"wide":    func() { Confirm(wide) },
		"library": func() { voi.VerifyExpanded(expanded, message, signature) },
		"sign":    func() { voi.Sign(voi.PrivateKey(signer), message) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f()
			}
		})
	}
}
