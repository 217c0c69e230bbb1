package config

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/pemtext"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// ExpiryWarning is how long before a certificate expires the warnings begin.
const ExpiryWarning = 30 * 24 * time.Hour

const (
	renewalPoll   = 2 * time.Second
	warningPeriod = time.Hour
)

// CredentialFile names a certificate and its key.
type CredentialFile struct {
	Member      string `toml:"member"`
	Certificate string `toml:"certificate"`
	Key         string `toml:"key"`
}

// IdentityFile is the part that the files of brokers, relays and clients share.
type IdentityFile struct {
	Cluster string `toml:"cluster"`
	// Fingerprint is the cluster's. It is needed only if the member's CA does not name it.
	Fingerprint string `toml:"fingerprint,omitempty"`
	CredentialFile
}

// HolderFile is the settings of a certificate's holder: a BrokerFile, RelayFile or ProfileFile.
type HolderFile interface {
	load(path string, role identity.Roles) (Identity, error)
}

// Identity is who a process is, and in which cluster.
type Identity struct {
	Known
	Credential *identity.Credential
	// CertificatePath is where a renewed certificate will appear. It is empty for one from memory.
	CertificatePath string

	fingerprint string // the setting
}

func (f IdentityFile) load(path string, role identity.Roles) (Identity, error) {
	if err := required("cluster", f.Cluster); err != nil {
		return Identity{}, in(path, err)
	}
	known, err := LoadCluster(Beside(path, f.Cluster))
	if err != nil {
		return Identity{}, err
	}
	id, err := f.identity(path, known, role)
	id.fingerprint = f.Fingerprint
	if err != nil || role == identity.Broker { // whose data folder has a say
		return id, err
	}
	return id, in(path, id.CheckCluster())
}

func (f CredentialFile) identity(path string, known Known, role identity.Roles) (Identity, error) {
	credential, err := f.credential(path, known.Cluster, role)
	return Identity{Known: known, Credential: credential, CertificatePath: Beside(path, f.Certificate)}, err
}

func (f CredentialFile) credential(path string, c *identity.Cluster, role identity.Roles) (*identity.Credential, error) {
	if err := cmp.Or(required("member", f.Member), required("certificate", f.Certificate), required("key", f.Key)); err != nil {
		return nil, in(path, err)
	}
	certificate, certificateErr := ReadCertificate(Beside(path, f.Certificate))
	key, keyErr := ReadKey(Beside(path, f.Key))
	if err := cmp.Or(certificateErr, keyErr); err != nil {
		return nil, err
	}
	if held, ok := key.(*agentKey); ok {
		if role.Has(identity.Broker | identity.Relay) {
			return nil, fmt.Errorf("%s: a server signs too often to leave its key to an SSH agent", path)
		}
		// Otherwise every handshake would fail, which looks like an outage.
		if err := held.check(); err != nil {
			return nil, in(path, err)
		}
	}
	credential, err := newCredential(c, f.Member, certificate, key, role)
	return credential, in(path, err)
}

func newCredential(c *identity.Cluster, memberName string, certificate []byte, key crypto.Signer, role identity.Roles) (*identity.Credential, error) {
	member, ok := c.MemberNamed(memberName)
	if !ok {
		return nil, fmt.Errorf("cluster %s has no member %q", c.Config.Name, memberName)
	}
	credential, err := identity.NewCredential(c, member, certificate, key)
	if err != nil {
		return nil, suggestExport(err)
	}
	if !credential.Peer.Roles.Has(role) {
		return nil, fmt.Errorf("certificate %s is for %s, not %s", credential.Peer.Name, credential.Peer.Roles, role)
	}
	// A ban in the cluster file may have been lifted since, so only brokers judge that.
	return credential, credential.Peer.ValidAt(time.Now().UnixNano())
}

// Expires returns when the current certificate does.
func (id Identity) Expires() time.Time { return time.Unix(0, id.Credential.Current().Peer.NotAfter) }

