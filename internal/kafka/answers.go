package kafka

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/semaphore"
)

// So many of a connection's commits may await the cluster together, with so many lanes in all.
const maxPromises, maxPromisedLanes = 4096, 1 << 16

// buffers are lent to answers, so that a connection that waits holds none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

func borrowBuffer() *[]byte { return buffers.Get().(*[]byte) }

func returnBuffer(b *[]byte) {
	if *b = (*b)[:0]; cap(*b) <= keptBuffer {
		buffers.Put(b)
	}
}

// promise says that an answer is complete only once keep has returned. Meanwhile later commits may begin, and so share a block.
type promise struct {
	lanes int
	keep  func()
}

// promises is those that a connection has yet to keep. A goroutine of their own sends them, in order.
type promises struct {
	queue  chan func()
	room   *semaphore.Weighted
	unkept sync.WaitGroup
}

func (p *promises) add(lanes int, keep func()) {
	if p.queue == nil {
		p.queue, p.room = make(chan func(), maxPromises), semaphore.NewWeighted(maxPromisedLanes)
		go func() {
			for keep := range p.queue {
				keep()
			}
		}()
	}
	weight := int64(min(lanes, maxPromisedLanes))
	_ = p.room.Acquire(context.Background(), weight) // it cannot fail, and each promise has a deadline
	p.unkept.Add(1)
	p.queue <- func() {
		keep()
		p.room.Release(weight)
		p.unkept.Done()
	}
}

func (p *promises) close() {
	if p.unkept.Wait(); p.queue != nil {
		close(p.queue)
	}
}

// answerRequests returns once the reading goroutine has passed on its last request.
func (c *conn) answerRequests(hangUp func()) {
	var promised promises
	defer promised.close()
	for t, ok := c.nextTurn(); ok; t, ok = c.nextTurn() {
		if t.key != kmsg.OffsetCommit { // any other request must find the commits before it made
			promised.unkept.Wait()
		}
		if c.link.Err() != nil {
			continue
		}
		ctx, cancel := context.WithTimeout(c.link, c.Timeout)
		response := t.answer(ctx)
		cancel()
		if p := c.promised; p.keep != nil {
			c.promised = promise{}
			promised.add(p.lanes, func() {
				p.keep()
				c.send(t.correlation, response, hangUp)
			})
		} else if response != nil {
			promised.unkept.Wait()
			c.send(t.correlation, response, hangUp)
			c.fetches.sent()
		}
	}
}

// nextTurn tidies after a client that stops fetching meanwhile.
func (c *conn) nextTurn() (t turn, ok bool) {
	for {
		select {
		case t, ok = <-c.turns:
			return t, ok
		case <-c.fetches.idle.Done():
			c.fetches.close()
		}
	}
}

func (c *conn) send(correlation int32, response kmsg.Response, hangUp func()) {
	out := borrowBuffer()
	defer returnBuffer(out)
	*out = appendResponse(*out, correlation, response)
	_ = c.socket.SetWriteDeadline(time.Now().Add(transferTimeout))
	if _, err := c.socket.Write(*out); err != nil {
		hangUp()
	} else if kmsg.Key(response.Key()) != kmsg.ApiVersions { // which clients do not count
		c.endInOrder()
	}
	c.answered = time.Now()
}

func appendResponse(b []byte, correlation int32, response kmsg.Response) []byte {
	b = kbin.AppendInt32(kbin.AppendInt32(b, 0), correlation)
	// A client must be able to read the versions before it knows any.
	if response.IsFlexible() && kmsg.Key(response.Key()) != kmsg.ApiVersions {
		b = append(b, 0) // no tags
	}
	b = response.AppendTo(b)
	binary.BigEndian.PutUint32(b, uint32(len(b)-4))
	return b
}
