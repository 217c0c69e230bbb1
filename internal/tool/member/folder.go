// Package member does what a member does alone, in a folder that holds its secrets:
// making its keys and card, signing the cluster file, and issuing certificates.
// Only the card and the signature are meant to leave the member's machines.
package member

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// Names of the files in a member's folder.
const (
	CardFile      = "card.toml"
	SignatureFile = "signature.toml"
	ClusterFile   = "cluster.toml"
	BrokerFile    = brokerName + ".toml"
	StoreFile     = "store.toml"
	DataFolder    = "data"

	brokerName = "broker"
	caKeyFile  = "ca.key"
	// signedFolder has the CA's signature of each draft.
	signedFolder = "signed"
	// readingKeyFile has every reading key that the member has had.
	readingKeyFile = "reading.key"
)

// Folder is a member's folder, with its CA loaded.
type Folder struct {
	Dir  string
	Card config.Card
	// Revoked, if set, names the keys that get no certificate, since no broker would take it.
	Revoked func(identity.Peer) bool

	authority identity.Authority
	// fingerprint is the broker's setting, which the member's other holders then need too.
	fingerprint string
}

// Create makes a member's CA, its broker's key, certificate and settings, its reading key, and its card.
// For sshKey, which is the CA's, see config.CreateKey. Of the card it takes the name, address and stores.
// A member of a cluster that is already founded gives its fingerprint. With no address, it is a participant, and gets nothing for a broker.
func Create(dir string, card config.Card, sshKey string, founded ...proof.Hash) (_ *Folder, err error) {
	f, name, address := &Folder{Dir: dir, Card: card}, card.Name, card.Address
	participant, unreachable := address == "" && len(founded) > 0 && len(card.Stores) == 0, error(nil)
	if !participant {
		unreachable = cmp.Or(identity.CheckAddress(address), identity.CheckStores(f.Card.Wire()))
	}
	if err := cmp.Or(identity.CheckName("member", name), unreachable); err != nil {
		return nil, err
	}
	if err := disk.MakeDir(dir, 0o700); err != nil {
		return nil, err
	}
	key, err := config.CreateKey(f.Path(caKeyFile), sshKey)
	if _, noCard := os.Lstat(f.Path(CardFile)); errors.Is(err, fs.ErrExist) && noCard != nil {
		return nil, fmt.Errorf("%w. If an earlier setup init was cut short there, use an empty folder", err)
	} else if err != nil {
		return nil, err
	}
	broker := f.Identity(brokerName)
	defer undoing(dir, caKeyFile, CardFile, readingKeyFile, originFile, BrokerFile, broker.Certificate, broker.Key)(&err)
	if f.authority, err = identity.NewAuthority(name, key, founded...); err != nil {
		return nil, err
	}
	if f.Card.CA = f.authority.Certificate; participant {
		f.fingerprint = founded[0].String()
	} else if err := f.createBroker(); err != nil {
		return nil, err
	}
	if _, err := f.drawReadingKey(); err != nil {
		return nil, err
	}
	return f, config.Create(f.Path(CardFile), config.Encode(f.Card), config.Public)
}

func (f *Folder) createBroker() error {
	broker, err := f.Issue(identity.Peer{Name: brokerName, Roles: identity.Broker | identity.Relay}, DefaultValidity,
		config.BrokerFile{IdentityFile: f.Identity(brokerName), Data: DataFolder})
	if err != nil {
		return err
	}
	f.Card.BrokerKey = broker.Key[:]
	return createOrigin(f.Dir)
}

// Open loads a folder that Create made.
func Open(dir string) (*Folder, error) {
	f := &Folder{Dir: dir}
	if err := config.Read(f.Path(CardFile), &f.Card); err != nil {
		return nil, fmt.Errorf("%s is not a member's folder: %w", dir, err)
	}
	var broker config.BrokerFile
	if config.Read(f.Path(BrokerFile), &broker) == nil { // the CA's machine need not have it
		f.fingerprint = broker.Fingerprint
	}
	// The cluster file has only the key of a participant's CA, so it cannot show that CA's consent.
	if named := identity.FingerprintsIn(f.Card.CA); f.Card.Participant() && len(named) > 0 {
		f.fingerprint = named[0]
	}
	return f, f.loadAuthority()
}

// Path returns the place of a file in the folder.
func (f *Folder) Path(name string) string { return filepath.Join(f.Dir, name) }

// Sign consents to a cluster, which must list the member's card unchanged.
func (f *Folder) Sign(c *identity.Cluster) (config.Signature, error) {
	id, ok := c.MemberNamed(f.Card.Name)
	card := f.Card
	if !c.Rules().HavePrivateTopics() {
		card.ReadingKey = nil
	}
	if !ok || !bytes.Equal(config.Encode(config.CardOf(c.Member(id))), config.Encode(card)) {
		return config.Signature{}, fmt.Errorf("the cluster file does not list %s as %s describes it", f.Card.Name, f.Path(CardFile))
	}
	signature, err := c.Sign(f.authority.Signer, config.DomainFounding, nil)
	if err != nil {
		return config.Signature{}, err
	}
	signed := config.Signature{Member: f.Card.Name, Signature: signature}
	return signed, f.keepSignature(c.ID, signed)
}

// keepSignature refuses a second one of a fingerprint, which would let an earlier founding's folders and proofs count in a new one.
func (f *Folder) keepSignature(fingerprint proof.Hash, signed config.Signature) error {
	path := filepath.Join(f.Path(signedFolder), fingerprint.String()+".toml")
	var last config.Signature // all that earlier releases kept
	again := config.Read(f.Path(SignatureFile), &last) == nil && bytes.Equal(last.Signature, signed.Signature)
	err := disk.MakeDir(filepath.Dir(path), 0o700)
	if err == nil {
		err = config.Create(path, config.Encode(signed), config.Public)
	}
	if again || errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s has signed this draft before, and the signature is in %s. If the cluster was founded then, never found it again from this draft: get a new one from setup assemble", f.Card.Name, path)
	}
	return err
}

// originFile shows that a member's folder is the one in which its keys were made, and no copy.
// It lists the clusters for which that folder has made a vote log.
const originFile = "origin"

// createOrigin is for a folder whose broker's key has just been made.
func createOrigin(folder string) error {
	dir, err := disk.ShareDir(folder)
	if err != nil {
		return err
	}
	return cmp.Or(disk.CreateStamped(dir, dir.Birth, originFile), dir.Close())
}

// SpendOrigin returns true at most once for a cluster, and only in the very folder that Create made.
func SpendOrigin(folder string, cluster proof.Hash) (bool, error) {
	dir, err := disk.ShareDir(folder)
	if err != nil {
		return false, err
	}
	defer func() { _ = dir.Close() }()
	spent, original, err := disk.Stamped(dir, dir.Birth, originFile)
	if !original || bytes.Contains(spent, cluster[:]) {
		return false, err
	}
	return true, disk.Stamp(dir, dir.Birth, originFile, append(spent, cluster[:]...))
}
