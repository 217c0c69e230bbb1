package transport

import (
	"bufio"
	"sync"

	"github.com/tallyway/tallylog/internal/host/loop"
)

const (
	// recordSize is the most that one TLS record carries.
	recordSize = 16 << 10
	// briefWrite is how many bytes take about as long to write as another thread takes to wake.
	briefWrite = 64 << 10
)

// outbox is frames that wait to be written. It holds their slices, not their bytes.
type outbox struct {
	frames []frameShape
	parts  [][]byte
	sign   bool
	size   int // in bytes, before TLS
}

type frameShape struct{ head, body, parts int }

// Buffers come from pools, so that an idle connection holds none.
var (
	outboxes = sync.Pool{New: func() any { return new(outbox) }}
	records  = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, recordSize) }}
)

func (c *tlsConn) Send(head []byte, body ...[]byte) {
	switch first, err := c.enqueue(head, body); {
	case err != nil:
		c.abort(err)
	case first && c.Queued() > briefWrite:
		go c.write()
	case first:
		loop.Chore(c.loop, c.chore)
	}
}

// enqueue reports whether the caller must start the writing.
func (c *tlsConn) enqueue(head []byte, body [][]byte) (first bool, err error) {
	shape := frameShape{len(head), BodySize(body), 1 + len(body)}
	if err := c.out.CheckFrame(shape.head, shape.body); err != nil {
		return false, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return false, nil
	}
	if queued := c.Queued() + shape.head + shape.body; queued > c.out.Queue || c.socket.purse.overdrawn(queued) {
		return false, ErrQueueFull
	}
	c.count(shape.head + shape.body)
	if c.outbox == nil {
		c.outbox = outboxes.Get().(*outbox)
	}
	box := c.outbox
	box.frames = append(box.frames, shape)
	box.parts = append(append(box.parts, head), body...)
	box.size += sizesLength + shape.head + shape.body
	first, c.writing = !c.writing, true
	return first, nil
}

// sendSign sends a sign of life, unless frames are on their way.
func (c *tlsConn) sendSign() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() == nil && !c.writing {
		c.outbox, c.writing = &outbox{sign: true, size: sizesLength}, true
		go c.write()
	}
}

func (c *tlsConn) count(queued int) {
	c.queued.Add(int64(queued))
	if p := c.socket.purse; p != nil {
		p.queued.Add(int64(queued))
	}
}

// write runs until nothing is left to write.
func (c *tlsConn) write() {
	for c.keepsWriting() {
		box := c.takeOutbox()
		c.socket.gather(box.size)
		c.finish(c.seal(box))
	}
}

// writeAtOnce is write for a goroutine that has other duties. It leaves to a new one all that could
// wait for the peer, or one stuck peer would stall the rest.
func (c *tlsConn) writeAtOnce() {
	box := c.takeOutbox()
	if fits := c.socket.gather(box.size); !fits || box.size > briefWrite {
		go func() {
			c.finish(c.seal(box))
			c.write()
		}()
		return
	}
	if err := c.seal(box); err != nil || !c.socket.offer() {
		go func() {
			c.finish(err)
			c.write()
		}()
		return
	}
	if c.socket.scatter(); c.keepsWriting() {
		loop.Chore(c.loop, c.chore)
	}
}

// finish waits until the peer has taken what was sealed.
func (c *tlsConn) finish(err error) {
	if err == nil {
		err = c.socket.flush()
	}
	if c.socket.scatter(); err != nil {
		c.abort(err)
	}
}

// keepsWriting reports whether there is an outbox. If not, the caller is the writer no more.
func (c *tlsConn) keepsWriting() bool {
	c.mu.Lock()
	more, closed := c.outbox != nil, c.ctx.Err() != nil
	c.writing = more
	c.dropTLS()
	c.mu.Unlock()
	if !more && closed {
		c.abort(ErrClosed)
	}
	return more
}

func (c *tlsConn) takeOutbox() (box *outbox) {
	c.mu.Lock()
	defer c.mu.Unlock()
	box, c.outbox = c.outbox, nil
	return box
}

// seal packs small slices into full records. It waits for the peer only if they overflow the socket's buffer.
func (c *tlsConn) seal(box *outbox) error {
	w := records.Get().(*bufio.Writer)
	w.Reset(recordWriter{c})
	defer records.Put(w)
	defer w.Reset(nil)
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
	clear(box.parts)
	*box = outbox{frames: box.frames[:0], parts: box.parts[:0]}
	outboxes.Put(box)
	return w.Flush()
}

// recordWriter gives TLS one record at a time, once the socket has room for it.
type recordWriter struct{ *tlsConn }

func (w recordWriter) Write(p []byte) (written int, err error) {
	for n := 0; written < len(p) && err == nil; written += n {
		record := p[written:min(written+recordSize, len(p))]
		if err := w.socket.makeRoom(len(record)); err != nil {
			return written, err
		}
		n, err = w.tls.Write(record)
	}
	return written, err
}
