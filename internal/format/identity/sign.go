package identity

import (
	"crypto"
	"crypto/sha256"
	"slices"
)

// Domain says what a signature is for, as in "tallylog/report/1", so that one of
// one kind cannot pass for another. It must be unique, and hold no zero byte.
type Domain string

// message is what a key really signs.
func (c *Cluster) message(d Domain, body []byte) []byte {
	sum := sha256.Sum256(body)
	return slices.Concat([]byte(d), []byte{0}, c.era.ID[:], sum[:])
}

// Sign signs body for one domain, in the cluster's era.
func (c *Cluster) Sign(signer crypto.Signer, d Domain, body []byte) ([]byte, error) {
	return c.scheme.Sign(signer, c.message(d, body))
}

// Verify checks what Sign returned.
func (c *Cluster) Verify(key PublicKey, d Domain, body, signature []byte) bool {
	return c.scheme.Verify(Claim{Key: key, Message: c.message(d, body), Signature: signature})
}

// Checker verifies many signatures together, in about half the time.
type Checker struct {
	cluster *Cluster
	claims  []Claim
}

// NewChecker returns an empty Checker, for use by one goroutine.
func (c *Cluster) NewChecker() *Checker { return &Checker{cluster: c} }

// Add takes the arguments of Verify. It keeps signature, but not body.
func (k *Checker) Add(key PublicKey, d Domain, body, signature []byte) {
	k.claims = append(k.claims, Claim{Key: key, Message: k.cluster.message(d, body), Signature: signature})
}

// OK reports whether Verify would accept everything added.
func (k *Checker) OK() bool { return k.cluster.scheme.Verify(k.claims...) }
