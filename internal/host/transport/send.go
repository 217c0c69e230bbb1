package transport

import (
	"bufio"
	"sync"
)

// recordSize is the most that one TLS record carries.
const recordSize = 16 << 10

// outbox is frames that wait to be written. It holds their slices, not their bytes.
type outbox struct {
	frames []frameShape
	parts  [][]byte
	sign   bool
}

type frameShape struct{ head, body, parts int }

// Buffers come from pools, so that an idle connection holds none.
var (
	outboxes = sync.Pool{New: func() any { return new(outbox) }}
	records  = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, recordSize) }}
)

func (c *tlsConn) Send(head []byte, body ...[]byte) {
	if err := c.enqueue(head, body); err != nil {
		c.abort(err)
	}
}

func (c *tlsConn) enqueue(head []byte, body [][]byte) error {
	shape := frameShape{len(head), BodySize(body), 1 + len(body)}
	if err := c.out.CheckFrame(shape.head, shape.body); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return nil
	}
	if queued := c.Queued() + shape.head + shape.body; queued > c.out.Queue || c.account.overdrawn(queued) {
		return ErrQueueFull
	}
	c.count(shape.head + shape.body)
	box := c.openOutbox()
	box.frames = append(box.frames, shape)
	box.parts = append(append(box.parts, head), body...)
	return nil
}

// sendSign sends a sign of life, unless frames are on their way.
func (c *tlsConn) sendSign() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() == nil && !c.writing {
		c.openOutbox().sign = true
	}
}

// openOutbox returns the outbox that will be written next. The caller holds mu until it has filled it.
func (c *tlsConn) openOutbox() *outbox {
	if c.outbox == nil {
		c.outbox = outboxes.Get().(*outbox)
	}
	if !c.writing {
		c.writing = true
		go c.write()
	}
	return c.outbox
}

func (c *tlsConn) count(queued int) {
	c.queued.Add(int64(queued))
	c.account.queued.Add(int64(queued))
}

// write runs until nothing is left to write.
func (c *tlsConn) write() {
	for box := c.takeOutbox(); box != nil; box = c.takeOutbox() {
		if err := c.writeOut(box); err != nil {
			c.abort(err)
		}
		clear(box.parts)
		*box = outbox{frames: box.frames[:0], parts: box.parts[:0]}
		outboxes.Put(box)
	}
}

func (c *tlsConn) takeOutbox() *outbox {
	c.mu.Lock()
	box, closed := c.outbox, c.ctx.Err() != nil
	c.outbox, c.writing = nil, box != nil
	c.mu.Unlock()
	if box == nil && closed {
		c.abort(ErrClosed)
	}
	return box
}

// writeOut packs small slices into full records, and many records into one system call.
func (c *tlsConn) writeOut(box *outbox) error {
	w := records.Get().(*bufio.Writer)
	w.Reset(c.tls)
	defer records.Put(w)
	defer w.Reset(nil)
	c.socket.gather()
	if box.sign {
		_, _ = w.Write(appendSizes(w.AvailableBuffer(), signSize, signSize))
	}
	parts := box.parts
	for _, f := range box.frames {
		// A bufio.Writer keeps its first error for Flush.
		_, _ = w.Write(appendSizes(w.AvailableBuffer(), f.head, f.body))
		for _, part := range parts[:f.parts] {
			_, _ = w.Write(part)
		}
		parts = parts[f.parts:]
		c.count(-f.head - f.body)
	}
	err := w.Flush()
	if flushed := c.socket.flush(); err == nil {
		err = flushed
	}
	return err
}
