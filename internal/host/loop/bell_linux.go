package loop

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelBell is a timer that Go's poller watches like a socket. It is never read, since setting it clears it.
type kernelBell struct {
	file *os.File
	fd   uintptr
}

// newSoonBell falls back on Go's timers where time is made up, as in tests, or the process is out of descriptors.
func newSoonBell(d *schedule) bell {
	if began := d.loop.began; began == began.Round(0) { //nolint:staticcheck // only the machine's time has a monotonic part
		return newGoBell(d)
	}
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return newGoBell(d)
	}
	b := &kernelBell{file: os.NewFile(uintptr(fd), "timers"), fd: uintptr(fd)}
	raw, err := b.file.SyscallConn()
	if err != nil || b.file.SetReadDeadline(time.Time{}) != nil { // the poller has refused it
		_ = b.file.Close()
		return newGoBell(d)
	}
	go listen(d, raw)
	return b
}

// listen ends once the file is closed.
func listen(d *schedule, bell syscall.RawConn) {
	ring := func(uintptr) bool { return d.ring() }
	for bell.Read(ring) == nil {
		d.loop.drive(true)
	}
}

func (b *kernelBell) set(wait time.Duration) { b.setTime(max(wait, 1)) }

func (b *kernelBell) unset() { b.setTime(0) }

// setTime cannot block, so the scheduler is not told of it.
func (b *kernelBell) setTime(wait time.Duration) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, b.fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0) //nolint:gosec // it fails only for bad arguments
}

func (b *kernelBell) close() { _ = b.file.Close() } // it may be closed already
