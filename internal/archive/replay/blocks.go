package replay

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/host/fair"
)

// A reader of many lanes would make a request for each. So a block of an object is fetched whole, with the next,
// once it has had blockReads small reads in about a second. A reader of one lane never pays for that.
const blockBytes, blockReads = 2 << 20, 6

// errand is one read for one member. It travels in a context, through package archive.
type errand struct {
	allowance *rate.Limiter
	blocks    sync.Map // that it has used
}

type errandKey struct{}

func errandOf(ctx context.Context) *errand {
	e, _ := ctx.Value(errandKey{}).(*errand)
	return e
}

type (
	blockKey struct {
		name   string
		number int64
	}
	demandKey blockKey
)

// blocks is a bucket that charges each errand for its requests, and joins those for one part of an object.
type blocks struct {
	bucket.Bucket
	url   string
	cache *cache
}

func (b *blocks) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	key := blockKey{name, offset / blockBytes}
	// Only a step is read from its middle, and never the head, which changes.
	if offset == 0 || length > blockBytes || !b.cache.has(key) && !b.inDemand(key) {
		return b.get(ctx, name, offset, length)
	}
	var got []byte
	for at := offset % blockBytes; int64(len(got)) < length; at, key.number = 0, key.number+1 {
		block, err := b.block(ctx, key)
		part := block[min(at, int64(len(block))):]
		if got = append(got, part[:min(int64(len(part)), length-int64(len(got)))]...); len(block) < blockBytes {
			return got, err
		}
	}
	if !b.cache.has(key) {
		go func() { _, _ = b.block(ctx, key) }() // whoever needs it reports any error
	}
	return got, nil
}

func (b *blocks) inDemand(key blockKey) bool {
	reads, _ := load(b.cache, demandKey(key), func() (*rate.Limiter, int64, error) { return rate.NewLimiter(blockReads, blockReads), 0, nil })
	return !reads.Allow()
}

func (b *blocks) block(ctx context.Context, key blockKey) ([]byte, error) {
	errandOf(ctx).blocks.Store(key, nil)
	return load(b.cache, key, func() ([]byte, int64, error) {
		block, err := b.get(ctx, key.name, key.number*blockBytes, blockBytes)
		return block, int64(cap(block)), err
	})
}

// requestBytes is what a request counts for beyond its answer, since those are billed too.
const requestBytes = 16 << 10

func (b *blocks) get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	got, err := b.Bucket.Get(ctx, name, offset, length)
	fair.Spend(errandOf(ctx).allowance, time.Now(), len(got)+requestBytes)
	if err != nil {
		return nil, err
	}
	return got, nil
}
