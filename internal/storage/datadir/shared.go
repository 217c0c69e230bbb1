package datadir

import (
	"sync"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// sharedBytes is several times what a sweep has under way at one store.
const sharedBytes = 32 << 20

// sharedBundles reads a bundle once for all the homes that each want their lanes of it. That is one request to
// the disk, past the page cache, where each event would be a system call.
type sharedBundles struct {
	mu     sync.Mutex
	recent *cache[batch.Ref, *sharedBundle]
}

type sharedBundle struct {
	bytes int
	read  func() ([]byte, error)
}

func (b *sharedBundle) size() int { return b.bytes }

func (c *sharedBundles) read(s *Store, p *payloads.Part) ([]byte, error) {
	bundle, err := c.entry(s, p.Name).read()
	if end := uint64(p.At) + uint64(p.Length); err == nil && end <= uint64(len(bundle)) {
		return bundle[p.At:end:end], nil
	}
	c.recent.Remove(p.Ref) // it may be mended
	return nil, err
}

func (c *sharedBundles) entry(s *Store, n payloads.Name) *sharedBundle {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.recent == nil {
		c.recent = newCache[batch.Ref, *sharedBundle](sharedBytes)
	}
	b, found := c.recent.Get(n.Ref)
	if !found {
		b = newSharedBundle(s, n)
		c.recent.put(n.Ref, b)
	}
	return b
}

// newSharedBundle is apart from entry, so that a name moves to the heap only once for each bundle.
func newSharedBundle(s *Store, n payloads.Name) *sharedBundle {
	return &sharedBundle{int(n.Size), sync.OnceValues(func() ([]byte, error) { return s.ReadBundle(n) })}
}
