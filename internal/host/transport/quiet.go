package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"strconv"
	"sync"
	"syscall"
)

// Hasty is a socket that can write without waiting for its peer. Any other costs a goroutine for each write.
type Hasty interface {
	// SetHasty has Write fail with os.ErrDeadlineExceeded where it would wait, and reports
	// whether it will. Only the goroutine that writes may call it.
	SetHasty(hasty bool) bool
}

// QuietConn is a TCP connection that does not tell Go's scheduler of its system calls, none of which
// can block. Told of one, the scheduler wakes its monitor thread, which then polls every 20 µs.
type QuietConn struct {
	*net.TCPConn
	raw     syscall.RawConn
	in, out transfer
}

// transfer is the state of a Read or Write, kept here so that neither allocates.
type transfer struct {
	sync.Mutex
	try   func(fd uintptr) (done bool)
	bytes []byte
	moved int
	err   error
	hasty bool
	peeks bool
	left, reads int
}

// Quiet wraps an open connection.
func Quiet(tcp *net.TCPConn) *QuietConn {
	c := &QuietConn{TCPConn: tcp}
	c.raw, _ = tcp.SyscallConn() // fails only for one that was never opened
	c.in.try, c.out.try = c.in.read, c.out.write
	if most > 0 {
	c.raw.Control(func(fd uintptr) { c.in.peeks = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, 42, 0) == nil })
	}
	return c
}
var most, _ = strconv.Atoi(os.Getenv("MOST"))
var mostB, _ = strconv.Atoi(os.Getenv("MOSTB"))

func (t *transfer) get(fd uintptr) (int, syscall.Errno) {
	if !t.peeks {
		return quietRead(fd, t.bytes)
	}
	n, errno := quietCall(syscall.SYS_RECVFROM, fd, t.bytes, syscall.MSG_PEEK)
	if errno == 0 && n > 0 {
		t.left += n
		if n < len(t.bytes) { t.reads++ }
		if t.left >= mostB<<10 || t.reads >= most {
			syscall.RawSyscall6(syscall.SYS_RECVFROM, fd, 0, uintptr(t.left), syscall.MSG_TRUNC|syscall.MSG_DONTWAIT, 0, 0)
			t.left, t.reads = 0, 0
		}
	}
	return n, errno
}

// SetHasty implements Hasty.
func (c *QuietConn) SetHasty(hasty bool) bool {
	c.out.hasty = hasty
	return true
}

func (c *QuietConn) Read(p []byte) (int, error) {
	n, err := c.move("read", &c.in, syscall.RawConn.Read, p)
	if n == 0 && err == nil && len(p) > 0 {
		err = io.EOF
	}
	return n, err
}

func (c *QuietConn) Write(p []byte) (int, error) {
	n, err := c.move("write", &c.out, syscall.RawConn.Write, p)
	if n < len(p) && err == nil {
		err = os.ErrDeadlineExceeded
	}
	return n, err
}

// move words its errors as package net does.
func (c *QuietConn) move(op string, t *transfer, poll func(syscall.RawConn, func(uintptr) bool) error, p []byte) (int, error) {
	t.Lock()
	defer t.Unlock()
	t.bytes, t.moved, t.err = p, 0, nil
	err := errors.Unwrap(poll(c.raw, t.try))
	if t.bytes = nil; err == nil {
		err = os.NewSyscallError(op, t.err)
	}
	if err != nil {
		err = &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
	}
	return t.moved, err
}

func (t *transfer) read(fd uintptr) bool {
	for {
		switch n, errno := t.get(fd); errno {
		case syscall.EINTR:
		case syscall.EAGAIN:
			return false
		case 0:
			t.moved = n
			return true
		default:
			t.err = errno
			return true
		}
	}
}

func (t *transfer) write(fd uintptr) bool {
	for t.moved < len(t.bytes) && t.err == nil {
		switch n, errno := quietWrite(fd, t.bytes[t.moved:]); errno {
		case syscall.EINTR:
		case syscall.EAGAIN:
			return t.hasty
		case 0:
			t.moved += n
		default:
			t.err = errno
		}
	}
	return true
}
