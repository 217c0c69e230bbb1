package datadir

import (
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// sharedBytes is a few times what a sweep has under way at one store.
const sharedBytes = 64 << 20

const idleTends = int(10 * time.Second / TendPeriod)

// sharedBundles reads a bundle once for all the homes that each want their lanes of it. That is one request to
// the disk, past the page cache, where each event would be a system call.
type sharedBundles struct {
	mu     sync.Mutex
	recent *cache[batch.Ref, *sharedBundle]
	idle   int // tends since the last read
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
	c.idle = 0
	b, found := c.recent.Get(n.Ref)
	if !found {
		b = newSharedBundle(s, n)
		c.recent.put(n.Ref, b)
	}
	return b
}

// tend frees the memory once a sweep has ended.
func (c *sharedBundles) tend() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.idle++; c.idle == idleTends && c.recent != nil {
		c.recent.Purge()
	}
}

// newSharedBundle is apart from entry, so that a name moves to the heap only once for each bundle.
func newSharedBundle(s *Store, n payloads.Name) *sharedBundle {
	return &sharedBundle{int(n.Size), sync.OnceValues(func() ([]byte, error) { return s.readBundleBy(s.log.ReadNow, n) })}
}
