package disk

import (
	"errors"

	"golang.org/x/sys/unix"
)

func (f *file) setMode(mode Mode) error {
	if mode == Cached {
		// Callers say what to read ahead, by Prefetch.
		return unix.Fadvise(f.fd, 0, 0, unix.FADV_RANDOM)
	}
	_, err := unix.FcntlInt(uintptr(f.fd), unix.F_SETFL, unix.O_DIRECT)
	if mode == Stored && err == nil {
		// Some file systems read compressed parts through the cache all the same.
		return unix.Fadvise(f.fd, 0, 0, unix.FADV_DONTNEED)
	}
	if mode == Direct && errors.Is(err, unix.EINVAL) {
		return nil // the file system has no direct writes; Sync still makes them durable
	}
	return err
}

func (f *file) Allocate(size int64) error {
	err := uninterrupted(func() error { return unix.Fallocate(f.fd, 0, 0, size) })
	if errors.Is(err, unix.EOPNOTSUPP) {
		return f.Truncate(size) // copy-on-write file systems cannot reserve
	}
	return f.failed("allocate", err)
}

func (f *file) Prefetch(offset, length int64) {
	_ = unix.Fadvise(f.fd, offset, length, unix.FADV_WILLNEED) // only a hint
}

func (f *file) Evict(offset, length int64) {
	_ = unix.Fadvise(f.fd, offset, length, unix.FADV_DONTNEED) // only a hint
}

func (f *file) Sync() error {
	return f.failed("sync", uninterrupted(func() error { return unix.Fdatasync(f.fd) }))
}

// SyncDisk implements FS.
func (d *Dir) SyncDisk() error {
	var stat unix.Statfs_t
	if unix.Fstatfs(int(d.folder.Fd()), &stat) != nil || stat.Type == unix.FUSE_SUPER_MAGIC { // which may not pass it on
		return errors.ErrUnsupported
	}
	return (&file{File: d.folder}).failed("sync", uninterrupted(func() error { return unix.Syncfs(int(d.folder.Fd())) }))
}

// spaceOf counts in Frsize. Bsize is only the best size for a transfer, which on virtiofs is 256 times as much.
func spaceOf(stat *unix.Statfs_t) (free, total int64) {
	return int64(stat.Bavail) * stat.Frsize, int64(stat.Blocks) * stat.Frsize
}
