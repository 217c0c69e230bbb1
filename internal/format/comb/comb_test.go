package comb

import (
	"crypto/ed25519"
	"slices"
	"testing"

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

func BenchmarkCheck(b *testing.B) {
	signer, key := signerOf(make([]byte, 32))
	message := make([]byte, 80)
	signature := ed25519.Sign(signer, message)
	claims := slices.Repeat([]Claim{{key, message, signature}}, 8)
	expanded, _ := voi.NewExpandedPublicKey(key.encoded[:])
	for name, f := range map[string]func(){
		"table":   func() { NewKey(key.encoded) },
		"one":     func() { Confirm(claims[:1]) },
		"eight":   func() { Confirm(claims) },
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
