package datadir

import (
	"errors"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// recentChapters bounds the search for a filed bundle. A peer that needs an older
// one takes a checkpoint instead. It may have to take the proven one, so the search goes
// back to that, within reason.
const recentChapters, maxChaptersSearched = 8, 64

// Bundles is the store in a voter's own folder, beside the chapters that name its bundles.
type Bundles struct {
	*Store
	catalog  *catalog
	proven   func() uint64
	attached []*Store
	// searched has all that Name looks through. The catalog's cache may hold fewer, and then
	// each pull of an unknown bundle would have them all read again.
	searched *lru.Cache[key, *contents]
}

func newBundles(own *Store, catalog *catalog, proven func() uint64) *Bundles {
	b := &Bundles{Store: own, catalog: catalog, proven: proven}
	own.census.table = func(k key) (chapter.Table, error) {
		if !catalog.present().has(k) {
			return nil, ErrMissing
		}
		v, err := catalog.open(k)
		if err != nil {
			return nil, err
		}
		return v.table, nil
	}
	b.searched, _ = lru.New[key, *contents](recentChapters) // fails only for a size below 1
	return b
}

// Name returns the name of a bundle in a recent chapter, or else one that finds it while it is loose.
func (b *Bundles) Name(ref batch.Ref) (payloads.Name, error) {
	if b.Has(ref) {
		return payloads.Name{Ref: ref}, nil
	}
	present := b.catalog.present()
	recent := present.newest(min(max(recentChapters, present.beyond(b.proven()).len()), maxChaptersSearched))
	b.searched.Resize(recent.len() + 1)
	for k := range recent.backward() {
		c, err := b.search(k)
		if errors.Is(err, ErrDamaged) {
			continue
		} else if err != nil {
			return payloads.Name{Ref: ref}, err
		}
		if index, ok := c.index().Find(ref); ok {
			return nameIn(c.chapter, c.table, index), nil
		}
	}
	return payloads.Name{Ref: ref}, nil
}

func (b *Bundles) search(k key) (*contents, error) {
	if c, ok := b.searched.Get(k); ok {
		return c, nil
	}
	v, err := b.catalog.open(k)
	if err != nil {
		return nil, err
	}
	c := newContents(v.chapter(), v.table)
	b.searched.Add(k, c)
	return c, nil
}

// Read returns a bundle that is loose or recently filed, or ErrMissing or ErrDamaged.
func (b *Bundles) Read(ref batch.Ref) ([]byte, error) {
	n, err := b.Name(ref)
	if err != nil {
		return nil, err
	}
	return b.readBundle(n)
}

// readBundle is ReadBundle of any store at hand.
func (b *Bundles) readBundle(n payloads.Name) ([]byte, error) {
	bundle, err := b.ReadBundle(n)
	for i := 0; IsAbsent(err) && i < len(b.attached); i++ {
		bundle, err = b.attached[i].ReadBundle(n)
	}
	return bundle, err
}

// fillRows gives rows those bytes that any store at hand has.
func (b *Bundles) fillRows(rows []payloads.Row) error {
	part := func(i int) (*payloads.Part, *[]byte) { return &rows[i].Part, (*[]byte)(&rows[i].Local) }
	err := b.fill(len(rows), part)
	for _, s := range b.attached {
		err = errors.Join(err, s.fill(len(rows), part))
	}
	return err
}

// Attach has reads look in the folders of stopped stores too. Call it before any read.
func (s *Dir) Attach(stores ...*Store) { s.Bundles.attached = append(s.Bundles.attached, stores...) }
