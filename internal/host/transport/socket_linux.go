package transport

import "golang.org/x/sys/unix"

// tune also asks for CUBIC, since BBR paces a burst by the earlier rate, and pauses every 10 s. The kernel may not allow
// that. It leaves the buffers alone: a size that is set stops growing, and is cut to a small limit on most machines.
func tune(fd int) error {
	_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(DeadAfter.Milliseconds()))
}

// acknowledged is zero if the kernel does not say.
func acknowledged(fd int) uint64 {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return info.Bytes_acked
}
