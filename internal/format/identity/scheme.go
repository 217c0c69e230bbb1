package identity

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"

	"github.com/tallyway/tallylog/internal/format/comb"
)

// SignatureSize is the length of every signature.
const SignatureSize = ed25519.SignatureSize

// cachedKeys bounds the caches of expanded keys and of checked certificates.
const cachedKeys = 16384

// PublicKey is an Ed25519 key.
type PublicKey [ed25519.PublicKeySize]byte

// ToPublicKey converts untrusted bytes, and reports whether they had the right length.
func ToPublicKey(b []byte) (PublicKey, bool) {
	if len(b) != len(PublicKey{}) {
		return PublicKey{}, false
	}
	return PublicKey(b), true
}

// KeyOf returns a signer's public key.
func KeyOf(signer crypto.Signer) (PublicKey, error) {
	key, ok := signer.Public().(ed25519.PublicKey)
	if !ok {
		return PublicKey{}, errors.New("keys must be Ed25519")
	}
	return PublicKey(key), nil
}

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// Scheme makes and checks signatures. Only tests and the simulator replace Ed25519.
type Scheme interface {
	Sign(signer crypto.Signer, message []byte) ([]byte, error)
	// Verify reports whether every claim holds.
	Verify(claims ...Claim) bool
}

// Claim says that Key signed Message.
type Claim struct {
	Key                PublicKey
	Message, Signature []byte
}

// zip215 accepts the same signatures alone and in a batch, so brokers always agree.
var zip215 = &voi.Options{Verify: voi.VerifyOptionsZIP_215}

// A key gets a table, which halves the time of each check, once it has signed so often while it was among
// the latest busyKeys. So tables take 100 MB at most, and making them adds at most a third to the checks that earned them.
const tableAfter, busyKeys = 16, 4096

// The first earlyTables keys need only sign twice, so that a client has its brokers' before any load begins.
const earlyTables = 1024

type ed25519Scheme struct {
	verifier *cache.Verifier
	busy     *lru.Cache[PublicKey, *busyKey]
	repeated *atomic.Int64 // keys that have signed twice
}

type busyKey struct {
	signed atomic.Int64
	table  atomic.Pointer[comb.Key]
}

func newEd25519() Scheme {
	busy, _ := lru.New[PublicKey, *busyKey](busyKeys) // fails only for a size below one
	return ed25519Scheme{cache.NewVerifier(cache.NewLRUCache(cachedKeys)), busy, new(atomic.Int64)}
}

func (ed25519Scheme) Sign(signer crypto.Signer, message []byte) ([]byte, error) {
	if key, ok := signer.(ed25519.PrivateKey); ok {
		return voi.Sign(voi.PrivateKey(key), message), nil // the same signature, in half the time
	}
	return signer.Sign(rand.Reader, message, crypto.Hash(0))
}

// Verify leaves every refusal to the library, so a table can change no verdict.
func (s ed25519Scheme) Verify(claims ...Claim) bool {
	tabled := make([]comb.Claim, 0, 16)
	var others []Claim
	for _, c := range claims {
		if key, known := s.busy.Get(c.Key); known && key.table.Load() != nil {
			tabled = append(tabled, comb.Claim{Key: key.table.Load(), Message: c.Message, Signature: c.Signature})
		} else {
			others = append(others, c)
		}
	}
	if !comb.Confirm(tabled) {
		return s.verifyInFull(claims)
	}
	if !s.verifyInFull(others) {
		return false
	}
	for _, c := range others {
		s.busy.ContainsOrAdd(c.Key, new(busyKey))
		if key, known := s.busy.Peek(c.Key); known && key.table.Load() == nil && s.earns(key.signed.Add(1)) {
			key.table.Store(comb.NewKey(c.Key))
		}
	}
	return true
}

func (s ed25519Scheme) earns(signed int64) bool {
	return signed == tableAfter || signed == 2 && s.repeated.Add(1) <= earlyTables
}

func (s ed25519Scheme) verifyInFull(claims []Claim) bool {
	switch len(claims) {
	case 0:
		return true
	case 1:
		return s.verifier.VerifyWithOptions(claims[0].Key[:], claims[0].Message, claims[0].Signature, zip215)
	}
	batch := voi.NewBatchVerifierWithCapacity(len(claims))
	for i := range claims {
		s.verifier.AddWithOptions(batch, claims[i].Key[:], claims[i].Message, claims[i].Signature, zip215)
	}
	return batch.VerifyBatchOnly(nil)
}

// verifyOnce is for signatures whose result is cached, so the key need not be.
func verifyOnce(key PublicKey, message, signature []byte) bool {
	return voi.VerifyWithOptions(key[:], message, signature, zip215)
}
