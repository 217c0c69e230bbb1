package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tallyway/tallylog/internal/archive/bucket"
)

// maxObject bounds what is read of an object whose length nothing proves.
const maxObject = 256 << 20

// ErrChanged means that an object is not as an archiver stored it.
var ErrChanged = errors.New("the object is damaged or has been changed")

var le = binary.LittleEndian

// isFault tells an object that is missing or changed from a bucket that cannot be read now.
func isFault(err error) bool {
	return errors.Is(err, ErrChanged) || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrUnreadable)
}

// folder is one topic's part of a bucket.
type folder struct {
	bucket bucket.Bucket
	name   string
}

func (f folder) get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return f.bucket.Get(ctx, f.name+"/"+name, offset, length)
}

func (f folder) put(ctx context.Context, name string, data []byte) error {
	return f.bucket.Put(ctx, f.name+"/"+name, data)
}

func (f folder) delete(ctx context.Context, names []string) error {
	return all(inOrder(ctx, each(names), eighth, func(ctx context.Context, name string) (any, error) {
		return nil, f.bucket.Delete(ctx, f.name+"/"+name)
	}), func(any) {})
}

func (f folder) changed(name string) error { return fmt.Errorf("%s/%s: %w", f.name, name, ErrChanged) }

// cursor reads an untrusted section. Past any fault it gives zeros.
type cursor struct {
	rest   []byte
	broken bool
}

func (c *cursor) number() uint64 {
	n, size := binary.Uvarint(c.rest)
	if size <= 0 {
		*c = cursor{broken: true}
		return 0
	}
	c.rest = c.rest[size:]
	return n
}

func (c *cursor) take(n uint64) (b []byte) {
	if n > uint64(len(c.rest)) {
		*c = cursor{broken: true}
		return nil
	}
	b, c.rest = c.rest[:n:n], c.rest[n:]
	return b
}

func (c *cursor) ended() bool { return !c.broken && len(c.rest) == 0 }
