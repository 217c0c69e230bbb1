package audit

import (
	"os"
	"sync"
	"syscall"

	"github.com/tallyway/tallylog/internal/host/disk"
)

const (
	smallDiskBytes = 256 << 20
	smallRetention = 32 << 20
)

// smallDisk is a real folder whose files cannot grow past smallDiskBytes in all.
// A small file system would need privileges to mount.
type smallDisk struct {
	disk.FS
	folder  string
	growing sync.Mutex
}

func (d *smallDisk) Space() (free, total int64, err error) {
	files, err := os.ReadDir(d.folder)
	free = smallDiskBytes
	for _, file := range files {
		if info, err := file.Info(); err == nil { // it may just have been removed
			free -= info.Size()
		}
	}
	return max(free, 0), smallDiskBytes, err
}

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
