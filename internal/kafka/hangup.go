package kafka

import (
	"context"
	"net"
	"syscall"
	"time"
)

// hangUpPoll is the time between looks at a client whose request is held up.
const hangUpPoll = 50 * time.Millisecond

// tcp returns the socket beneath any TLS.
func (c *conn) tcp() net.Conn { return beneathTLS(c.socket) }

func beneathTLS(socket net.Conn) net.Conn {
	if secure, ok := socket.(secureConn); ok {
		return secure.tcp
	}
	return socket
}

// hungUp reports whether the client has closed the connection. Reading would show
// that only after every request that it had sent before.
func (c *conn) hungUp() bool {
	closed := false
	if tcp, ok := c.tcp().(syscall.Conn); ok {
		raw, err := tcp.SyscallConn()
		if err != nil || raw.Control(func(fd uintptr) { closed = peerClosed(int(fd)) }) != nil {
			return true
		}
	}
	return closed || c.link.Err() != nil
}

// whileConnected returns a context that also ends if the client hangs up.
func (c *conn) whileConnected(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	var look func()
	look = func() {
		if ctx.Err() != nil || c.hungUp() {
			cancel()
		} else {
			time.AfterFunc(hangUpPoll, look)
		}
	}
	look()
	return ctx, cancel
}
