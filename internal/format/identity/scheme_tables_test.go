package identity

import (
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

// verifyAsReleased is the check of d94c1eb, which had no tables. Brokers of both builds judge the same blocks.
func verifyAsReleased(verifier *cache.Verifier, claims []Claim) bool {
	options := &voi.Options{Verify: voi.VerifyOptionsZIP_215}
	if len(claims) == 1 {
		return verifier.VerifyWithOptions(claims[0].Key[:], claims[0].Message, claims[0].Signature, options)
	}
	batch := voi.NewBatchVerifierWithCapacity(len(claims))
	for i := range claims {
		verifier.AddWithOptions(batch, claims[i].Key[:], claims[i].Message, claims[i].Signature, options)
	}
	return batch.VerifyBatchOnly(nil)
}

// multiple is a key or a nonce: so many times the base point, perhaps plus a point of small order.
type multiple struct {
	times   *scalar.Scalar
	encoded []byte
}

func multipleOf(times *scalar.Scalar, torsion int) multiple {
	point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, times)
	return multiple{times, curve.NewCompressedEdwardsY().SetEdwardsPoint(point.Add(point, curve.EIGHT_TORSION[torsion]))[:]}
}

func hashToScalar(parts ...[]byte) *scalar.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	s, _ := scalar.NewFromBytesModOrderWide(digest[:])
	return s
}

func drawMultiple(r *rand.Rand) multiple {
	times := scalar.NewFromUint64(r.Uint64())
	switch times.Invert(times); r.IntN(6) {
	case 0:
		small := smallOrderEncodings()
		return multiple{scalar.New(), small[r.IntN(len(small))]}
	case 1:
		return multipleOf(times.Sub(scalar.NewFromUint64(r.Uint64N(5)), scalar.NewFromUint64(2)), r.IntN(8))
	case 2:
		return multipleOf(times, r.IntN(8))
	}
	return multipleOf(times, 0)
}

func (key multiple) sign(nonce multiple, message []byte) Claim {
	s := hashToScalar(nonce.encoded, key.encoded, message)
	encoded, _ := s.Add(s.Mul(s, key.times), nonce.times).MarshalBinary()
	return Claim{PublicKey(key.encoded), message, slices.Concat(nonce.encoded, encoded)}
}

// spoil makes a near miss, which may still hold under a key of small order.
func spoil(r *rand.Rand, c *Claim) {
	switch r.IntN(7) {
	case 0:
		c.Signature[r.IntN(64)] ^= 1 << r.IntN(8)
	case 1:
		c.Signature[31] ^= 0x80
	case 2:
		c.Signature[63] ^= 0x10 << r.IntN(4)
	case 3:
		c.Key[31] ^= 0x80
	case 4:
		c.Message = append(c.Message, 0)
	case 5:
		c.Signature = append(c.Signature, 0)[:r.IntN(66)]
	case 6:
		order, _ := scalar.BASEPOINT_ORDER.MarshalBinary()
		for i, sum, times := 0, 0, 1+r.IntN(15); i < 32; i, sum = i+1, sum>>8 {
			sum += int(c.Signature[32+i]) + times*int(order[i])
			c.Signature[32+i] = byte(sum)
		}
	}
}

func TestTablesChangeNoVerdictOfTheBuildWithoutThem(t *testing.T) {
	const rounds = 400
	s, released, r := newEd25519().(ed25519Scheme), cache.NewVerifier(cache.NewLRUCache(cachedKeys)), rand.New(rand.NewPCG(0, 0))
	var keys []multiple
	for _, small := range smallOrderEncodings() {
		keys = append(keys, multiple{scalar.New(), small}, drawMultiple(r), drawMultiple(r))
	}
	var checkers sync.WaitGroup
	for seed := range uint64(4) {
		checkers.Go(func() {
			r, accepted := rand.New(rand.NewPCG(seed, 1)), 0
			for round := range rounds {
				// A batch that tables cannot confirm earns no key anything, and which those are depends on
				// the goroutines' order. Lone signatures always count, so every key has its table from here on.
				for i := 0; round == rounds/4 && i < tableAfter*len(keys); i++ {
					s.Verify(keys[i%len(keys)].sign(drawMultiple(r), nil))
				}
				claims := make([]Claim, []int{1, 1, 1, 2, 3, 17}[r.IntN(6)])
				for i := range claims {
					claims[i] = keys[r.IntN(len(keys))].sign(drawMultiple(r), make([]byte, r.IntN(300)))
				}
				if r.IntN(2) == 0 {
					spoil(r, &claims[r.IntN(len(claims))])
				}
				if want := verifyAsReleased(released, claims); s.Verify(claims...) != want {
					t.Errorf("%x should be %v", claims, want)
				} else if want {
					accepted++
				}
			}
			if accepted < rounds/4 || accepted > rounds*3/4 {
				t.Errorf("%d of %d were accepted, which shows little", accepted, rounds)
			}
		})
	}
	checkers.Wait()
	for _, key := range keys {
		if busy, known := s.busy.Peek(PublicKey(key.encoded)); !known || busy.table.Load() == nil {
			t.Errorf("%x earned no table", key.encoded)
		}
	}
}

// Tables confirm sixteen at a time.
func TestOneBadSignatureSpoilsALongBatchWhereverItIs(t *testing.T) {
	s, good := newEd25519(), slices.Repeat([]Claim{signedClaim([]byte("pay"))}, 35)
	for i := range good {
		bad := slices.Clone(good)
		if bad[i].Message = nil; !s.Verify(good...) || s.Verify(bad...) {
			t.Fatalf("a wrong verdict with the bad one at %d", i)
		}
	}
}

func TestOnlyTheLatestKeysKeepTheirTables(t *testing.T) {
	s, first, nonce := newEd25519().(ed25519Scheme), signedClaim(nil), multipleOf(scalar.One(), 0)
	s.Verify(slices.Repeat([]Claim{first}, tableAfter)...)
	if newEd25519().(ed25519Scheme).busy.Contains(first.Key) || !s.busy.Contains(first.Key) {
		t.Fatal("the table is not its scheme's own")
	}
	for secret := range uint64(busyKeys) {
		s.Verify(multipleOf(scalar.NewFromUint64(secret), 0).sign(nonce, nil))
	}
	if s.busy.Len() > busyKeys || s.busy.Contains(first.Key) {
		t.Errorf("%d keys are kept", s.busy.Len())
	}
}
