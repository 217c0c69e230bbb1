package identity

import (
	"crypto/ed25519"
	"crypto/x509"
)

// readByLibrary is how the first rules read a certificate: by what crypto/x509 accepts.
func readByLibrary(der []byte) (*certificate, error) {
	if len(der) > MaxCertificate {
		return readCertificate(der) // which refuses it in the same words
	}
	c, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, errNotX509
	}
	key, ok := c.PublicKey.(ed25519.PublicKey)
	if !ok || c.SignatureAlgorithm != x509.PureEd25519 {
		return nil, errNotEd25519
	}
	return &certificate{
		signed: c.RawTBSCertificate, signature: c.Signature, serial: c.SerialNumber.Bytes(), notBefore: c.NotBefore, notAfter: c.NotAfter,
		name: c.Subject.CommonName, units: c.Subject.OrganizationalUnit, key: PublicKey(key),
	}, nil
}

// readCA reads a member's CA as a configuration with these rules does.
func readCA(rules Rules, der []byte) (*certificate, error) {
	if rules == FirstRules {
		return readByLibrary(der)
	}
	return readCertificate(der)
}

// readIssued takes either kind under the first rules, since whoever knows only a cluster
// file of that time must be able to check approvals that were made later.
func readIssued(rules Rules, der []byte) (*certificate, error) {
	if rules == FirstRules {
		if c, err := readByLibrary(der); err == nil {
			return c, nil
		}
	}
	return readCertificate(der)
}
