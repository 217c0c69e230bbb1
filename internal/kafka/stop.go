package kafka

import (
	"context"
	"errors"
	"io"
	"os"
	"time"
)

// lingerFor is the time that a client has to read its last answer.
const lingerFor = time.Second

// stopReading leaves a producer's connection open for the batches that have been read. Unanswered, they
// would come again, and be stored twice unless their producer is idempotent.
func (c *conn) stopReading(hangUp func()) {
	if c.produces.Load() {
		_ = c.socket.SetReadDeadline(time.Now()) // it fails only if the read does
	} else {
		hangUp()
	}
}

// readFor gives the next reads some time, unless the gateway is stopping.
func (c *conn) readFor(limit time.Duration) error {
	_ = c.socket.SetReadDeadline(time.Now().Add(limit)) // the read fails too
	return c.stopping.Err()
}

// ignoreRequests returns once either side has closed. A socket that is closed with unread
// bytes is reset, and its client may then drop the answers that it has yet to read.
func (c *conn) ignoreRequests() {
	for c.link.Err() == nil {
		_ = c.tcp().SetReadDeadline(time.Time{})
		// stopReading may set its deadline as late as this.
		if _, err := io.Copy(io.Discard, c.tcp()); !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

// linger tells the client that no more answers will come, and lets it read the last.
func (c *conn) linger() {
	if half, ok := c.tcp().(interface{ CloseWrite() error }); ok && c.orderly.Load() && half.CloseWrite() == nil {
		ctx, cancel := context.WithDeadline(c.link, c.answered.Add(lingerFor))
		defer cancel()
		<-ctx.Done()
	}
}
