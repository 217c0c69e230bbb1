package transport

import "golang.org/x/sys/unix"

func avoidPacing(int) {}

func tune(fd int) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(DeadAfter.Seconds()))
}

// acknowledged is zero, since this kernel does not say.
func acknowledged(int) uint64 { return 0 }

// unsent is zero too.
func unsent(int) uint64 { return 0 }
