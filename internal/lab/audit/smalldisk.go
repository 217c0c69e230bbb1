package audit

import (
	"errors"
	"io/fs"
	"os"
	"strconv"
	"sync"
	"syscall"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/disk"
)

const (
	smallDiskBytes = 256 << 20
	smallRetention = 32 << 20
)

// A disk is full while a file of its process's name has this suffix. The file says how much the folder held then.
const filled = ".filled"

// smallDisk is a real folder whose files cannot grow past smallDiskBytes in all if it is small,
// nor past what they were when it was filled. A small file system would need privileges to mount.
type smallDisk struct {
	disk.FS
	folder, filled string
	small          bool
	growing        sync.Mutex
}

func (d *smallDisk) Space() (free, total int64, err error) {
	if d.small {
		used, err := folderBytes(d.folder)
		return max(smallDiskBytes-used, 0), smallDiskBytes, err
	}
	free, total, err = d.FS.Space()
	text, _ := os.ReadFile(d.filled) // without it there is no number
	if limit, unfilled := strconv.ParseInt(string(text), 10, 64); err == nil && unfilled == nil {
		used, err := folderBytes(d.folder)
		return max(limit-used, 0), total, err
	}
	return free, total, err
}

func folderBytes(folder string) (used int64, _ error) {
	files, err := os.ReadDir(folder)
	for _, file := range files {
		if info, err := file.Info(); err == nil { // it may just have been removed
			used += info.Size()
		}
	}
	return used, err
}

// fill leaves a broker or a store no room but what it frees itself.
func (n *node) fill() error {
	return n.withConfig(func(cfg *config.Broker) error {
		used, err := folderBytes(cfg.Data)
		if errors.Is(err, fs.ErrNotExist) {
			return nil // it is yet to make its folder
		}
		return errors.Join(err, os.WriteFile(n.flag(filled), strconv.AppendInt(nil, used, 10), 0o600))
	})
}

func (n *node) unfill() error { return os.RemoveAll(n.flag(filled)) }

func (d *smallDisk) Create(name string, mode disk.Mode) (disk.File, error) {
	return d.limit(d.FS.Create(name, mode))
}

func (d *smallDisk) Open(name string, mode disk.Mode) (disk.File, error) {
	return d.limit(d.FS.Open(name, mode))
}

func (d *smallDisk) limit(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return smallFile{f, d}, nil
}

type smallFile struct {
	disk.File
	disk *smallDisk
}

func (f smallFile) WriteAt(b []byte, offset int64) (n int, err error) {
	err = f.reach(offset+int64(len(b)), func() error {
		n, err = f.File.WriteAt(b, offset)
		return err
	})
	return n, err
}

func (f smallFile) Allocate(size int64) error {
	return f.reach(size, func() error { return f.File.Allocate(size) })
}

// reach makes a change that leaves the file at least size bytes long, if there is room.
func (f smallFile) reach(size int64, change func() error) error {
	was, err := f.Size()
	if err != nil {
		return err
	}
	if size > was {
		f.disk.growing.Lock()
		defer f.disk.growing.Unlock()
		free, _, err := f.disk.Space()
		if err != nil {
			return err
		}
		if size-was > free {
			return syscall.ENOSPC
		}
	}
	return change()
}
