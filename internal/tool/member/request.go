package member

import (
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
)

// Holder returns a folder on a holder's machine, which has no CA. It can only Request.
func Holder(dir, member string) *Folder { return &Folder{Dir: dir, Card: config.Card{Name: member}} }

// RequestFile names the certificate request of a holder.
func RequestFile(name string) string { return name + ".csr" }

// Request writes NAME.key, NAME.toml, and a PKCS #10 request for NAME.crt. For sshKey, see config.CreateKey.
func (f *Folder) Request(name, sshKey string, settings config.HolderFile) (identity.PublicKey, error) {
	if err := cmp.Or(identity.CheckName("member", f.Card.Name), f.checkFree(name), os.MkdirAll(f.Dir, 0o700)); err != nil {
		return identity.PublicKey{}, err
	}
	keyPath := f.Path(f.Identity(name).Key)
	signer, err := config.CreateKey(keyPath, sshKey)
	if err != nil {
		return identity.PublicKey{}, err
	}
	der, err := x509.CreateCertificateRequest(nil, &x509.CertificateRequest{Subject: pkix.Name{CommonName: name}}, signer)
	if err == nil {
		err = config.Create(f.Path(RequestFile(name)), config.EncodeRequest(der), config.Public)
	}
	if err != nil {
		return identity.PublicKey{}, errors.Join(err, os.Remove(keyPath))
	}
	key, err := identity.KeyOf(signer)
	return key, cmp.Or(err, config.Create(f.Path(name+".toml"), config.Encode(settings), config.Public))
}

// SignRequest writes NAME.crt. It takes only the name and key from the request, and the roles and limits from holder.
func (f *Folder) SignRequest(path string, holder identity.Peer, validity time.Duration) (identity.Peer, error) {
	der, err := config.ReadRequest(path)
	if err != nil {
		return identity.Peer{}, err
	}
	request, err := x509.ParseCertificateRequest(der)
	if err == nil {
		err = request.CheckSignature()
	}
	if err != nil {
		return identity.Peer{}, fmt.Errorf("%s: %w", path, err)
	}
	key, ok := request.PublicKey.(ed25519.PublicKey)
	if !ok {
		return identity.Peer{}, fmt.Errorf("%s: the key must be Ed25519, not %v", path, request.PublicKeyAlgorithm)
	}
	holder.Name, holder.Key = request.Subject.CommonName, identity.PublicKey(key)
	if err := cmp.Or(f.checkFree(holder.Name), checkValidity(validity)); err != nil {
		return identity.Peer{}, err
	}
	peer, err := f.certify(f.Path(f.Identity(holder.Name).Certificate), holder, validity)
	if err != nil {
		return peer, err
	}
	if err := f.welcome(peer); !errors.Is(err, fs.ErrNotExist) { // the CA's machine need not have reading.key
		return peer, err
	}
	return peer, nil
}
