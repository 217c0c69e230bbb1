package transport

import "golang.org/x/sys/unix"

// avoidPacing asks for CUBIC, which the kernel may not allow. BBR paces a burst by the earlier rate, and pauses every 10 s.
// A connection that began under BBR keeps its pacing, with a timer between packets, so this is best done before it opens.
func avoidPacing(fd int) {
	_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
}

// tune leaves the buffers alone: a size that is set stops growing, and is cut to a small limit on most machines.
func tune(fd int) error {
	avoidPacing(fd) // for a caller's own dialler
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

// unsent is zero if the kernel does not say.
func unsent(fd int) uint64 {
	bytes, err := unix.IoctlGetUint32(fd, unix.SIOCOUTQNSD)
	if err != nil {
		return 0
	}
	return uint64(bytes)
}
