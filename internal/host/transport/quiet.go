package transport

import (
	"errors"
	"io"
	"net"
	"os"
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
}

// Quiet wraps an open connection.
func Quiet(tcp *net.TCPConn) *QuietConn {
	c := &QuietConn{TCPConn: tcp}
	c.raw, _ = tcp.SyscallConn() // fails only for one that was never opened
	c.in.try, c.out.try = c.in.read, c.out.write
	return c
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
		switch n, errno := quietRead(fd, t.bytes); errno {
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
