package wan

import (
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// CanSilence says whether Network.Silence works on this system.
const CanSilence = true

// setDeaf has the kernel drop all that comes for a socket, by asking for more hops to live than any packet
// has. So nothing is acknowledged, and both kernels retry and give up as they do when a line is cut.
func setDeaf(c *net.TCPConn, deaf bool) {
	hops := 0
	if deaf {
		hops = 255
	}
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // the socket may have closed, and refuses the option of the other family
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MINTTL, hops)
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_MINHOPCOUNT, hops)
		})
	}
}

// alarm is a timer of the kernel's. Go's own wake an idle process up to a millisecond late, and an event makes six such hops.
type alarm struct {
	file *os.File
	raw  syscall.RawConn
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "alarm")}
	a.raw, err = a.file.SyscallConn()
	return a, err
}

// sleep fails once the alarm is closed.
func (a *alarm) sleep(d time.Duration) (err error) {
	if d <= 0 {
		return nil
	}
	// The timer is never read, since setting it clears it. So a sleep costs one system call.
	until := time.Now().Add(d)
	if a.raw.Read(func(fd uintptr) (done bool) {
		left := time.Until(until)
		if left > 0 {
			err = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(left))}, nil)
		}
		return left <= 0 || err != nil
	}) != nil {
		return net.ErrClosed
	}
	return err
}

func (a *alarm) close() { _ = a.file.Close() } // it may be closed already
