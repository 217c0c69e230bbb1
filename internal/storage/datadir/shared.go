package datadir

import (
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/storage/bundlelog"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// sharedBytes is a few times what a sweep has under way at one store.
const sharedBytes = 128 << 20

const idleTends = int(10 * time.Second / TendPeriod)

// sharedBundles reads a bundle once for all the homes that each want their lanes of it. Neighbours share one
// request to the disk, past the page cache, where each event would be a system call.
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

// sharedRead is the bundles of one call that are read whole.
type sharedRead struct {
	names  map[batch.Ref]*payloads.Name // nil for one that is not here
	stored []bundlelog.Stored
	parts  []int
}

// want adds a part by its index.
func (r *sharedRead) want(f *finder, index int, p *payloads.Part) {
	if r.names == nil {
		r.names = map[batch.Ref]*payloads.Name{}
	}
	name, known := r.names[p.Ref]
	if !known {
		if at := f.find(&p.Name); at.Exists() {
			name, r.stored = &p.Name, append(r.stored, bundlelog.Stored{Ref: p.Ref, Place: at.Place})
		}
		r.names[p.Ref] = name
	}
	if name != nil {
		r.parts = append(r.parts, index)
	}
}

// fill reads in the order of the disk. An error means that it is broken.
func (c *sharedBundles) fill(s *Store, r *sharedRead, part func(int) (*payloads.Part, *[]byte)) error {
	if len(r.parts) == 0 {
		return nil
	}
	bundles := make(map[batch.Ref][]byte, len(r.stored))
	for ref, b := range c.entries(s, r) {
		bundle, err := b.read()
		if err != nil && !IsAbsent(err) {
			return err
		} else if bundles[ref] = bundle; err != nil {
			c.recent.Remove(ref) // it may be mended
		}
	}
	for _, i := range r.parts {
		p, into := part(i)
		if bundle, end := bundles[p.Ref], uint64(p.At)+uint64(p.Length); end <= uint64(len(bundle)) {
			*into = bundle[p.At:end:end]
		}
	}
	return nil
}

// entries gives first those that no other call is reading.
func (c *sharedBundles) entries(s *Store, r *sharedRead) iter.Seq2[batch.Ref, *sharedBundle] {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.idle = 0; c.recent == nil {
		c.recent = newCache[batch.Ref, *sharedBundle](sharedBytes)
	}
	all := make(map[batch.Ref]*sharedBundle, len(r.stored))
	var fresh, begun []bundlelog.Stored
	for _, one := range r.stored {
		if b, found := c.recent.Get(one.Ref); found {
			all[one.Ref], begun = b, append(begun, one)
		} else {
			fresh = append(fresh, one)
		}
	}
	for _, run := range bundlelog.Runs(fresh) {
		readRun := sync.OnceValue(func() [][]byte { return s.log.ReadRun(run) })
		for i, one := range run {
			name := *r.names[one.Ref]
			all[one.Ref] = &sharedBundle{int(bundlelog.Padded(int(one.Size))), func() ([]byte, error) {
				if bundle := readRun()[i]; bundle != nil {
					return bundle, nil
				}
				return s.readBundleBy(s.log.ReadNow, name)
			}}
			c.recent.put(one.Ref, all[one.Ref])
		}
	}
	return func(yield func(batch.Ref, *sharedBundle) bool) {
		for _, one := range slices.Concat(fresh, begun) {
			if !yield(one.Ref, all[one.Ref]) {
				return
			}
		}
	}
}

// tend frees the memory once a sweep has ended.
func (c *sharedBundles) tend() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.idle++; c.idle == idleTends && c.recent != nil {
		c.recent.Purge()
	}
}
