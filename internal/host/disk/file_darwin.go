package disk

import (
	"errors"

	"golang.org/x/sys/unix"
)

// Sync is os.File's own here: it uses F_FULLFSYNC, which empties the drive's cache.

func (f *file) setMode(mode Mode) error {
	if mode == Cached {
		return nil
	}
	if mode == Stored {
		return errors.ErrUnsupported // F_NOCACHE still reads the pages that are cached
	}
	_, err := unix.FcntlInt(uintptr(f.fd), unix.F_NOCACHE, 1)
	return err
}

func (f *file) Allocate(size int64) error {
	have, err := f.Size()
	if err != nil || have >= size {
		return err
	}
	more := unix.Fstore_t{Flags: unix.F_ALLOCATEALL, Posmode: unix.F_PEOFPOSMODE, Length: size - have}
	if err := unix.FcntlFstore(uintptr(f.fd), unix.F_PREALLOCATE, &more); err != nil {
		return f.failed("allocate", err)
	}
	return f.Truncate(size)
}

// Prefetch leaves reading ahead to the kernel.
func (f *file) Prefetch(_, _ int64) {}

// Evict leaves its cache to the kernel.
func (f *file) Evict(_, _ int64) {}

// SyncDisk implements FS.
func (*Dir) SyncDisk() error { return errors.ErrUnsupported }

func spaceOf(stat *unix.Statfs_t) (free, total int64) {
	return int64(stat.Bavail) * int64(stat.Bsize), int64(stat.Blocks) * int64(stat.Bsize)
}
