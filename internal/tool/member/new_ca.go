package member

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// No holder's file ends like these.
const (
	formerKeyFile = caKeyFile + ".former"
	nextKeyFile   = caKeyFile + ".next"
)

// NewCA puts a new CA on the card. The old one goes on signing until the folder's cluster
// file has the new one in force. For sshKey, see config.CreateKey.
func (f *Folder) NewCA(sshKey string) error {
	if f.changingCA() {
		return fmt.Errorf("a change of CA has begun: finish it with member change-ca and member retire-ca, and then destroy %s", f.Path(formerKeyFile))
	}
	if _, _, err := f.cluster(); err != nil {
		return err
	}
	key, err := config.CreateKey(f.Path(nextKeyFile), sshKey)
	if err != nil {
		return err
	}
	next, err := identity.NewAuthority(f.Card.Name, key)
	if err == nil && bytes.Equal(next.Certificate, f.Card.CA) {
		err = errors.New("that is the key of the present CA")
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.Path(nextKeyFile)))
	}
	if err := os.Rename(f.Path(caKeyFile), f.Path(formerKeyFile)); err != nil {
		return err
	}
	if err := os.Rename(f.Path(nextKeyFile), f.Path(caKeyFile)); err != nil {
		return err
	}
	f.Card.CA = next.Certificate
	return config.Replace(f.Path(CardFile), config.Encode(f.Card), config.Public)
}

func (f *Folder) changingCA() bool {
	_, err := os.Lstat(f.Path(formerKeyFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// loadAuthority takes the CA that is in force, since nothing would accept another's certificates.
func (f *Folder) loadAuthority() (err error) {
	certificate, keyFile := []byte(f.Card.CA), caKeyFile
	if f.changingCA() {
		c, self, err := f.cluster()
		if err != nil {
			return err
		}
		if inForce := c.Member(self).Ca; !bytes.Equal(inForce, certificate) {
			certificate, keyFile = inForce, formerKeyFile
		}
	}
	f.authority.Certificate = certificate
	f.authority.Signer, err = config.ReadKey(f.Path(keyFile))
	return err
}

// cluster reads the folder's cluster file, and finds the member in it.
func (f *Folder) cluster() (*identity.Cluster, wire.MemberID, error) {
	known, err := config.LoadCluster(f.Path(ClusterFile))
	if err != nil {
		return nil, 0, err
	}
	self, ok := known.Cluster.MemberNamed(f.Card.Name)
	if !ok {
		return nil, 0, fmt.Errorf("%s has no member %s", f.Path(ClusterFile), f.Card.Name)
	}
	return known.Cluster, self, nil
}

// issued reads a certificate of the member's CA or, during an overlap, of its former one.
func (f *Folder) issued(der []byte) (identity.Peer, error) {
	peer, err := f.authority.Issued(der)
	if errors.Is(err, identity.ErrOtherCA) {
		if c, self, unread := f.cluster(); unread == nil && len(c.Member(self).FormerCa) > 0 {
			return c.Authenticate(self, der)
		}
	}
	return peer, err
}

// FromFormerCA reports whether a certificate is not from the CA on the card.
func (f *Folder) FromFormerCA(p identity.Peer) bool {
	key, err := identity.KeyOfCA(f.Card.CA)
	return err == nil && key != p.Issuer
}
