package identity

import (
	"crypto"
	"errors"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Credential is a certificate with its secret key. Its fields never change, so
// whoever shows the certificate must take it from Current.
type Credential struct {
	Member      wire.MemberID
	Certificate []byte // DER
	Signer      crypto.Signer
	Peer        Peer

	latest *atomic.Pointer[Credential] // shared with its renewals
}

// NewCredential checks that the certificate is the member's, and the signer its holder.
func NewCredential(c *Cluster, m wire.MemberID, certificate []byte, signer crypto.Signer) (*Credential, error) {
	peer, err := c.Authenticate(m, certificate)
	if err != nil {
		return nil, err
	}
	key, err := KeyOf(signer)
	if err != nil {
		return nil, err
	}
	if key != peer.Key {
		return nil, errors.New("the key is not the one in the certificate")
	}
	cr := &Credential{m, certificate, signer, peer, new(atomic.Pointer[Credential])}
	cr.latest.Store(cr)
	return cr, nil
}

// Current returns the latest renewal. It is safe from any goroutine.
func (cr *Credential) Current() *Credential { return cr.latest.Load() }

// Renew makes Current return another certificate for the same key, name, roles and limits.
func (cr *Credential) Renew(c *Cluster, certificate []byte) error {
	next, err := NewCredential(c, cr.Member, certificate, cr.Signer)
	if err != nil {
		return err
	}
	if next.Peer.Name != cr.Peer.Name || next.Peer.Roles != cr.Peer.Roles || next.Peer.Limits != cr.Peer.Limits {
		return errors.New("a renewed certificate must keep its name, roles and limits")
	}
	next.latest = cr.latest
	cr.latest.Store(next)
	return nil
}
