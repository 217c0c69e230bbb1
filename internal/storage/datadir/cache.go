package datadir

import (
	"math"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
)

// cache keeps what was last used of some chapters or bundles, within a number of bytes. It has room for two of any size.
type cache[K comparable, V interface{ size() int }] struct {
	*lru.Cache[K, V]
	room atomic.Int64
}

func newCache[K comparable, V interface{ size() int }](bytes int64) *cache[K, V] {
	c := &cache[K, V]{}
	c.room.Store(bytes)
	c.Cache, _ = lru.NewWithEvict(math.MaxInt, func(_ K, v V) { c.room.Add(weigh(v.size())) }) // fails only for a size below 1
	return c
}

func weigh(size int) int64 { return int64(size) + 4<<10 }

func (c *cache[K, V]) put(k K, v V) {
	for c.room.Add(-weigh(v.size())); ; c.Remove(k) {
		if had, _ := c.ContainsOrAdd(k, v); !had {
			break
		}
	}
	for c.room.Load() < 0 && c.Len() > 2 {
		c.RemoveOldest()
	}
}
