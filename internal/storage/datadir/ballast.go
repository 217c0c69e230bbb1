package datadir

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// ballast is a file that holds space for one kind of write, and the FS through which
// those are made. A write that finds the disk full gets its space from the file.
type ballast struct {
	disk.FS
	name string

	mu   sync.Mutex   // held while the file is resized
	size atomic.Int64 // as last seen

	holdsInodes atomic.Bool
	topics      atomic.Int64 // for each of which it holds two more
	extracts    atomic.Int64 // that may yet take one of those
	sparing     sync.Mutex
	spare       [spareFiles + 2*identity.MaxTopics]bool // which empty files exist
}

// hold brings the file toward a size, as far as there is space, unless it is within so many bytes under or over it.
func (b *ballast) hold(size, under, over int64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	free, _, err := b.Space()
	if err != nil {
		return err
	}
	size = max(min(size, b.size.Load()+free), 0) &^ (disk.Align - 1)
	if change := size - b.size.Load(); change <= under && -change <= over {
		return nil
	}
	if err := b.resize(size); !disk.IsFull(err) {
		return err
	}
	return nil
}

// resume finds what an earlier run left, given the folder's names.
func (b *ballast) resume(names []string) error {
	b.findSpares(names)
	err := disk.With(b.FS, b.name, disk.Direct, func(f disk.File) error {
		size, err := f.Size()
		b.size.Store(size)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (b *ballast) resize(size int64) error {
	f, err := b.Open(b.name, disk.Direct)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = b.create(b.name, disk.Direct)
	}
	if err != nil {
		return err
	}
	if size > b.size.Load() {
		err = f.Allocate(size)
	} else if err = f.Truncate(size); err == nil {
		err = f.Sync() // some file systems hand the space back only then
	}
	if err == nil {
		b.size.Store(size)
	}
	return errors.Join(err, f.Close())
}

// spend tries a call that takes about so many bytes again, with more and more of the
// file's space, for as long as it fails for want of some.
func (b *ballast) spend(bytes int64, call func() error) error {
	err := call()
	if !disk.IsFull(err) {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for step := disk.RoundUp(bytes); disk.IsFull(err) && b.size.Load() > 0; step *= 2 {
		if err = b.release(step); err == nil {
			err = call()
		} else {
			break
		}
	}
	return err
}

func (b *ballast) release(bytes int64) error {
	if left := b.size.Load() - bytes; left > 0 {
		// A file system that copies on write may have no room even to shorten a file.
		if err := b.resize(left); !disk.IsFull(err) {
			return err
		}
	}
	b.size.Store(0)
	return errors.Join(disk.Discard(b.FS, b.name), b.SyncDir())
}

func (b *ballast) Create(name string, mode disk.Mode) (f disk.File, err error) {
	err = b.spend(disk.Align, func() (err error) {
		if f, err = b.create(name, mode); disk.IsFull(err) && b.lacksInodes() {
			return errNoInodes
		}
		return err
	})
	if errors.Is(err, errNoInodes) {
		return nil, &fs.PathError{Op: "create", Path: name, Err: syscall.ENOSPC}
	} else if err != nil {
		return nil, err
	}
	return ballastedFile{f, b}, nil
}

type ballastedFile struct {
	disk.File
	ballast *ballast
}

func (f ballastedFile) Allocate(size int64) error {
	return f.ballast.spend(size, func() error { return f.File.Allocate(size) })
}

// overwriting also spends its ballast on writes within a file, which take room where the file system copies on write.
type overwriting struct{ *ballast }

func (o overwriting) Open(name string, mode disk.Mode) (disk.File, error) {
	f, err := o.ballast.Open(name, mode)
	if err != nil {
		return nil, err
	}
	return overwrittenFile{f, o.ballast}, nil
}

type overwrittenFile ballastedFile

// WriteAt returns the most that any try wrote.
func (f overwrittenFile) WriteAt(b []byte, offset int64) (written int, err error) {
	err = f.ballast.spend(int64(len(b)), func() error {
		n, err := f.File.WriteAt(b, offset)
		written = max(written, n)
		return err
	})
	return written, err
}
