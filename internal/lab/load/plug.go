package load

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallyway/tallylog/internal/host/transport"
)

// plug holds one client's sockets, so that it can vanish as a process of its own would.
type plug struct {
	sockets transport.Sockets
	dead    atomic.Bool

	mu   sync.Mutex
	open []net.Conn
}

func (p *plug) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if p.dead.Load() {
		return nil, errUnplugged
	}
	conn, err := p.sockets.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if bare, ok := conn.(*net.TCPConn); ok {
		conn = transport.Quiet(bare)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.open = append(p.open, conn)
	return socket{conn.(tcpConn), p}, nil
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
	for _, conn := range p.open {
		_ = f(conn) // it may be closed already
	}
}

// tcpConn has what the client needs to set a socket up like any other.
type tcpConn interface {
	net.Conn
	syscall.Conn
	transport.Hasty
	SetKeepAliveConfig(net.KeepAliveConfig) error
}

type socket struct {
	tcpConn
	plug *plug
}

func (s socket) Read(b []byte) (int, error)  { return s.while(s.tcpConn.Read, b) }
func (s socket) Write(b []byte) (int, error) { return s.while(s.tcpConn.Write, b) }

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
	return s.tcpConn.Close()
}
