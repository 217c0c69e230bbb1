// Package memnet is a loopback network in memory. A goroutine that waits on it is durably
// blocked, so real servers and clients can run on it under testing/synctest.
package memnet

import (
	"context"
	"net"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"
)

// latency lets made-up time pass for a caller that asks again as soon as it is answered.
const latency = 50 * time.Microsecond

const (
	backlog        = 4096
	firstEphemeral = 32768
)

// Network has one machine, which answers to every host name. Its zero value is ready to use.
type Network struct {
	mu        sync.Mutex
	listeners map[int]*listener
	ephemeral int
}

func at(port int) *net.TCPAddr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port} }

func portOf(address string) (int, error) {
	_, port, err := net.SplitHostPort(address)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(port)
}

func failed(op string, err error) error { return &net.OpError{Op: op, Net: "tcp", Err: err} }

func (n *Network) freePort() int {
	for {
		n.ephemeral = (n.ephemeral + 1) % firstEphemeral
		if port := firstEphemeral + n.ephemeral; n.listeners[port] == nil {
			return port
		}
	}
}

// Listen is like net.Listen.
func (n *Network) Listen(_, address string) (net.Listener, error) {
	port, err := portOf(address)
	if err != nil {
		return nil, failed("listen", err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if port == 0 {
		port = n.freePort()
	}
	if n.listeners[port] != nil {
		return nil, failed("listen", os.NewSyscallError("bind", syscall.EADDRINUSE))
	}
	if n.listeners == nil {
		n.listeners = map[int]*listener{}
	}
	l := &listener{n, port, make(chan net.Conn, backlog)}
	n.listeners[port] = l
	return l, nil
}

// DialContext is like that of net.Dialer.
func (n *Network) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	port, err := portOf(address)
	if err != nil {
		return nil, failed("dial", err)
	}
	if time.Sleep(2 * latency); ctx.Err() != nil {
		return nil, failed("dial", ctx.Err())
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[port]
	if l == nil || len(l.queue) == backlog {
		return nil, failed("dial", os.NewSyscallError("connect", syscall.ECONNREFUSED))
	}
	up, down, from := newPipe(), newPipe(), at(n.freePort())
	l.queue <- &conn{in: up, out: down, local: at(port), remote: from}
	return &conn{in: down, out: up, local: from, remote: at(port)}, nil
}

type listener struct {
	network *Network
	port    int
	queue   chan net.Conn
}

func (l *listener) Addr() net.Addr { return at(l.port) }

func (l *listener) Accept() (net.Conn, error) {
	if c, open := <-l.queue; open {
		return c, nil
	}
	return nil, failed("accept", net.ErrClosed)
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.network.listeners[l.port] != l {
		return failed("close", net.ErrClosed)
	}
	delete(l.network.listeners, l.port)
	close(l.queue)
	for c := range l.queue {
		_ = c.Close() // nobody else has it
	}
	return nil
}
