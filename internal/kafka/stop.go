package kafka

import (
	"context"
	"errors"
	"io"
	"net"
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

// A new franz-go client takes the orderly end of a connection that has had no answer for a mistake in its
// settings, and fails its records, though it stores later ones. It retries after a reset. So a connection is
// reset at its end, even by the kernel after a kill, until it has had an answer or its client is refused.

// resetAtClose says whether a socket's end is to be a reset.
func resetAtClose(socket net.Conn, reset bool) {
	seconds := -1
	if reset {
		seconds = 0
	}
	if tcp, ok := beneathTLS(socket).(interface{ SetLinger(int) error }); ok {
		_ = tcp.SetLinger(seconds) // it fails only if the connection has ended
	}
}

// waiting is a socket in the lobby, which closes it only to refuse its client.
type waiting struct{ net.Conn }

func (w waiting) Close() error {
	resetAtClose(w.Conn, false)
	return w.Conn.Close()
}

// endInOrder lets all that has been written reach the client, whenever the connection ends.
func (c *conn) endInOrder() {
	if !c.orderly.Load() {
		resetAtClose(c.socket, false)
		c.orderly.Store(true)
	}
}

// close passes by TLS for a reset, since that would first announce an orderly end.
func (c *conn) close() {
	if c.orderly.Load() {
		_ = c.socket.Close()
	} else {
		_ = c.tcp().Close()
	}
}

// tcp returns the socket beneath any TLS.
func (c *conn) tcp() net.Conn { return beneathTLS(c.socket) }

func beneathTLS(socket net.Conn) net.Conn {
	if secure, ok := socket.(secureConn); ok {
		return secure.tcp
	}
	return socket
}
