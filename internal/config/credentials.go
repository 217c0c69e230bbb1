package config

import (
	"cmp"
	"crypto"
	"encoding/pem"
	"errors"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/pemtext"
)

// Credentials are what a profile names, for a program that keeps them elsewhere than in files.
type Credentials struct {
	// ClusterFile is the text of cluster.toml.
	ClusterFile []byte
	// Fingerprint is the cluster's. It is needed only if the member's CA does not name it.
	Fingerprint string
	// Member is the name of the member whose CA issued the certificate.
	Member string
	// Certificate is in PEM or DER.
	Certificate []byte
	// Signer has the certificate's Ed25519 key, and must be safe for concurrent use.
	Signer crypto.Signer
	// ReadingKeys is the text of the holder's key file or NAME.reading. Only reading a private topic needs it.
	ReadingKeys []byte
}

// Profile checks the credentials, as LoadProfile does those in files.
func (c Credentials) Profile() (*Profile, error) {
	if len(c.ClusterFile) == 0 || c.Member == "" || len(c.Certificate) == 0 || c.Signer == nil {
		return nil, errors.New("ClusterFile, Member, Certificate and Signer must all be set")
	}
	known, err := parseCluster("ClusterFile", c.ClusterFile)
	if err != nil {
		return nil, err
	}
	certificate, certificateErr := pemtext.Tidy(c.Certificate)
	readingKeys, keysErr := pemtext.Tidy(c.ReadingKeys)
	if err := cmp.Or(in("Certificate", certificateErr), in("ReadingKeys", keysErr)); err != nil {
		return nil, err
	}
	der := c.Certificate
	if block, _ := pem.Decode(certificate); block != nil {
		der = block.Bytes
	}
	credential, err := newCredential(known.Cluster, c.Member, der, c.Signer, identity.Clients|identity.Archiver)
	keys := readingKeysIn(readingKeys)
	if len(keys) == 0 && len(c.ReadingKeys) > 0 {
		err = cmp.Or(err, errors.New("ReadingKeys holds no X25519 key in PEM form"))
	}
	profile := &Profile{Identity: Identity{Known: known, Credential: credential, fingerprint: c.Fingerprint}}
	profile.readingKeys.Store(&keys)
	profile.grants.Store(new(grantsIn(readingKeys)))
	if err != nil {
		return nil, err
	}
	return profile, profile.CheckCluster()
}

// Renew takes up later credentials for the same key.
func (p *Profile) Renew(c Credentials) error {
	next, err := c.Profile()
	switch {
	case err != nil:
		return err
	case p.CertificatePath != "":
		return errors.New("a client with a profile renews itself from the profile's files")
	case next.Cluster.ID != p.Cluster.ID:
		return errors.New("they are for another cluster")
	}
	if err := p.Credential.Renew(next.Cluster, next.Credential.Certificate); err != nil {
		return err
	}
	// A key that went missing would have older events rejected as unreadable.
	keys := next.ReadingKeys()
	for _, held := range p.ReadingKeys() {
		if !holds(keys, held) {
			keys = append(keys, held)
		}
	}
	p.readingKeys.Store(&keys)
	if grants := next.Grants(); len(grants) > 0 {
		p.grants.Store(&grants)
	}
	return nil
}
