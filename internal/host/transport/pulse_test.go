package transport

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// middlebox joins two ends, and keeps both open when it stops passing bytes.
type middlebox struct {
	stuck  atomic.Bool
	passed atomic.Int64 // writes
}

func (m *middlebox) pass(from, to net.Conn) {
	held := make(chan []byte, 1024)
	defer close(held)
	go func() {
		for b := range held {
			_, _ = to.Write(b)
		}
	}()
	for {
		b := make([]byte, 64<<10)
		n, err := from.Read(b)
		if err != nil {
			return
		}
		if !m.stuck.Load() {
			m.passed.Add(1)
			held <- b[:n]
		}
	}
}

type livingEnd struct {
	Conn
	closed chan error
}

func (e livingEnd) err() error {
	synctest.Wait()
	select {
	case err := <-e.closed:
		return err
	default:
		return nil
	}
}

// join connects two ends over two sockets.
func join(t *testing.T, idles bool, near, far net.Conn) (caller, server livingEnd) {
	limits := Limits{Head: 16, Queue: 1 << 10}
	ch := Channel{Name: "test/1", Callers: identity.Worker, Server: identity.Broker, Up: limits, Down: limits, Idles: idles}
	keys, l := identitytest.New(4, 1), loop.New()
	t.Cleanup(l.Stop)
	network := func(role identity.Roles) (*TLS, Opener, chan livingEnd) {
		credential, opened := keys.Credential(0, role), make(chan livingEnd, 1)
		n := NewTLS(TLSConfig{
			Trust: identity.NewTrust(keys.Cluster), Credential: func() *identity.Credential { return credential },
			Dial: func(context.Context, string, string) (net.Conn, error) { return near, nil },
		})
		t.Cleanup(n.Close)
		return n, func(c Conn) Handler {
			e := livingEnd{c, make(chan error, 1)}
			opened <- e
			return Handler{Closed: func(err error) { e.closed <- err }}
		}, opened
	}
	broker, accept, accepted := network(identity.Broker)
	broker.Serve(l, ch, accept)
	go func() { _ = broker.answer(&socket{Conn: far}) }()
	worker, open, opened := network(identity.Worker)
	worker.Dial(l, ch, Target{Address: "127.0.0.1:1"}, open, func(err error) {
		t.Error(err)
		close(opened)
		close(accepted)
	})
	return <-opened, <-accepted
}

func throughMiddlebox(t *testing.T, idles bool, test func(t *testing.T, m *middlebox, caller, server livingEnd)) {
	now := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now)) // for the certificates
		m := new(middlebox)
		near, in := net.Pipe()
		out, far := net.Pipe()
		go m.pass(in, out)
		go m.pass(out, in)
		caller, server := join(t, idles, near, far)
		synctest.Wait()
		m.passed.Store(0)
		test(t, m, caller, server)
	})
}

func TestBothEndsNoticeAMiddleboxThatPassesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		idles, calls bool
		within       time.Duration
	}{"waiting": {false, false, 11 * time.Second}, "calling": {true, true, 11 * time.Second}, "idle": {true, false, 37 * time.Second}} {
		throughMiddlebox(t, c.idles, func(t *testing.T, m *middlebox, caller, server livingEnd) {
			time.Sleep(time.Minute)
			if m.stuck.Store(true); c.calls {
				caller.Send([]byte("call"))
			}
			if time.Sleep(c.within); !errors.Is(caller.err(), ErrSilent) {
				t.Errorf("the %s caller has not noticed", name)
			}
			if time.Sleep(76*time.Second - c.within); !errors.Is(server.err(), errCallerSilent) {
				t.Errorf("the server keeps the %s caller", name)
			}
		})
	}
}

func TestSoundConnectionsLiveOnFewSigns(t *testing.T) {
	const seconds = 300
	for name, c := range map[string]struct {
		idles, up, down, held bool
		most                  int64
	}{
		"busy":      {up: true, down: true},
		"idle":      {idles: true, most: 2 * seconds / 25},
		"pushed to": {down: true, most: seconds / 25},
		"sending":   {up: true, most: seconds / 3},
		"waiting":   {most: 2 * seconds / 3},
		"held back": {up: true, held: true, most: seconds / 3},
	} {
		throughMiddlebox(t, c.idles, func(t *testing.T, m *middlebox, caller, server livingEnd) {
			server.Hold(c.held)
			for range seconds {
				for end, sends := range map[livingEnd]bool{caller: c.up, server: c.down} {
					if sends {
						end.Send([]byte("frame"))
						m.passed.Add(-1)
					}
				}
				time.Sleep(time.Second)
			}
			if err, signs := errors.Join(caller.err(), server.err()), m.passed.Load(); err != nil || signs > c.most {
				t.Errorf("%s: %d signs, and the error %v", name, signs, err)
			}
		})
	}
}

func TestAFloodOfSignsClosesTheConnection(t *testing.T) {
	throughMiddlebox(t, false, func(t *testing.T, _ *middlebox, caller, server livingEnd) {
		time.Sleep(time.Second)
		for range 10 {
			caller.Conn.(*tlsConn).sendSign()
			synctest.Wait()
		}
		if err := server.err(); !errors.Is(err, errSigns) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAnIdleConnectionHangsOnNoSingleProbe(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	near, dialErr := net.Dial("tcp", listener.Addr().String())
	far, acceptErr := listener.Accept()
	if err := errors.Join(dialErr, acceptErr); err != nil {
		t.Fatal(err)
	}
	join(t, true, near, far)
	for _, conn := range []net.Conn{near, far} {
		raw, _ := conn.(*net.TCPConn).SyscallConn()
		probing := 1
		_ = raw.Control(func(fd uintptr) {
			probing, err = syscall.GetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_KEEPALIVE)
		})
		if probing != 0 || err != nil {
			t.Errorf("the kernel probes from %s (%v)", conn.LocalAddr(), err)
		}
	}
}
