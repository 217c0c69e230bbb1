package member

import (
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// DefaultValidity is how long a certificate lasts unless its issuer says otherwise.
const DefaultValidity = 365 * 24 * time.Hour

const (
	maxValidity = 20 * DefaultValidity
	// backdating lets machines whose clocks are behind accept a new certificate.
	backdating = time.Hour
)

// Identity names the files of a certificate's holder, as seen from the folder.
func (f *Folder) Identity(name string) config.IdentityFile {
	return holderFiles(f.Card.Name, name, f.fingerprint)
}

func holderFiles(member, name, fingerprint string) config.IdentityFile {
	return config.IdentityFile{Cluster: ClusterFile, Fingerprint: fingerprint, CredentialFile: config.CredentialFile{
		Member: member, Certificate: name + ".crt", Key: name + ".key",
	}}
}

// Issue writes NAME.key, NAME.crt, and the holder's settings as NAME.toml.
// Of the holder it takes the name, roles and limits.
func (f *Folder) Issue(holder identity.Peer, validity time.Duration, settings config.HolderFile) (_ identity.Peer, err error) {
	name := holder.Name
	if err := cmp.Or(f.checkFree(name), checkValidity(validity)); err != nil {
		return identity.Peer{}, err
	}
	files := f.Identity(name)
	signer, err := config.CreateKey(f.Path(files.Key), "")
	if err != nil {
		return identity.Peer{}, err
	}
	defer undoing(f.Dir, files.Key, name+".toml", files.Certificate)(&err)
	if holder.Key, err = identity.KeyOf(signer); err != nil {
		return identity.Peer{}, err
	}
	peer, err := f.certify(f.Path(files.Certificate), holder, validity)
	if err != nil {
		return identity.Peer{}, err
	}
	if err := f.welcome(peer); err != nil {
		return identity.Peer{}, err
	}
	return peer, config.Create(f.Path(name+".toml"), config.Encode(settings), config.Public)
}

// checkFree refuses a holder's name whose files would take the place of others.
func (f *Folder) checkFree(name string) error {
	if err := identity.CheckName("certificate", name); err != nil {
		return err
	}
	files, yetToCome := f.Identity(name), []string{SignatureFile, ClusterFile, readingKeyFile}
	for _, file := range []string{files.Key, files.Certificate, name + ".toml"} {
		if _, err := os.Lstat(f.Path(file)); !errors.Is(err, fs.ErrNotExist) || slices.Contains(yetToCome, file) {
			return fmt.Errorf("%s is taken: choose another name, or renew the certificate", f.Path(file))
		}
	}
	return nil
}

// Renew replaces a certificate of this CA, or of the former one until its key is destroyed, by one for the same key, name, roles and limits.
// It needs no secret of the holder's.
func (f *Folder) Renew(path string, validity time.Duration) (identity.Peer, error) {
	peer, err := f.read(path)
	if err := cmp.Or(err, checkValidity(validity), checkAlone(path)); err != nil {
		return identity.Peer{}, err
	}
	// The folder's cluster file may be older than the retirement.
	if f.FromFormerCA(peer) && (!f.changingCA() || f.sawRetired(peer)) {
		return identity.Peer{}, fmt.Errorf("%s is from a retired CA: issue a new certificate", path)
	}
	return f.certify(path, peer, validity)
}

// sawRetired reports whether a client with the folder's cluster file has learnt that a certificate's CA counts no more.
func (f *Folder) sawRetired(peer identity.Peer) bool {
	known, self, err := f.cluster()
	if err == nil {
		known, err = known.Newest()
	}
	return err == nil && !known.Cluster.HasIssuer(self, peer.Issuer)
}

// checkAlone refuses a certificate's file that also holds a key or a chain, which renewing would destroy.
func checkAlone(path string) error {
	text, err := config.ReadPEM(path)
	_, rest := pem.Decode(text)
	if next, _ := pem.Decode(rest); next != nil {
		return fmt.Errorf("%s holds more than a certificate, and renewing would discard the rest: put the certificate in a file of its own", path)
	}
	return err
}

// Certificates reads those in the folder, in order of file name. It gives only
// the paths of those from another CA, such as one that was retired.
func (f *Folder) Certificates() (peers []identity.Peer, foreign []string, _ error) {
	names, err := fs.Glob(os.DirFS(f.Dir), "*.crt")
	if err != nil {
		return nil, nil, err
	}
	for _, name := range names {
		switch peer, err := f.read(f.Path(name)); {
		case errors.Is(err, identity.ErrOtherCA):
			foreign = append(foreign, f.Path(name))
		case err != nil:
			return nil, nil, err
		default:
			peers = append(peers, peer)
		}
	}
	return peers, foreign, nil
}

func (f *Folder) read(path string) (identity.Peer, error) {
	der, err := config.ReadCertificate(path)
	if err != nil {
		return identity.Peer{}, err
	}
	peer, err := f.issued(der)
	if err != nil {
		return identity.Peer{}, fmt.Errorf("%s: %w", path, err)
	}
	return peer, nil
}

func (f *Folder) certify(path string, peer identity.Peer, validity time.Duration) (identity.Peer, error) {
	// The number is drawn from the key, so that revoking it ends the key's other certificates too.
	peer.Serial = cmp.Or(peer.Serial, peer.Key.Serial())
	if f.Revoked != nil && !peer.Roles.Has(identity.Broker) && f.Revoked(peer) {
		return identity.Peer{}, fmt.Errorf("the key of %s has been revoked, and no certificate can bring it back: make a new one under another name, with cert issue or cert request", peer.Name)
	}
	if err := f.renewKeyNote(); err != nil {
		return identity.Peer{}, err
	}
	now := time.Now()
	peer.NotBefore, peer.NotAfter = now.Add(-backdating).UnixNano(), now.Add(validity).UnixNano()
	der, err := f.authority.Issue(peer)
	if err != nil {
		return identity.Peer{}, err
	}
	if err := config.Replace(path, config.EncodeCertificate(der), config.Public); err != nil {
		return identity.Peer{}, err
	}
	return f.authority.Issued(der)
}

func checkValidity(d time.Duration) error {
	if d < time.Second || d > maxValidity {
		return fmt.Errorf("a certificate may be valid for 1s to %.0fh, not %v", maxValidity.Hours(), d)
	}
	return nil
}

// Holder returns a folder on a holder's machine, which has no CA. It can only Request.
func Holder(dir, member string) *Folder { return &Folder{Dir: dir, Card: config.Card{Name: member}} }

// RequestFile names the certificate request of a holder.
func RequestFile(name string) string { return name + ".csr" }

// Request writes NAME.key, NAME.toml, and a PKCS #10 request for NAME.crt. For sshKey, see config.CreateKey.
func (f *Folder) Request(name, sshKey string, settings config.HolderFile) (_ identity.PublicKey, err error) {
	if err := cmp.Or(identity.CheckName("member", f.Card.Name), f.checkFree(name), disk.MakeDir(f.Dir, 0o700)); err != nil {
		return identity.PublicKey{}, err
	}
	keyFile := f.Identity(name).Key
	signer, err := config.CreateKey(f.Path(keyFile), sshKey)
	if err != nil {
		return identity.PublicKey{}, err
	}
	defer undoing(f.Dir, keyFile, name+".toml", RequestFile(name))(&err)
	der, err := x509.CreateCertificateRequest(nil, &x509.CertificateRequest{Subject: pkix.Name{CommonName: name}}, signer)
	if err == nil {
		err = config.Create(f.Path(RequestFile(name)), config.EncodeRequest(der), config.Public)
	}
	if err != nil {
		return identity.PublicKey{}, err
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
