//go:build !linux

package cli

import "golang.org/x/sys/unix"

// unread is above zero while a pipe's reader has more to take. Of a socket's, macOS does not tell.
func (p pipe) unread(fd int) (int64, error) {
	if p.socket {
		return 0, nil
	}
	var info unix.Stat_t
	err := unix.Fstat(fd, &info)
	return info.Size, err
}
