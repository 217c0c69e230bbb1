package transport

import (
	"strings"

	"golang.org/x/sys/unix"
)

func limitRetransmission(fd int) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(DeadAfter.Milliseconds()))
}

// avoidBBR replaces that congestion control, which all but stops a connection for 200 ms every
// 10 s to measure its round trip. An event crosses dozens of connections, so one is nearly always
// stopped. Reno is the one other that the kernel lets any process choose.
func avoidBBR(fd int) {
	// A sandbox that refuses either call costs only time.
	if name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); strings.HasPrefix(name, "bbr") {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}
}
