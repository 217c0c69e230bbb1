package config

import (
	"cmp"

	"github.com/tallyway/tallylog/internal/format/identity"
)

// StoreFile is a store's settings. Its certificate and key are its broker's.
type StoreFile struct {
	BrokerFile
	Advertise string `toml:"advertise"`
}

// Store is a loaded StoreFile, with its defaults.
type Store struct{ Broker }

// LoadStore reads a store's settings and all that they name, but for its data.
func LoadStore(path string) (*Store, error) {
	var file StoreFile
	if err := Read(path, &file); err != nil {
		return nil, err
	}
	if err := cmp.Or(required("advertise", file.Advertise), identity.CheckAddress(file.Advertise)); err != nil {
		return nil, in(path, err)
	}
	loaded, err := file.loadAt(path, file.Advertise)
	if err != nil {
		return nil, err
	}
	return &Store{*loaded}, in(path, loaded.CheckStoreAddress(file.Advertise))
}

// CheckStoreAddress refuses an address that no store of this broker could be listed at.
func (b *Broker) CheckStoreAddress(address string) error {
	own := b.Cluster.Member(b.Credential.Member)
	return identity.CheckStores(Card{Name: own.Name, Address: own.Address, Stores: []string{address}}.Wire())
}
