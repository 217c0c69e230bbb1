//go:build !linux || 386 || race

package transport

import (
	"errors"
	"syscall"
)

// Only Linux lets a program call it directly. The race detector, for its part, learns from
// package syscall that a write comes before the read of its bytes.
func quietRead(fd uintptr, p []byte) (int, syscall.Errno) {
	return withErrno(syscall.Read(int(fd), p))
}

func quietWrite(fd uintptr, p []byte) (int, syscall.Errno) {
	return withErrno(syscall.Write(int(fd), p))
}

func withErrno(n int, err error) (int, syscall.Errno) {
	errno, _ := errors.AsType[syscall.Errno](err)
	return n, errno
}
