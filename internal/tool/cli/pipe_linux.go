package cli

import (
	"os"

	"golang.org/x/sys/unix"
)

// atomicWrite is PIPE_BUF.
const atomicWrite = 4096

// grow asks for room for so many bytes. The system has a limit, by default 1 MiB for a pipe.
func (p pipe) grow(size int) {
	fd := p.file.Fd()
	if p.socket {
		if room, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF); err == nil && room < 2*size {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF, size)
		}
	} else if room, err := unix.FcntlInt(fd, unix.F_GETPIPE_SZ, 0); err == nil && room < size {
		_, _ = unix.FcntlInt(fd, unix.F_SETPIPE_SZ, size)
	}
}

// namelessFile is in memory, so that a private topic's events reach no disk.
func namelessFile() (*os.File, error) {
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
