package load

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// plug holds one client's sockets, so that it can vanish as a process of its own would.
type plug struct {
	dead atomic.Bool

	mu      sync.Mutex
	sockets []net.Conn
}

func (p *plug) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if p.dead.Load() {
		return nil, errUnplugged
	}
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sockets = append(p.sockets, conn)
	return socket{conn.(*net.TCPConn), p}, nil
}

// silence is SIGSTOP: the sockets stay open, and nothing more is read or written.
func (p *plug) silence() {
	p.dead.Store(true)
	p.each(func(conn net.Conn) error { return conn.SetDeadline(time.Unix(1, 0)) })
}

// cut is SIGKILL: the sockets close with no last word.
func (p *plug) cut() {
	p.dead.Store(true)
	p.each(net.Conn.Close)
}

func (p *plug) each(f func(net.Conn) error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, conn := range p.sockets {
		_ = f(conn) // it may be closed already
	}
}

// socket keeps all of a TCP connection's methods, so that the client sets it up like any other.
type socket struct {
	*net.TCPConn
	plug *plug
}

func (s socket) Read(b []byte) (int, error)  { return s.while(s.TCPConn.Read, b) }
func (s socket) Write(b []byte) (int, error) { return s.while(s.TCPConn.Write, b) }

func (s socket) while(transfer func([]byte) (int, error), b []byte) (int, error) {
	if s.plug.dead.Load() {
		return 0, errUnplugged
	}
	return transfer(b)
}

func (s socket) Close() error {
	if s.plug.dead.Load() {
		return nil
	}
	return s.TCPConn.Close()
}
