//go:build !linux

package lineio

import (
	"os"

	"golang.org/x/sys/unix"
)

// atomicWrite is the least PIPE_BUF that POSIX allows.
const atomicWrite = 512

// grow has no call to make here, and goes by the room that macOS gives a pipe.
func (p pipe) grow(size int) bool { return size <= 16<<10 }

// NamelessFile is gone once it is closed.
func NamelessFile() (*os.File, error) {
	file, err := os.CreateTemp("", "tallylog-batch")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

// unread is above zero while a pipe's reader has more to take. Of a socket's, macOS does not tell.
func (p pipe) unread(fd int) (int64, error) {
	if p.socket {
		return 0, nil
	}
	var info unix.Stat_t
	err := unix.Fstat(fd, &info)
	return info.Size, err
}
