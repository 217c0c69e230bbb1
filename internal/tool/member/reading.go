package member

import (
	"crypto/ecdh"
	"errors"
	"io/fs"
	"os"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
)

const readingRoles = identity.Reader | identity.Worker

// NewReadingKey puts a new reading key on the card, and adds it to the key files of the readers and
// workers in the folder, but for those that spare names. It returns the paths of those files.
func (f *Folder) NewReadingKey(spare func(identity.Peer) bool) (updated []string, err error) {
	holders, _, err := f.Certificates()
	if err != nil {
		return nil, err
	}
	if err := f.drawReadingKey(); err != nil {
		return nil, err
	}
	for _, holder := range holders {
		path := f.Path(f.Identity(holder.Name).Key)
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || !holder.Roles.Has(readingRoles) || spare(holder) {
			continue
		}
		if err := f.shareReadingKeys(holder.Name, holder.Roles); err != nil {
			return nil, err
		}
		updated = append(updated, path)
	}
	return updated, config.Replace(f.Path(CardFile), config.Encode(f.Card), config.Public)
}

func (f *Folder) drawReadingKey() error {
	key, err := ecdh.X25519().GenerateKey(nil)
	if err != nil {
		return err
	}
	f.Card.ReadingKey = key.PublicKey().Bytes()
	return config.AddReadingKeys(f.Path(readingKeyFile), key)
}

// shareReadingKeys gives a holder the member's reading keys, if its roles let it read.
func (f *Folder) shareReadingKeys(name string, roles identity.Roles) error {
	if !roles.Has(readingRoles) || len(f.Card.ReadingKey) == 0 {
		return nil
	}
	keys, err := config.ReadReadingKeys(f.Path(readingKeyFile))
	if err != nil {
		return err
	}
	return config.AddReadingKeys(f.Path(f.Identity(name).Key), keys...)
}
