package wan

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/host/transport"
)

// A far caller first sends helloMark and its member. TLS never begins with that byte.
const helloMark = 0xfa

// conn keeps all of a TCP connection's methods, so that the product sets it up like any other.
// Its caller must speak first, as in TLS.
type conn struct {
	*transport.QuietConn
	machine *Machine
	counted bool // this end dialled another member

	stranger bool                    // it was accepted, and has yet to be read
	far      atomic.Pointer[farConn] // nil if the peer is near

	mu     sync.Mutex
	closed bool
}

// NetConn gives the socket to those who ask after its descriptor.
func (c *conn) NetConn() net.Conn { return c.TCPConn }

func (c *conn) stream() io.ReadWriter {
	if far := c.far.Load(); far != nil {
		return far
	}
	return c.QuietConn
}

// SetHasty refuses under a cap, which makes writers sleep.
func (c *conn) SetHasty(hasty bool) bool { return c.machine.out == nil && c.QuietConn.SetHasty(hasty) }

// stretch puts the way to a member between the two ends.
func (c *conn) stretch(peer int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	far, err := newFarConn(c.QuietConn, c.machine, peer)
	c.far.Store(far)
	return err
}

func (c *conn) Read(p []byte) (n int, err error) {
	if c.stranger && len(p) > 0 {
		return c.greet(p)
	}
	n, err = c.stream().Read(c.machine.in.slice(p))
	c.machine.in.carry(n)
	c.count(n)
	return n, err
}

// greet finds out from the first byte whether the caller is far.
func (c *conn) greet(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p[:1])
	if c.stranger = n == 0; c.stranger || p[0] != helloMark {
		return n, err
	}
	if _, err := io.ReadFull(c.TCPConn, p[:1]); err != nil {
		return 0, err
	}
	if int(p[0]) >= len(c.machine.network.Sites) {
		return 0, errors.New("the caller is of no member of the lab's network")
	}
	if err := c.stretch(int(p[0])); err != nil {
		return 0, err
	}
	return c.Read(p)
}

func (c *conn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		slice := c.machine.out.slice(p[written:])
		c.machine.out.carry(len(slice))
		var n int
		n, err = c.stream().Write(slice)
		written += n
	}
	c.count(written)
	return written, err
}

func (c *conn) count(n int) {
	if c.counted {
		c.machine.network.crossed.Add(uint64(n))
	}
}

func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	err := c.TCPConn.Close()
	if far := c.far.Load(); far != nil {
		far.release()
	}
	return err
}
