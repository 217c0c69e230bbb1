package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"math/big"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tallyway/tallylog/internal/format/comb"
)

var claimSigner = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func signedClaim(message []byte) Claim {
	key, _ := KeyOf(claimSigner)
	return Claim{Key: key, Message: message, Signature: ed25519.Sign(claimSigner, message)}
}

// sameVerdict returns what a claim gets with no cache, alone and in a batch, both with its key's table and without.
func sameVerdict(t *testing.T, s Scheme, c Claim) bool {
	t.Helper()
	want := verifyOnce(c.Key, c.Message, c.Signature)
	tabled := new(busyKey)
	tabled.table.Store(comb.NewKey(c.Key))
	for _, key := range []*busyKey{new(busyKey), tabled} {
		s.(ed25519Scheme).busy.Add(c.Key, key)
		if alone, batched := s.Verify(c), s.Verify(c, signedClaim(nil)); alone != want || batched != want {
			t.Fatalf("%+v is %v with no cache, %v alone and %v in a batch (table: %v)", c, want, alone, batched, key == tabled)
		}
	}
	return want
}

// smallOrderEncodings returns the 14 ways to write the eight points of small order.
func smallOrderEncodings() (all [][]byte) {
	var ys [][]byte
	for _, point := range curve.EIGHT_TORSION {
		ys = append(ys, curve.NewCompressedEdwardsY().SetEdwardsPoint(point)[:])
	}
	for _, low := range []byte{0xed, 0xee} { // 0 and 1, plus the field's prime
		ys = append(ys, slices.Concat([]byte{low}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	}
	for _, y := range ys {
		all = append(all, y, append(slices.Clone(y[:31]), y[31]^0x80))
	}
	slices.SortFunc(all, bytes.Compare)
	return slices.CompactFunc(all, bytes.Equal)
}

func TestEveryPathAcceptsEverySmallOrderSignatureAsZIP215Demands(t *testing.T) {
	s, accepted := newEd25519(), 0
	for _, key := range smallOrderEncodings() {
		for _, r := range smallOrderEncodings() {
			if sameVerdict(t, s, Claim{Key: PublicKey(key), Signature: slices.Concat(r, make([]byte, 32))}) {
				accepted++
			}
		}
	}
	if accepted != 14*14 {
		t.Fatalf("%d were accepted", accepted)
	}
}

// Any member can choose such a key for its broker, and then sign what only a cofactored check accepts.
func TestEveryPathAcceptsAKeyWithAPartOfSmallOrder(t *testing.T) {
	for _, torsion := range curve.EIGHT_TORSION {
		// The secret and the nonce are both 1.
		point := curve.NewEdwardsPoint().Add(curve.ED25519_BASEPOINT_POINT, torsion)
		key, message := curve.NewCompressedEdwardsY().SetEdwardsPoint(point)[:], []byte("pay")
		challenge := sha512.Sum512(slices.Concat(key, key, message))
		k, _ := scalar.NewFromBytesModOrderWide(challenge[:])
		s, _ := k.Add(k, scalar.One()).MarshalBinary()
		if !sameVerdict(t, newEd25519(), Claim{Key: PublicKey(key), Message: message, Signature: slices.Concat(key, s)}) {
			t.Errorf("the signature of %x was refused", key)
		}
	}
}

func TestEveryPathRefusesAnyChangedBitAndAnUnreducedScalar(t *testing.T) {
	s, good := newEd25519(), signedClaim([]byte("pay"))
	if !sameVerdict(t, s, good) {
		t.Fatal("a good signature was refused")
	}
	for _, field := range [][]byte{good.Key[:], good.Message, good.Signature} {
		for bit := range 8 * len(field) {
			if field[bit/8] ^= 1 << (bit % 8); sameVerdict(t, s, good) {
				t.Fatalf("%+v was accepted", good)
			}
			field[bit/8] ^= 1 << (bit % 8)
		}
	}
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	scalar := good.Signature[32:]
	slices.Reverse(scalar)
	order.Add(order, new(big.Int).SetBytes(scalar)).FillBytes(scalar)
	if slices.Reverse(scalar); sameVerdict(t, s, good) {
		t.Fatal("an unreduced scalar was accepted")
	}
}

// Its R is the negative of the right one, and so differs from it only in the sign of x.
func TestEveryPathRefusesASignatureWithItsNonceNegated(t *testing.T) {
	key, message := curve.ED25519_BASEPOINT_COMPRESSED[:], []byte("pay")
	challenge := sha512.Sum512(slices.Concat(key, key, message))
	k, _ := scalar.NewFromBytesModOrderWide(challenge[:])
	s, _ := k.Sub(k, scalar.One()).MarshalBinary()
	if sameVerdict(t, newEd25519(), Claim{Key: PublicKey(key), Message: message, Signature: slices.Concat(key, s)}) {
		t.Fatal("it was accepted")
	}
}

func TestOnlyGoodSignaturesEarnAKeyItsTable(t *testing.T) {
	earnsTable(t, earlyTables-1, 2)
	earnsTable(t, earlyTables, tableAfter)
}

func earnsTable(t *testing.T, keysBefore int64, signatures int) {
	s, good := newEd25519().(ed25519Scheme), signedClaim([]byte("pay"))
	s.repeated.Store(keysBefore)
	for range signatures {
		if key, known := s.busy.Peek(good.Key); known && key.table.Load() != nil {
			t.Fatal("the table came early")
		}
		if s.Verify(Claim{Key: good.Key, Signature: good.Signature}) || !s.Verify(good) {
			t.Fatal("a wrong verdict")
		}
	}
	if key, _ := s.busy.Peek(good.Key); key.table.Load() == nil {
		t.Fatal("the key has no table")
	}
}

func FuzzEveryPathGivesOneVerdict(f *testing.F) {
	s, good := newEd25519(), signedClaim([]byte("pay"))
	f.Add(good.Key[:], good.Message, good.Signature)
	f.Add(good.Key[:], good.Message, good.Signature[:31])
	for _, point := range smallOrderEncodings() {
		f.Add(point, good.Message, slices.Concat(point, make([]byte, 32)))
	}
	f.Fuzz(func(t *testing.T, key, message, signature []byte) {
		if key, ok := ToPublicKey(key); ok {
			sameVerdict(t, s, Claim{Key: key, Message: message, Signature: signature})
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	s, c := newEd25519(), signedClaim(make([]byte, 80))
	for b.Loop() {
		s.Verify(c)
	}
}
