package identity

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const domainRequest Domain = "tallylog/request/1"

const (
	// NonceSize is enough random bytes to tell a request from any other.
	NonceSize = 16
	// maxRequestFields bounds what a request decodes into. It is well above the fields of the
	// fullest valid one: the most revocations, or a proposal with the most topics and groups.
	maxRequestFields = 1 << 14
	// MaxLinkFields bounds those of a link of the chain, which may hold a configuration that two proposals made.
	MaxLinkFields = 2 * maxRequestFields
)

// RequestID is the hash of a request's member, certificate and body. The author
// signs it, so nobody can replay a body under another certificate for the same key.
type RequestID = proof.Hash

// IDOf returns the id of a request, without checking it.
func IDOf(s *wire.SignedRequest) RequestID {
	certificate := sha256.Sum256(s.GetCertificate())
	return proof.Sum(proof.KindRequest, binary.BigEndian.AppendUint32(nil, s.GetMember()), certificate[:], s.GetBody())
}

// Request is an authentic request. It is immutable.
type Request struct {
	ID     RequestID
	Era    proof.Hash // the id of the one that its signature names
	Peer   Peer
	Body   *wire.Request
	Signed *wire.SignedRequest
	// Unknown says that the signed body has a field that Body lacks.
	Unknown bool
	// Needs names the rules without which a build would find such a field.
	Needs Rules

	vouchers checkedVouchers
}

// SignRequest signs body, in which the caller has set a fresh nonce and the expiry.
func (cr *Credential) SignRequest(c *Cluster, body *wire.Request) (*Request, error) {
	return cr.Current().SignAs(c, body)
}

// SignAs is SignRequest under this very certificate, even if it has been renewed. The same body then has the same id in every era.
func (cr *Credential) SignAs(c *Cluster, body *wire.Request) (*Request, error) {
	signed := &wire.SignedRequest{Body: wire.Encode(body), Member: uint32(cr.Member), Certificate: cr.Certificate}
	id := IDOf(signed)
	var err error
	if signed.Signature, err = c.Sign(cr.Signer, domainRequest, id[:]); err != nil {
		return nil, err
	}
	return &Request{ID: id, Era: c.era.ID, Peer: cr.Peer, Body: body, Signed: signed, Needs: rulesNeeded(signed)}, nil
}

// OpenRequest checks an untrusted request's certificate and signature, decodes it, and checks its vouchers.
func (c *Cluster) OpenRequest(s *wire.SignedRequest) (*Request, error) {
	peer, err := c.Authenticate(wire.MemberID(s.GetMember()), s.GetCertificate())
	if err != nil {
		return nil, err
	}
	r := &Request{ID: IDOf(s), Era: c.era.ID, Peer: peer, Body: &wire.Request{}, Signed: s}
	if !c.Verify(peer.Key, domainRequest, r.ID[:], s.Signature) {
		return nil, fmt.Errorf("request of %s: %w", peer.Name, ErrSignature)
	}
	if err := wire.DecodeAtMost(maxRequestFields, s.Body, r.Body); err != nil {
		return nil, err
	}
	r.Needs = rulesNeeded(s)
	r.Unknown = r.Needs == NewestRules && wire.Dropped(s.Body, r.Body)
	r.vouchers = c.checkVouchers(r)
	return r, nil
}
