package replay

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// entryBytes is what any entry counts for.
	entryBytes = 512
	// idleLife is how long an unused cache holds on to its memory.
	idleLife = time.Minute
)

// cache keeps the values last used, up to some bytes. It is safe for concurrent use.
type cache struct {
	mu      sync.Mutex
	entries *simplelru.LRU[any, *entry]
	used    int64
	limit   func() int64
	idle    *time.Timer
}

type entry struct {
	fetched sync.Once
	value   any
	err     error
	bytes   int64
}

func newCache(limit func() int64) *cache {
	c := &cache{limit: limit}
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ any, e *entry) { c.used -= e.bytes })
	c.idle = time.AfterFunc(idleLife, func() { c.locked(c.entries.Purge) })
	c.idle.Stop()
	return c
}

func (c *cache) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for f(); c.used > c.limit() && c.entries.Len() > 1; {
		c.entries.RemoveOldest()
	}
}

func (c *cache) has(key any) (has bool) {
	c.locked(func() { has = c.entries.Contains(key) })
	return has
}

func (c *cache) forget(key any) { c.locked(func() { c.entries.Remove(key) }) }

// load fetches a value once, however many want it meanwhile. It keeps no error.
func load[T any](c *cache, key any, fetch func() (value T, bytes int64, err error)) (T, error) {
	var e *entry
	c.locked(func() {
		if e, _ = c.entries.Get(key); e == nil {
			e = &entry{}
			c.entries.Add(key, e)
			c.idle.Reset(idleLife)
		}
	})
	e.fetched.Do(func() {
		var bytes int64
		e.value, bytes, e.err = fetch()
		c.locked(func() {
			if now, _ := c.entries.Get(key); now == e && e.err != nil {
				c.entries.Remove(key)
			} else if now == e {
				e.bytes = bytes + entryBytes
				c.used += e.bytes
			}
		})
	})
	value, _ := e.value.(T)
	return value, e.err
}
