package transport_test

import (
	"context"
	"crypto"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// oneCore signs one message at a time, and so stands for a server's processors.
type oneCore struct {
	crypto.Signer
	core   chan struct{}
	signed atomic.Int64
	stuck  atomic.Pointer[chan struct{}] // those who come meanwhile wait for it, and keep their turns
}

const handshakeTime = 50 * time.Millisecond

func (s *oneCore) Sign(r io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	if stuck := s.stuck.Load(); stuck != nil {
		<-*stuck
	}
	s.core <- struct{}{}
	time.Sleep(handshakeTime)
	<-s.core
	s.signed.Add(1)
	return s.Signer.Sign(r, message, opts)
}

// slowServer is a broker on one slow core, which knows its callers' one host.
type slowServer struct {
	*testing.T
	keys          *identitytest.Keys
	listener      *pipes
	network       *transport.TLS
	signer        *oneCore
	dials, opened atomic.Int64
}

var newcomers = transport.Channel{Name: "new/1", Newcomers: true, Callers: identity.Worker, Server: identity.Broker, Up: limits, Down: limits}

func serveSlowly(t *testing.T, limit func() transport.Descriptors) *slowServer {
	s := &slowServer{T: t, keys: identitytest.New(4, 1), listener: &pipes{accepted: make(chan net.Conn), closed: make(chan struct{})}}
	t.Cleanup(func() { time.Sleep(time.Hour) })
	s.listener.up.Store(true)
	own := s.keys.Credential(0, identity.Broker)
	s.signer = &oneCore{Signer: own.Signer, core: make(chan struct{}, 1)}
	slow, err := identity.NewCredential(s.keys.Cluster, 0, own.Certificate, s.signer)
	if err != nil {
		t.Fatal(err)
	}
	server := transport.NewTLS(transport.TLSConfig{Trust: identity.NewTrust(s.keys.Cluster), Credential: slow.Current, Listener: s.listener, Limit: limit})
	s.network = server
	t.Cleanup(server.Close)
	server.Serve(startLoop(t), newcomers, func(transport.Conn) transport.Handler { return transport.Handler{} })
	return s
}

// call starts a client with one link, and returns its connections as they open.
func (s *slowServer) call(door *transport.Door) <-chan transport.Conn {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		s.dials.Add(1)
		return s.listener.dialFrom("127.0.0.1")(ctx, network, address)
	}
	network := transport.NewTLS(transport.TLSConfig{Trust: identity.NewTrust(s.keys.Cluster), Credential: s.keys.Credential(2, identity.Worker).Current, Dial: dial, Door: door})
	s.Cleanup(network.Close)
	l, conns := startLoop(s), make(chan transport.Conn, 8)
	l.Post(func() {
		transport.Keep(l, network, newcomers, func() transport.Target { return transport.Target{Address: "127.0.0.3:1"} }, func(c transport.Conn) transport.Handler {
			s.opened.Add(1)
			conns <- c
			return transport.Handler{}
		})
	})
	return conns
}

func TestACrowdWaitsItsTurnAndNoHandshakeIsWasted(t *testing.T) {
	const crowd = 300
	for _, oneProcess := range []bool{false, true} {
		t.Run(fmt.Sprint("in one process: ", oneProcess), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, door := serveSlowly(t, plenty), map[bool]*transport.Door{true: transport.NewDoor()}[oneProcess]
				<-s.call(nil)
				for range crowd {
					s.call(door)
				}
				time.Sleep(2 * crowd * handshakeTime)
				if opened, signed := s.opened.Load(), s.signer.signed.Load(); opened != 1+crowd || signed != opened {
					t.Errorf("%d of %d got in, with %d handshakes", opened, 1+crowd, signed)
				}
				if dials, most := s.dials.Load(), map[bool]int64{true: 1 + crowd, false: 4 * crowd}[oneProcess]; dials > most {
					t.Errorf("they dialled %d times, want at most %d", dials, most)
				}
			})
		})
	}
}

func TestAWorkerThatDialsAgainGoesBeforeACrowdOfNewcomers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := serveSlowly(t, plenty)
		conns := s.call(nil)
		first := <-conns
		for range 300 {
			s.call(nil)
		}
		time.Sleep(time.Second)
		began := time.Now()
		first.Close()
		select {
		case <-conns:
			t.Log("it waited", time.Since(began))
		case <-time.After(transport.LongestTurnWait - time.Second):
			t.Error("it waited behind the crowd")
		}
	})
}

