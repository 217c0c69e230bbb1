package cli

import "golang.org/x/sys/unix"

// unread is above zero while the reader has more to take.
func (p pipe) unread(fd int) (int64, error) {
	request := uint(unix.TIOCINQ)
	if p.socket {
		request = unix.TIOCOUTQ
	}
	n, err := unix.IoctlGetUint32(fd, request)
	return int64(n), err
}
