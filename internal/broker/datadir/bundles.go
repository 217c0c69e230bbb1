package datadir

import (
	"errors"

	"github.com/tallyway/tallylog/internal/broker/datadir/bundlelog"
	"github.com/tallyway/tallylog/internal/format/batch"
)

// recentChapters bounds the search for a filed bundle. A peer that needs an older
// one takes a checkpoint instead. It may have to take the proven one, so the search goes
// back to that, within reason.
const recentChapters, maxChaptersSearched = 8, 64

// Bundles is the payloads. A bundle is loose from Append until the checkpoint after
// its block is written, or until Discard.
type Bundles struct {
	*bundlelog.Log
	catalog *catalog
	low     func() bool
	proven  func() uint64
}

// Append is the log's, but leaves the last of the room for mending.
func (b *Bundles) Append(bundles []*batch.Bundle) error {
	if b.low() {
		return ErrFull
	}
	return b.Log.Append(bundles)
}

// Read returns a bundle that is loose or recently filed, or ErrMissing or ErrDamaged.
func (b *Bundles) Read(ref batch.Ref) ([]byte, error) {
	if p := b.Find(ref); p.Exists() {
		bundle, err := b.ReadLoose(ref, p)
		if now := b.Find(ref); IsAbsent(err) && now.Exists() && now != p { // it was carried forward meanwhile
			return b.ReadLoose(ref, now)
		}
		return bundle, err
	}
	present := b.catalog.present()
	for i := len(present) - 1; i >= max(len(present)-maxChaptersSearched, 0); i-- {
		if i < len(present)-recentChapters && present[i].height <= b.proven() {
			break
		}
		v, err := b.catalog.open(present[i])
		if errors.Is(err, ErrDamaged) {
			continue
		} else if err != nil {
			return nil, err
		}
		if index, ok := v.index().Find(ref); ok {
			return v.readBundle(b.Log, index)
		}
	}
	return nil, ErrMissing
}