// redial has a caller that is no newcomer dial until it gets in, which it then says.
func (s *slowServer) redial(from string, ch transport.Channel, config transport.TLSConfig) <-chan struct{} {
	config.Trust = identity.NewTrust(s.keys.Cluster)
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		s.dials.Add(1)
		return s.listener.dialFrom(from)(ctx, network, address)
	}
	config.Credential = s.keys.Credential(2, ch.Callers).Current
	network := transport.NewTLS(config)
	s.Cleanup(network.Close)
	l, in := startLoop(s), make(chan struct{}, 8)
	l.Post(func() {
		transport.Keep(l, network, ch, func() transport.Target { return transport.Target{Address: "127.0.0.3:1"} }, func(transport.Conn) transport.Handler {
			s.opened.Add(1)
			in <- struct{}{}
			return transport.Handler{}
		})
	})
	return in
}

func (s *slowServer) serve(callers identity.Roles) transport.Channel {
	ch := transport.Channel{Name: fmt.Sprint("for/", uint(callers)), Callers: callers, Server: identity.Broker, Up: limits, Down: limits}
	s.network.Serve(startLoop(s), ch, func(transport.Conn) transport.Handler { return transport.Handler{} })
	return ch
}

func TestWorkersThatAllDialAgainAtOnceWasteNoHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 300
		s := serveSlowly(t, plenty)
		heartbeats := s.serve(identity.Worker)
		for i := range crowd {
			s.redial(fmt.Sprint("127.0.1.", i%100), heartbeats, transport.TLSConfig{})
		}
		time.Sleep(crowd*handshakeTime + time.Second)
		if opened, signed := s.opened.Load(), s.signer.signed.Load(); opened != crowd || signed != opened {
			t.Errorf("%d of %d got in, with %d handshakes", opened, crowd, signed)
		}
	})
}

func TestARestartedServerTakesServersAndThenWorkersBeforeProducers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workers = 40
		s := serveSlowly(t, func() transport.Descriptors { return 1 << 10 })
		appends, heartbeats := s.serve(identity.Producer), s.serve(identity.Worker)
		stores, streams := s.serve(identity.Broker), s.serve(identity.Relay)
		for i := range 300 {
			s.redial(fmt.Sprint("127.0.1.", i%100), appends, transport.TLSConfig{})
		}
		var working []<-chan struct{}
		for i := range workers {
			working = append(working, s.redial(fmt.Sprint("127.0.1.", 100+i), heartbeats, transport.TLSConfig{}))
		}
		time.Sleep(handshakeTime)
		server := func() transport.TLSConfig {
			return transport.TLSConfig{Listener: &pipes{accepted: make(chan net.Conn), closed: make(chan struct{})}, Limit: plenty}
		}
		store, relay := s.redial("127.0.1.200", stores, server()), s.redial("127.0.1.201", streams, server())
		// Those that have a turn already share the one core.
		begun := time.Duration(runtime.GOMAXPROCS(0)) * handshakeTime
		if time.Sleep(begun + 8*handshakeTime); len(store) == 0 || len(relay) == 0 {
			t.Error("a server is still waiting")
		}
		time.Sleep(workers * handshakeTime * 4 / 3)
		if slices.ContainsFunc(working, func(in <-chan struct{}) bool { return len(in) == 0 }) {
			t.Error("a worker is still waiting")
		}
	})
}

func TestProducersThatDialAgainStayAwayFromABusyServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd, span = 300, time.Minute
		s := serveSlowly(t, plenty)
		release := make(chan struct{})
		defer close(release)
		s.signer.stuck.Store(&release)
		appends := s.serve(identity.Producer)
		for i := range crowd {
			s.redial(fmt.Sprint("127.0.1.", i%100), appends, transport.TLSConfig{})
		}
		time.Sleep(span)
		if s.dials.Load() > 14*crowd {
			t.Errorf("they dialled %d times in %v", s.dials.Load(), span)
		}
	})
}

func TestAKnownHostsWorkerWaitsForNoProducersTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := serveSlowly(t, plenty)
		appends, heartbeats := s.serve(identity.Producer), s.serve(identity.Worker)
		<-s.redial("127.0.1.1", heartbeats, transport.TLSConfig{})
		stuck, release := runtime.GOMAXPROCS(0), make(chan struct{})
		defer close(release)
		s.signer.stuck.Store(&release)
		for range stuck {
			s.redial("127.0.1.1", appends, transport.TLSConfig{})
		}
		synctest.Wait()
		s.signer.stuck.Store(nil)
		in := s.redial("127.0.1.1", heartbeats, transport.TLSConfig{})
		if time.Sleep(2 * handshakeTime); len(in) == 0 {
			t.Error("it is waiting")
		}
	})
}
