package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// room is about what Linux lets a loopback socket buffer.
const room = 4 << 20

// pipe is one direction of a connection.
type pipe struct {
	mu                     sync.Mutex
	changed                sync.Cond
	packets                []packet
	buffered               int
	readerGone, writerGone bool
	readBy, writeBy        time.Time
}

type packet struct {
	bytes   []byte
	arrives time.Time
}

func newPipe() *pipe {
	p := new(pipe)
	p.changed.L = &p.mu
	return p
}

func (p *pipe) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
	p.changed.Broadcast()
}

// wait returns at the next change, or at the first of the times that are not zero.
func (p *pipe) wait(times ...time.Time) {
	for _, t := range times {
		if !t.IsZero() {
			defer time.AfterFunc(time.Until(t), func() { p.change(func() {}) }).Stop()
		}
	}
	p.changed.Wait()
}

func passed(t time.Time) bool { return !t.IsZero() && time.Until(t) <= 0 }

func (p *pipe) read(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		switch {
		case p.readerGone:
			return 0, failed("read", net.ErrClosed)
		case passed(p.readBy):
			return 0, failed("read", os.ErrDeadlineExceeded)
		case len(p.packets) == 0 && p.writerGone:
			return 0, io.EOF
		case len(p.packets) == 0:
			p.wait(p.readBy)
		case !passed(p.packets[0].arrives):
			p.wait(p.readBy, p.packets[0].arrives)
		default:
			return p.take(b), nil
		}
	}
}

func (p *pipe) take(b []byte) (n int) {
	for n < len(b) && len(p.packets) > 0 && passed(p.packets[0].arrives) {
		first := &p.packets[0]
		copied := copy(b[n:], first.bytes)
		if n, first.bytes = n+copied, first.bytes[copied:]; len(first.bytes) == 0 {
			first.bytes, p.packets = nil, p.packets[1:]
		}
	}
	p.buffered -= n
	p.changed.Broadcast()
	return n
}

func (p *pipe) write(b []byte) (n int, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for n < len(b) {
		switch fits := min(room-p.buffered, len(b)-n); {
		case p.writerGone:
			return n, failed("write", net.ErrClosed)
		case p.readerGone:
			return n, failed("write", os.NewSyscallError("write", syscall.EPIPE))
		case passed(p.writeBy):
			return n, failed("write", os.ErrDeadlineExceeded)
		case fits == 0:
			p.wait(p.writeBy)
		default:
			p.packets = append(p.packets, packet{bytes.Clone(b[n : n+fits]), time.Now().Add(latency)})
			n, p.buffered = n+fits, p.buffered+fits
			p.changed.Broadcast()
		}
	}
	return n, nil
}

type conn struct {
	in, out       *pipe
	local, remote net.Addr
}

// InProcess tells package account that the other end could read this process's keys anyway.
func (*conn) InProcess() {}

func (c *conn) Read(b []byte) (int, error)  { return c.in.read(b) }
func (c *conn) Write(b []byte) (int, error) { return c.out.write(b) }
func (c *conn) LocalAddr() net.Addr         { return c.local }
func (c *conn) RemoteAddr() net.Addr        { return c.remote }

func (c *conn) Close() error {
	c.in.change(func() { c.in.readerGone, c.in.packets = true, nil })
	return c.CloseWrite()
}

func (c *conn) CloseWrite() error {
	c.out.change(func() { c.out.writerGone = true })
	return nil
}

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t) // it never fails
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.change(func() { c.in.readBy = t })
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.change(func() { c.out.writeBy = t })
	return nil
}
