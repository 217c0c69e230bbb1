// Package disk is the only way that a broker reaches its files, so that the
// simulator can crash, tear and fill them. Calls block: make them off any loop.
package disk

import "io"

// Align is the unit of a direct file's offsets, lengths and buffer addresses.
const Align = 4096

// FS is one flat folder. Errors match fs.ErrNotExist, fs.ErrExist and
// syscall.ENOSPC where those apply. It is safe for concurrent use.
type FS interface {
	// Create makes a new file. Its name survives a power loss only after SyncDir.
	Create(name string, mode Mode) (File, error)
	Open(name string, mode Mode) (File, error)
	Rename(from, to string) error
	Remove(name string) error
	// List returns the names in order.
	List() ([]string, error)
	SyncDir() error
	// SyncDisk makes durable every file of the whole disk, or gives errors.ErrUnsupported.
	SyncDisk() error
	// Space returns the bytes that are free, and the size of the whole disk.
	Space() (free, total int64, err error)
	// Inodes is the same for the number of files. Both are 0 if there is no limit.
	Inodes() (free, total int64, err error)
	// Overlap returns how many files are best written at once. A simulated disk says 1, so that its calls keep their order.
	Overlap() int
}

// Mode says how a file is read and written.
type Mode int

const (
	// Cached files go through the page cache.
	Cached Mode = iota
	// Direct files bypass it, in multiples of Align.
	Direct
	// Stored is like Direct, but for reading only what the device has. Where a cache might answer, Open fails.
	Stored
)

// File is safe for concurrent use. A write survives a power loss only after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	// Allocate reserves space, and grows the file to size with zeros.
	Allocate(size int64) error
	Truncate(size int64) error
	// Prefetch hints that a range will soon be read.
	Prefetch(offset, length int64)
	// Evict hints that a range will not be read again. With no length, it goes to the end.
	Evict(offset, length int64)
	Sync() error
}
