package identity

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// MaxCertificate bounds a certificate's DER, which travels with every request.
const MaxCertificate = 1024

// ErrOtherCA means that a certificate is sound, but for its signature.
var ErrOtherCA = errors.New("not from the current CA")

// Authority is a member's CA. Its certificates are X.509 with Ed25519 keys: the
// common name is the holder's name, and each organisational unit is a role or a limit.
type Authority struct {
	Certificate []byte // DER
	Signer      crypto.Signer
}

// NewAuthority makes a self-signed CA. It never expires, since the configuration
// says which CA is a member's. One that is made after the founding names the clusters that it is for.
func NewAuthority(name string, signer crypto.Signer, clusters ...proof.Hash) (Authority, error) {
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: name},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:     x509.KeyUsageCertSign,
		IsCA:         true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	for _, id := range clusters {
		template.URIs = append(template.URIs, clusterURI(id))
	}
	der, err := x509.CreateCertificate(nil, template, template, signer.Public(), signer)
	return Authority{der, signer}, err
}

// Issue certifies p's name, roles, limits, key and dates, and returns the DER. If p has a serial
// number, the new certificate is a renewal of that one, and is revoked along with it.
func (a Authority) Issue(p Peer) ([]byte, error) {
	if err := CheckName("certificate", p.Name); err != nil {
		return nil, err
	}
	units := append(p.Roles.Names(), p.Limits.Units()...)
	if _, _, err := ParseUnits(units); err != nil {
		return nil, err
	}
	ca, err := x509.ParseCertificate(a.Certificate)
	if err != nil {
		return nil, errNotX509
	}
	// Certificates that differ get different serial numbers, with no counter to keep.
	serial := sha256.Sum256(wire.Encode(p.Wire()))
	if p.Serial != (Serial{}) {
		copy(serial[lineageStart:], p.Serial[lineageStart:])
	}
	der, err := x509.CreateCertificate(nil, &x509.Certificate{
		SerialNumber: new(big.Int).SetBytes(serial[:len(Serial{})]),
		Subject:      pkix.Name{CommonName: p.Name, OrganizationalUnit: units},
		NotBefore:    time.Unix(0, p.NotBefore),
		NotAfter:     time.Unix(0, p.NotAfter),
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}, ca, ed25519.PublicKey(p.Key[:]), a.Signer)
	if len(der) > MaxCertificate {
		return nil, fmt.Errorf("the certificate would have %d bytes, and may have %d: name fewer limits, or end some with '*'", len(der), MaxCertificate)
	}
	return der, err
}

type certificateKey struct {
	rules  Rules
	member wire.MemberID
	ca     PublicKey
	sum    [sha256.Size]byte
}

// Authenticate checks that the member's CA, or its former one, signed a certificate, and nothing else.
func (c *Cluster) Authenticate(m wire.MemberID, der []byte) (Peer, error) {
	if c.Member(m) == nil {
		return Peer{}, fmt.Errorf("there is no member %d", m)
	}
	issuers, sum := c.members[m].issuers, sha256.Sum256(der)
	for _, ca := range issuers {
		if peer, ok := c.certificates.Get(certificateKey{c.Rules(), m, ca, sum}); ok {
			return peer, nil
		}
	}
	peer, err := certifiedBy(c.Rules(), issuers[0], der)
	if errors.Is(err, ErrOtherCA) && len(issuers) > 1 {
		peer, err = certifiedBy(c.Rules(), issuers[1], der)
	}
	if err != nil {
		return Peer{}, fmt.Errorf("member %s: %w", c.Member(m).Name, err)
	}
	peer.Member = m
	c.certificates.Add(certificateKey{c.Rules(), m, peer.Issuer, sum}, peer)
	return peer, nil
}

// KeyOfCA returns the key in a CA's certificate.
func KeyOfCA(der []byte) (PublicKey, error) {
	c, err := readCertificate(der)
	if err != nil {
		return PublicKey{}, err
	}
	return c.key, nil
}

// Issued reads a certificate that a signed. The peer's Member stays zero.
func (a Authority) Issued(der []byte) (Peer, error) {
	ca, err := KeyOf(a.Signer)
	if err != nil {
		return Peer{}, err
	}
	return certifiedBy(NewestRules, ca, der)
}

func certifiedBy(rules Rules, ca PublicKey, der []byte) (Peer, error) {
	c, err := readIssued(rules, der)
	if err != nil {
		return Peer{}, err
	}
	peer := Peer{Key: c.key, Name: c.name, Issuer: ca, NotBefore: wire.Time(c.notBefore), NotAfter: wire.Time(c.notAfter)}
	if peer.Roles, peer.Limits, err = ParseUnits(c.units); err != nil {
		return Peer{}, err
	}
	if rules < SixthRules && strings.Contains(string(peer.Limits), "/") {
		return Peer{}, errors.New("a certificate can name a member's own group only from version 6 of the rules, with a cluster file that was exported since")
	}
	if len(c.serial) > len(peer.Serial) {
		return Peer{}, errors.New("a certificate's serial number must fit 16 bytes")
	}
	copy(peer.Serial[len(peer.Serial)-len(c.serial):], c.serial)
	if err := CheckName("certificate", peer.Name); err != nil {
		return Peer{}, err
	}
	if !verifyOnce(ca, c.signed, c.signature) {
		return Peer{}, fmt.Errorf("certificate %s is %w", peer.Name, ErrOtherCA)
	}
	return peer, nil
}

func clusterURI(id proof.Hash) *url.URL {
	return &url.URL{Scheme: "tallylog", Opaque: "cluster:" + id.String()}
}

// NamedBy reports whether a member's CA, or its former one, has the key and has signed this cluster's
// fingerprint into its own certificate. That a configuration lists a CA shows nothing, since cards are public.
func (c *Cluster) NamedBy(m wire.MemberID, ca PublicKey) bool {
	i := slices.Index(c.members[m].issuers, ca)
	if i < 0 {
		return false
	}
	return slices.Contains(FingerprintsIn([][]byte{c.Member(m).Ca, c.Member(m).FormerCa}[i]), c.ID.String())
}

// FingerprintsIn returns those that a CA has signed into its own certificate.
func FingerprintsIn(der []byte) (fingerprints []string) {
	ca, unread := KeyOfCA(der)
	own, err := x509.ParseCertificate(der)
	if unread != nil || err != nil || !verifyOnce(ca, own.RawTBSCertificate, own.Signature) {
		return nil
	}
	for _, u := range own.URIs {
		if fingerprint, ok := strings.CutPrefix(u.String(), "tallylog:cluster:"); ok {
			fingerprints = append(fingerprints, fingerprint)
		}
	}
	return fingerprints
}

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
