package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/loop"
)

const (
	sizesLength = 8
	// linger is how long Close goes on writing.
	linger = time.Second
	// A frame of slowFrame bytes or more must arrive within frameTimeout, since it
	// holds its member's memory meanwhile.
	slowFrame    = 64 << 10
	frameTimeout = 30 * time.Second
)

// tlsConn is a Conn with one goroutine that reads, and one more while it has frames to write.
type tlsConn struct {
	socket   *socket
	tls      *tls.Conn
	peer     identity.Peer
	in, out  Limits
	account  *account
	loop     loop.Loop
	ctx      context.Context // ends with the reason for closing
	cancel   context.CancelCauseFunc
	released func() // called once the socket is closed

	sizes     [sizesLength]byte // the reader's
	queued    atomic.Int64
	dropSteps atomic.Bool

	mu      sync.Mutex
	outbox  *outbox // nil when empty
	writing bool
	resume  chan struct{} // nil unless held
}

func (c *tlsConn) Peer() identity.Peer { return c.peer }

func (c *tlsConn) Queued() int { return int(c.queued.Load()) }

func (c *tlsConn) Hold(held bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case held && c.resume == nil:
		c.resume = make(chan struct{})
	case !held && c.resume != nil:
		close(c.resume)
		c.resume = nil
	}
}

func (c *tlsConn) Close() {
	c.dropSteps.Store(true)
	c.mu.Lock()
	lingers := c.writing && c.ctx.Err() == nil
	c.cancel(ErrClosed)
	writing := c.writing
	c.mu.Unlock()
	switch {
	case lingers:
		time.AfterFunc(linger, func() { c.abort(ErrClosed) })
	case !writing:
		c.abort(ErrClosed)
	}
}

// abort closes the socket at once. The first reason given is the one reported.
func (c *tlsConn) abort(reason error) {
	c.cancel(reason)
	c.socket.close()
	c.released()
}

func (c *tlsConn) read(h Handler) {
	err := c.receive(h)
	for err == nil {
		err = c.receive(h)
	}
	if c.ctx.Err() == nil {
		c.abort(err)
	}
	if h.Closed != nil {
		c.loop.Post(func() { h.Closed(context.Cause(c.ctx)) })
	}
}

// receive reads one frame, and posts its step.
func (c *tlsConn) receive(h Handler) error {
	head, body, err := c.readSizes(c.in)
	if err != nil {
		return err
	}
	c.awaitResume()
	cost := c.account.cost(head + body)
	if err := c.account.reading.Acquire(c.ctx, cost); err != nil {
		return err
	}
	var step func()
	frame, err := c.readFrame(head, body)
	if err == nil && h.Receive != nil {
		step, err = h.Receive(frame)
	}
	if err != nil || step == nil {
		c.account.reading.Release(cost)
		return err
	}
	c.loop.Post(func() {
		if !c.dropSteps.Load() {
			step()
		}
		c.account.reading.Release(cost)
	})
	return nil
}

func (c *tlsConn) awaitResume() {
	c.mu.Lock()
	resume := c.resume
	c.mu.Unlock()
	if resume != nil {
		select {
		case <-resume:
		case <-c.ctx.Done():
		}
	}
}

func appendSizes(b []byte, head, body int) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b, uint32(head)), uint32(body))
}

func parseSizes(b *[sizesLength]byte, limits Limits) (head, body int, err error) {
	head, body = int(binary.LittleEndian.Uint32(b[:])), int(binary.LittleEndian.Uint32(b[4:]))
	return head, body, limits.CheckFrame(head, body)
}

func (c *tlsConn) readSizes(limits Limits) (head, body int, err error) {
	if _, err := io.ReadFull(c.tls, c.sizes[:]); err != nil {
		return 0, 0, err
	}
	return parseSizes(&c.sizes, limits)
}

func (c *tlsConn) readFrame(head, body int) (Frame, error) {
	b := make([]byte, head+body)
	if len(b) >= slowFrame {
		// These fail only on a closed socket, which the read reports.
		_ = c.socket.SetReadDeadline(time.Now().Add(frameTimeout))
		defer func() { _ = c.socket.SetReadDeadline(time.Time{}) }()
	}
	_, err := io.ReadFull(c.tls, b)
	return Frame{Head: b[:head:head], Body: b[head:]}, err
}
