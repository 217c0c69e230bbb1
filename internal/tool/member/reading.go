package member

import (
	"crypto/ecdh"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// ReadingRoles are those whose holders get reading keys.
const ReadingRoles = identity.Reader | identity.Worker

const (
	// givenFolder says which reading keys each holder has had, since its key file may have left the folder.
	givenFolder   = "given"
	readingSuffix = ".reading"
)

// given has their public halves.
type given struct {
	Keys []config.Base64 `toml:"keys"`
	// Revoked says that the holder has been given nothing since.
	Revoked bool `toml:"revoked,omitempty"`
}

func (g given) has(public []byte) bool {
	return slices.ContainsFunc(g.Keys, func(key config.Base64) bool { return slices.Equal(key, public) })
}

func (g *given) add(keys []*ecdh.PrivateKey) {
	for _, key := range keys {
		if public := key.PublicKey().Bytes(); !g.has(public) {
			g.Keys = append(g.Keys, public)
		}
	}
}

// givenPath is the same for all of a key's numbers.
func (f *Folder) givenPath(serial identity.Serial) string {
	return filepath.Join(f.Path(givenFolder), hex.EncodeToString(serial.Lineage())+".toml")
}

// KeysFile is where the folder puts a holder's reading keys: in its key file or, if that is elsewhere, in NAME.reading.
func (f *Folder) KeysFile(name string) (path string, isKeyFile bool) {
	if key := f.Identity(name).Key; f.has(key) {
		return f.Path(key), true
	}
	return f.Path(name + readingSuffix), false
}

// record adds keys to what a holder has had, and returns all of that. A holder with no record
// and no key file here is from an earlier release or another tool, and may have any reading key so far.
func (f *Folder) record(holder identity.Peer, more ...*ecdh.PrivateKey) (g given, _ error) {
	path := f.givenPath(holder.Key.Serial())
	_, err := os.Lstat(path)
	if err == nil {
		if err := config.Read(path, &g); err != nil {
			return g, err
		}
	}
	known, before := err == nil, len(g.Keys)
	source, _ := f.KeysFile(holder.Name)
	held, err := config.ReadReadingKeys(source)
	if errors.Is(err, fs.ErrNotExist) && !known {
		held, err = f.memberKeys()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return g, err
	}
	if g.add(slices.Concat(held, more)); known && len(g.Keys) == before {
		return g, nil
	}
	return g, f.writeGiven(holder, g)
}

// recordLeaver allows for a holder without limits that was handed reading.key itself.
func (f *Folder) recordLeaver(holder identity.Peer, secrets []*ecdh.PrivateKey) error {
	g, err := f.record(holder)
	if err != nil || g.Revoked {
		return err
	}
	if g.Revoked = true; holder.Limits == "" {
		g.add(secrets)
	}
	return f.writeGiven(holder, g)
}

func (f *Folder) writeGiven(holder identity.Peer, g given) error {
	if err := disk.MakeDir(f.Path(givenFolder), 0o700); err != nil {
		return err
	}
	return config.Replace(f.givenPath(holder.Key.Serial()), config.Encode(g), config.Public)
}

// give puts keys in a holder's file, and reports whether it lacked any.
func (f *Folder) give(holder identity.Peer, keys []*ecdh.PrivateKey) (bool, error) {
	if _, err := f.record(holder, keys...); err != nil || len(keys) == 0 {
		return false, err
	}
	path, _ := f.KeysFile(holder.Name)
	return config.AddReadingKeys(path, keys...)
}

// welcome gives a new holder what needs no cluster: the member's own keys, if it may read everything.
func (f *Folder) welcome(holder identity.Peer) error {
	// An earlier holder of the name may have had more.
	if err := os.Remove(f.Path(holder.Name + readingSuffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !holder.Roles.Has(ReadingRoles) || len(f.Card.ReadingKey) == 0 {
		return nil
	}
	if _, err := os.Lstat(f.givenPath(holder.Key.Serial())); errors.Is(err, fs.ErrNotExist) {
		if err := f.writeGiven(holder, given{}); err != nil {
			return err
		}
	}
	if holder.Limits != "" {
		return nil
	}
	keys, err := f.memberKeys()
	if err == nil {
		_, err = f.give(holder, keys)
	}
	return err
}

func (f *Folder) memberKeys() ([]*ecdh.PrivateKey, error) {
	return config.ReadReadingKeys(f.Path(readingKeyFile))
}

// readers returns the certificates in the folder that may read.
func (f *Folder) readers() ([]identity.Peer, error) {
	holders, _, err := f.Certificates()
	return slices.DeleteFunc(holders, func(p identity.Peer) bool { return !p.Roles.Has(ReadingRoles) }), err
}

// HasRead reports whether a key has had reading keys, or a certificate here that may read, whatever its other certificates say.
func (f *Folder) HasRead(key identity.PublicKey) (bool, error) {
	if _, err := os.Lstat(f.givenPath(key.Serial())); !errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	holders, err := f.readers()
	return slices.ContainsFunc(holders, func(p identity.Peer) bool { return p.Key == key }), err
}

// NewReadingKey puts a new reading key on the card, and gives it to the readers and workers in the folder
// that have no limits, but for those that spare names. It returns the paths of their files.
func (f *Folder) NewReadingKey(spare func(identity.Peer) bool) (updated []string, err error) {
	holders, err := f.readers()
	if err != nil {
		return nil, err
	}
	revoked := map[identity.PublicKey]bool{}
	for _, holder := range holders {
		had, err := f.record(holder)
		if err != nil {
			return nil, err
		}
		revoked[holder.Key] = had.Revoked
	}
	if _, err := f.drawReadingKey(); err != nil {
		return nil, err
	}
	keys, err := f.memberKeys()
	if err != nil {
		return nil, err
	}
	for _, holder := range slices.DeleteFunc(holders, func(p identity.Peer) bool { return p.Limits != "" || revoked[p.Key] || spare(p) }) {
		if _, err := f.give(holder, keys); err != nil {
			return nil, err
		}
		path, _ := f.KeysFile(holder.Name)
		updated = append(updated, path)
	}
	return updated, f.writeCard()
}

func (f *Folder) writeCard() error {
	return config.Replace(f.Path(CardFile), config.Encode(f.Card), config.Public)
}

func (f *Folder) drawReadingKey() (*ecdh.PrivateKey, error) {
	key, err := ecdh.X25519().GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	f.Card.ReadingKey = key.PublicKey().Bytes()
	_, err = config.AddReadingKeys(f.Path(readingKeyFile), key)
	return key, err
}
