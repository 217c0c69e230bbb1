package lineio

import (
	"os"

	"golang.org/x/sys/unix"
)

// atomicWrite is PIPE_BUF.
const atomicWrite = 4096

// maxPipe is the system's usual limit. Root could pass it, at the cost of memory that cannot be swapped.
const maxPipe = 1 << 20

// grow asks for room for so many bytes, and reports whether there is.
func (p pipe) grow(size int) bool {
	fd := p.file.Fd()
	if p.socket {
		// The kernel doubles what is asked for, to allow for its own overhead.
		fits := func() bool {
			room, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF)
			return err == nil && room >= 2*size
		}
		return fits() || unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF, size) == nil && fits()
	}
	room, err := unix.FcntlInt(fd, unix.F_GETPIPE_SZ, 0)
	if err == nil && room < size {
		if size > maxPipe {
			return false
		}
		_, err = unix.FcntlInt(fd, unix.F_SETPIPE_SZ, size)
	}
	return err == nil
}

// NamelessFile is in memory, so that a private topic's events reach no disk.
func NamelessFile() (*os.File, error) {
	const name = "tallylog-batch"
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}

// unread is above zero while the reader has more to take.
func (p pipe) unread(fd int) (int64, error) {
	request := uint(unix.TIOCINQ)
	if p.socket {
		request = unix.TIOCOUTQ
	}
	n, err := unix.IoctlGetUint32(fd, request)
	return int64(n), err
}
