package simhost

import (
	"errors"
	"io"
	"io/fs"
	"syscall"
	"unsafe"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// mount is one process's disk.FS. The disk's lock guards it and its files.
type mount struct {
	disk  *Disk
	boot  int
	ended bool
}

func (d *Disk) mount() *mount {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &mount{disk: d, boot: d.boot}
}

func (m *mount) unmount() {
	m.disk.set(func() {
		m.ended = true
		m.disk.closeFiles(func(f *file) bool { return f.mount == m })
	})
}

// look runs one call with the disk locked, if the mount still works.
func (m *mount) look(op, name string, call func(*Disk) error) error {
	m.disk.mu.Lock()
	defer m.disk.mu.Unlock()
	var err error = syscall.EIO
	if !m.ended && m.boot == m.disk.boot {
		err = call(m.disk)
	}
	if err != nil {
		return &fs.PathError{Op: op, Path: name, Err: err}
	}
	return nil
}

// change is like look, for a call at which the power may fail.
func (m *mount) change(op, name string, call func(*Disk) error) error {
	lost := false
	err := m.look(op, name, func(d *Disk) error {
		d.changes++
		if lost = burn(&d.fuse); lost {
			return syscall.EIO
		}
		return call(d)
	})
	if lost {
		m.disk.PowerLoss()
	}
	return err
}

func (d *Disk) relink(r relink) {
	r.apply(d.live)
	d.relinks = append(d.relinks, r)
}

func (d *Disk) startSync() error {
	d.syncCount++
	if burn(&d.syncFuse) {
		return syscall.EIO
	}
	return nil
}

func (m *mount) Create(name string, mode disk.Mode) (f disk.File, err error) {
	err = m.change("create", name, func(d *Disk) error {
		if d.live[name] != nil {
			return fs.ErrExist
		}
		if d.inodes > 0 && d.freeInodes() == 0 {
			return syscall.ENOSPC
		}
		d.relink(relink{to: name, file: new(inode)})
		f = d.openFile(&file{mount: m, name: name, mode: mode, inode: d.live[name]})
		return nil
	})
	return f, err
}

func (m *mount) Open(name string, mode disk.Mode) (f disk.File, err error) {
	err = m.look("open", name, func(d *Disk) error {
		if d.live[name] == nil {
			return fs.ErrNotExist
		}
		f = d.openFile(&file{mount: m, name: name, mode: mode, inode: d.live[name]})
		return nil
	})
	return f, err
}

func (m *mount) Rename(from, to string) error { return m.move("rename", from, to) }
func (m *mount) Remove(name string) error     { return m.move("remove", name, "") }

func (m *mount) move(op, from, to string) error {
	return m.change(op, from, func(d *Disk) error {
		if d.live[from] == nil {
			return fs.ErrNotExist
		}
		d.live[from].removed = to == ""
		d.relink(relink{from, to, d.live[from]})
		return nil
	})
}

func (m *mount) List() (names []string, err error) {
	err = m.look("list", ".", func(d *Disk) error {
		names = d.live.names()
		return nil
	})
	return names, err
}

func (*mount) SyncDisk() error { return errors.ErrUnsupported }

func (m *mount) Overlap() int { return 1 }

func (m *mount) SyncDir() error {
	return m.change("sync", ".", func(d *Disk) error {
		if err := d.startSync(); err != nil {
			return err
		}
		for _, r := range d.relinks {
			r.apply(d.durable)
		}
		d.relinks = nil
		return nil
	})
}

func (m *mount) Space() (free, total int64, err error) {
	err = m.look("stat", ".", func(d *Disk) error {
		free, total = d.free(), d.capacity
		return nil
	})
	return free, total, err
}

func (m *mount) Inodes() (free, total int64, err error) {
	err = m.look("stat", ".", func(d *Disk) error {
		free, total = d.freeInodes(), d.inodes
		return nil
	})
	return free, total, err
}

type file struct {
	mount  *mount
	name   string
	mode   disk.Mode
	inode  *inode
	closed bool
}

// open wraps a call that needs the file to be open.
func (f *file) open(call func(*Disk) error) func(*Disk) error {
	return func(d *Disk) error {
		if f.closed {
			return fs.ErrClosed
		}
		return call(d)
	}
}

// allows reports whether a real file would accept the buffer and the offset.
func (f *file) allows(b []byte, offset int64) bool {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(b)))
	aligned := len(b) == 0 || (address|uintptr(len(b))|uintptr(offset))%disk.Align == 0
	return offset >= 0 && (aligned || f.mode == disk.Cached)
}

func (f *file) fits(d *Disk, size int64) bool {
	return size <= f.inode.live.size || !f.inode.blocked && size-f.inode.live.size <= d.free()
}

func (f *file) ReadAt(b []byte, offset int64) (n int, err error) {
	err = f.mount.look("read", f.name, f.open(func(d *Disk) error {
		if !f.allows(b, offset) {
			return syscall.EINVAL
		}
		d.transfers.noteRead(f.inode, pagesOf(offset, len(b)))
		if f.mode == disk.Stored {
			n = f.inode.durable.read(b, offset)
		} else {
			n = f.inode.live.read(b, offset)
		}
		return nil
	}))
	if err == nil && n < len(b) {
		err = io.EOF
	}
	return n, err
}

func (f *file) WriteAt(b []byte, offset int64) (n int, err error) {
	err = f.mount.change("write", f.name, f.open(func(d *Disk) error {
		if !f.allows(b, offset) {
			return syscall.EINVAL
		}
		if !f.fits(d, offset+int64(len(b))) {
			return syscall.ENOSPC
		}
		f.inode.write(b, offset)
		written := pagesOf(offset, len(b))
		d.transfers.writtenPages += written.end - written.first
		n = len(b)
		return nil
	}))
	return n, err
}

func (f *file) Size() (size int64, err error) {
	err = f.mount.look("stat", f.name, f.open(func(*Disk) error {
		size = f.inode.live.size
		return nil
	}))
	return size, err
}

func (f *file) Allocate(size int64) error {
	return f.mount.change("allocate", f.name, f.open(func(d *Disk) error {
		return f.resize(d, max(size, f.inode.live.size))
	}))
}

func (f *file) Truncate(size int64) error {
	return f.mount.change("truncate", f.name, f.open(func(d *Disk) error { return f.resize(d, size) }))
}

func (f *file) resize(d *Disk, size int64) error {
	if !f.fits(d, size) {
		return syscall.ENOSPC
	}
	f.inode.edit(edit{end: size})
	return nil
}

func (*file) Prefetch(_, _ int64) {}

// Evict of a whole file with no unsynced write drops what a failed sync has left in the cache.
func (f *file) Evict(offset, length int64) {
	if offset == 0 && length == 0 && len(f.inode.edits) == 0 {
		f.inode.live = f.inode.durable.clone()
	}
}

func (f *file) Sync() error {
	return f.mount.change("sync", f.name, f.open(func(d *Disk) error {
		err := d.startSync()
		if err != nil {
			f.inode.edits = nil
		}
		f.inode.sync()
		return err
	}))
}

func (f *file) Close() error {
	return f.mount.look("close", f.name, f.open(func(d *Disk) error {
		f.closed = true
		d.closeFiles(func(other *file) bool { return other == f })
		return nil
	}))
}
