//go:build linux && !386 && !race

package transport

import (
	"syscall"
	"unsafe"
)

// These calls skip the checks that read and write make of any file.
func quietRead(fd uintptr, p []byte) (int, syscall.Errno) {
	return quietCall(syscall.SYS_RECVFROM, fd, p, 0)
}

func quietWrite(fd uintptr, p []byte) (int, syscall.Errno) {
	return quietCall(syscall.SYS_SENDTO, fd, p, syscall.MSG_NOSIGNAL)
}

func quietCall(trap, fd uintptr, p []byte, flags uintptr) (int, syscall.Errno) {
	n, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags|syscall.MSG_DONTWAIT, 0, 0)
	return int(n), errno
}
