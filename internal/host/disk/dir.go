package disk

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// ErrLocked is returned for a folder that another process has open.
var ErrLocked = errors.New("is in use by another process")

// Dir is a real folder, locked against other processes until Close.
type Dir struct {
	path   string
	folder *os.File
	access int          // with which files are opened
	heir   *unix.Stat_t // whose user and group get the new files, if not this process's
}

// OpenDir opens the folder at path, and makes it if it is missing.
func OpenDir(path string) (*Dir, error) {
	if err := MakeDir(path, 0o700); err != nil {
		return nil, err
	}
	return openLocked(path, os.O_RDWR)
}

// ReadDir is OpenDir for a folder that exists, and need not be writable.
func ReadDir(path string) (*Dir, error) { return openLocked(path, os.O_RDONLY) }

// ShareDir is OpenDir without the lock, for a folder in which each process has files of its own.
func ShareDir(path string) (*Dir, error) {
	if err := MakeDir(path, 0o700); err != nil {
		return nil, err
	}
	folder, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return &Dir{path: path, folder: folder, access: os.O_RDWR}, nil
}

func openLocked(path string, access int) (*Dir, error) {
	folder, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(fmt.Errorf("data folder %s %w", path, err), folder.Close())
	}
	return &Dir{path: path, folder: folder, access: access}, nil
}

// Close releases the folder's lock.
func (d *Dir) Close() error {
	// Closing alone would leave the lock with any child that has been forked and has yet to exec.
	return errors.Join(unix.Flock(int(d.folder.Fd()), unix.LOCK_UN), d.folder.Close())
}

// ActForOwner has root give the files that it makes to the folder's owner, who could not open them otherwise.
func (d *Dir) ActForOwner() error {
	var stat unix.Stat_t
	if err := unix.Fstat(int(d.folder.Fd()), &stat); err != nil {
		return &os.PathError{Op: "stat", Path: d.path, Err: err}
	}
	if os.Geteuid() == 0 && stat.Uid != 0 {
		d.heir = &stat
	}
	return nil
}

// Create implements FS.
func (d *Dir) Create(name string, mode Mode) (File, error) {
	return d.open(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
}

// Open implements FS.
func (d *Dir) Open(name string, mode Mode) (File, error) { return d.open(name, d.access, mode) }

func (d *Dir) open(name string, flags int, mode Mode) (File, error) {
	path := d.join(name)
	// os.OpenFile would spend five more system calls on a poller that files cannot use.
	var fd int
	err := uninterrupted(func() (err error) {
		fd, err = unix.Open(path, flags|unix.O_CLOEXEC, 0o600)
		return err
	})
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	f := &file{os.NewFile(uintptr(fd), path), fd}
	if d.heir != nil && flags&os.O_CREATE != 0 {
		// A container's root may lack the power, and then keeps its files as any other user does.
		if err := f.Chown(int(d.heir.Uid), int(d.heir.Gid)); err != nil && !errors.Is(err, os.ErrPermission) {
			return nil, errors.Join(err, f.Close())
		}
	}
	if err := f.setMode(mode); err != nil {
		return nil, errors.Join(f.failed("set caching of", err), f.Close())
	}
	return f, nil
}

// Rename implements FS.
func (d *Dir) Rename(from, to string) error { return os.Rename(d.join(from), d.join(to)) }

// Remove implements FS.
func (d *Dir) Remove(name string) error { return os.Remove(d.join(name)) }

// List implements FS.
func (d *Dir) List() ([]string, error) {
	folder, err := os.Open(d.path)
	if err != nil {
		return nil, err
	}
	names, err := folder.Readdirnames(0)
	slices.Sort(names)
	return names, errors.Join(err, folder.Close())
}

// SyncDir implements FS. Its error never passes for a want of space, which callers wait out.
func (d *Dir) SyncDir() error {
	if err := d.folder.Sync(); err != nil {
		return errors.New(err.Error())
	}
	return nil
}

// Overlap implements FS. It takes only a small part of the limit on open files.
func (d *Dir) Overlap() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return 1
	}
	return int(min(max(limit.Cur/64, 1), 32))
}

// Space implements FS.
func (d *Dir) Space() (free, total int64, err error) {
	return d.measure(spaceOf)
}

// SpaceAround is Space for the disk of an open file, which may have been renamed.
func SpaceAround(f *os.File) (free, total int64, err error) {
	var stat unix.Statfs_t
	err = unix.Fstatfs(int(f.Fd()), &stat)
	free, total = spaceOf(&stat)
	return free, total, err
}

// Inodes implements FS.
func (d *Dir) Inodes() (free, total int64, err error) { return d.measure(inodesOf) }

// inodesOf allows for file systems that have no limit, and say so with numbers that cannot be.
func inodesOf(stat *unix.Statfs_t) (free, total int64) {
	if stat.Ffree > stat.Files || stat.Files > math.MaxInt64 {
		return 0, 0
	}
	return int64(stat.Ffree), int64(stat.Files)
}

func (d *Dir) measure(of func(*unix.Statfs_t) (free, total int64)) (free, total int64, err error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(d.path, &stat); err != nil {
		return 0, 0, &os.PathError{Op: "statfs", Path: d.path, Err: err}
	}
	free, total = of(&stat)
	return free, total, nil
}

func (d *Dir) join(name string) string { return filepath.Join(d.path, name) }

type file struct {
	*os.File
	fd int
}

func (f *file) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *file) failed(op string, err error) error {
	if err == nil {
		return nil
	}
	return &os.PathError{Op: op, Path: f.Name(), Err: err}
}

func uninterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}