// KeepRenewed takes up each new certificate that is put in the old one's place, and
// warns while the current one is near its end. It returns when ctx ends.
func (id Identity) KeepRenewed(ctx context.Context, log *slog.Logger) {
	log = log.With("certificate", cmp.Or(id.CertificatePath, id.Credential.Peer.Name))
	var warned time.Time
	var settled []byte
	for tick := time.Tick(renewalPoll); ; {
		renewed, err := id.renew(&settled)
		if renewed {
			log.Info("using the renewed certificate", "expires", id.Expires())
		}
		switch {
		case time.Since(warned) < warningPeriod:
		case err != nil:
			warned = time.Now()
			log.Warn("keeping the old certificate", "error", err)
		case time.Until(id.Expires()) < ExpiryWarning:
			warned = time.Now()
			log.Warn("the certificate expires soon: run tallylog cert renew", "expires", id.Expires())
		}
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
}

// renew keeps in settled the bytes of a file that holds the certificate in use, which need no parsing.
func (id Identity) renew(settled *[]byte) (bool, error) {
	if id.CertificatePath == "" {
		return false, nil
	}
	saved, err := ReadSaved(id.CertificatePath)
	if err != nil || *settled != nil && bytes.Equal(saved, *settled) {
		return false, err
	}
	text, err := pemtext.Tidy(saved)
	if *settled = nil; err != nil {
		return false, in(id.CertificatePath, err)
	}
	certificate, err := decodePEM(id.CertificatePath, text, pemCertificate)
	if err != nil {
		return false, err
	}
	if bytes.Equal(certificate, id.Credential.Current().Certificate) {
		*settled = saved
		return false, nil
	}
	cluster := id.Filed().Cluster
	peer, err := cluster.Authenticate(id.Credential.Member, certificate)
	// A new CA counts only once the cluster file has it, so that the process could also start again.
	if errors.Is(err, identity.ErrOtherCA) {
		if now, unread := LoadCluster(id.path); unread == nil && now.Cluster.ID == cluster.ID {
			cluster = now.Cluster
			peer, err = cluster.Authenticate(id.Credential.Member, certificate)
		}
	}
	if err == nil {
		err = peer.ValidAt(time.Now().UnixNano())
	}
	if err == nil {
		err = id.Credential.Renew(cluster, certificate)
	}
	return err == nil, suggestExport(err)
}

func suggestExport(err error) error {
	if errors.Is(err, identity.ErrOtherCA) {
		return fmt.Errorf("%w; if its CA is new, use a cluster file from tallylog cluster export", err)
	}
	return err
}

// CheckOwn refuses a cluster that the holders of a CA's certificates have no reason to call theirs.
// Anyone can found a cluster with the same names, and there vote in a CA from a public card. So that
// CA must itself have signed the fingerprint, unless the holder's settings give one.
func (k Known) CheckOwn(m wire.MemberID, ca identity.PublicKey, fingerprint string) error {
	switch id := k.Cluster.ID.String(); {
	case fingerprint != "" && !strings.EqualFold(fingerprint, id):
		return fmt.Errorf("%s is another cluster's: its fingerprint is %s, and the settings ask for %.80s", k.path, id, fingerprint)
	case fingerprint != "" || m < k.Genesis.Members() && k.Genesis.Issuer(m) == ca || k.Cluster.NamedBy(m, ca):
		return nil
	}
	return fmt.Errorf("%s may be forged, since the CA of %s never signed its fingerprint. If that CA was made without one, "+
		"get your cluster's fingerprint from a source that you trust, and give it as the setting \"fingerprint\"", k.path, k.Cluster.Member(m).Name)
}

// CheckCluster is CheckOwn for the holder's own CA and setting.
func (id Identity) CheckCluster() error {
	return id.CheckOwn(id.Credential.Member, id.Credential.Peer.Issuer, id.fingerprint)
}
