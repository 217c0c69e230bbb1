package member

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// No holder's file ends like these.
const (
	formerKeyFile = caKeyFile + ".former"
	nextKeyFile   = caKeyFile + ".next"
)

// NewCA puts a new CA on the card. The old one goes on signing until the folder's cluster
// file has the new one in force. For sshKey, see config.CreateKey.
// It leaves the folder as it was if it fails, and goes on where it stopped if it was killed.
func (f *Folder) NewCA(sshKey string) error {
	resumes := f.has(nextKeyFile)
	if f.changingCA() && !resumes {
		return fmt.Errorf("a change of CA has begun: finish it with member change-ca and member retire-ca, and then destroy %s", f.Path(formerKeyFile))
	}
	known, self, err := f.cluster()
	if err != nil {
		return err
	}
	present, err := identity.KeyOf(f.authority.Signer)
	if err := cmp.Or(err, known.CheckOwn(self, present, f.fingerprint)); err != nil {
		return err
	}
	if !resumes {
		if _, err := config.CreateKey(f.Path(nextKeyFile), sshKey); err != nil {
			return err
		}
	}
	if err := f.putOnCard(present, known.Cluster.ID); err != nil {
		if !resumes {
			_, _ = os.Remove(f.Path(formerKeyFile)), os.Remove(f.Path(nextKeyFile)) // if these stay, the next run resumes
		}
		return err
	}
	if err := os.Rename(f.Path(nextKeyFile), f.Path(caKeyFile)); err != nil {
		return err
	}
	return disk.SyncName(f.Path(caKeyFile))
}

// putOnCard does all of a change of CA that needs room on the disk, and leaves the present key where it is.
func (f *Folder) putOnCard(present identity.PublicKey, cluster proof.Hash) error {
	signer, err := config.ReadKey(f.Path(nextKeyFile))
	if err != nil {
		return err
	}
	if key, err := identity.KeyOf(signer); err != nil || key == present {
		return cmp.Or(err, errors.New("that is the key of the present CA"))
	}
	next, err := identity.NewAuthority(f.Card.Name, signer, cluster)
	if err != nil {
		return err
	}
	if err := os.Link(f.Path(caKeyFile), f.Path(formerKeyFile)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	f.Card.CA = next.Certificate
	return f.writeCard()
}

func (f *Folder) changingCA() bool { return f.has(formerKeyFile) }

func (f *Folder) has(name string) bool {
	_, err := os.Lstat(f.Path(name))
	return !errors.Is(err, fs.ErrNotExist)
}

// loadAuthority takes the CA that is in force, since nothing would accept another's certificates.
func (f *Folder) loadAuthority() (err error) {
	certificate, keyFile := []byte(f.Card.CA), caKeyFile
	if f.changingCA() {
		known, self, err := f.cluster()
		if err != nil {
			return err
		}
		if inForce := known.Cluster.Member(self).Ca; !bytes.Equal(inForce, f.Card.Wire().Ca) {
			certificate, keyFile = inForce, formerKeyFile
		}
	}
	f.authority.Certificate = certificate
	f.authority.Signer, err = config.ReadKey(f.Path(keyFile))
	if err == nil && keyFile == formerKeyFile && f.Card.Participant() { // of which the cluster has only the key
		f.authority, err = identity.NewAuthority(f.Card.Name, f.authority.Signer)
	}
	return err
}

// cluster reads the folder's cluster file, and finds the member in it.
func (f *Folder) cluster() (config.Known, wire.MemberID, error) {
	known, err := config.LoadCluster(f.Path(ClusterFile))
	if err != nil {
		return known, 0, err
	}
	self, ok := known.Cluster.MemberNamed(f.Card.Name)
	if !ok {
		return known, 0, fmt.Errorf("%s has no member %s", f.Path(ClusterFile), f.Card.Name)
	}
	return known, self, nil
}

// issued reads a certificate of the member's CA or, during an overlap, of its former one.
func (f *Folder) issued(der []byte) (identity.Peer, error) {
	peer, err := f.authority.Issued(der)
	if errors.Is(err, identity.ErrOtherCA) {
		if known, self, unread := f.cluster(); unread == nil && len(known.Cluster.Member(self).FormerCa) > 0 {
			return known.Cluster.Authenticate(self, der)
		}
	}
	return peer, err
}

// FromFormerCA reports whether a certificate is not from the CA on the card.
func (f *Folder) FromFormerCA(p identity.Peer) bool {
	key, err := identity.KeyOfCA(f.Card.CA)
	return err == nil && key != p.Issuer
}
