package transport_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// pipes is a listener in memory, so that a test's clock can be a made-up one.
type pipes struct {
	up       atomic.Bool
	accepted chan net.Conn
	closed   chan struct{}
}

type pipeFrom struct {
	net.Conn
	from net.Addr
}

func (p pipeFrom) RemoteAddr() net.Addr { return p.from }

func (p *pipes) dialFrom(host string) transport.DialFunc {
	return func(ctx context.Context, _, _ string) (net.Conn, error) {
		if !p.up.Load() {
			return nil, syscall.ECONNREFUSED
		}
		near, far := net.Pipe()
		select {
		case p.accepted <- pipeFrom{far, &net.TCPAddr{IP: net.ParseIP(host)}}:
			return near, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (p *pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.accepted:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *pipes) Close() error {
	close(p.closed)
	return nil
}

func (p *pipes) Addr() net.Addr { return &net.TCPAddr{} }

// plenty is the limit of the packaged units. Pipes take no descriptors, so the machine's does not matter.
func plenty() transport.Descriptors { return 1 << 20 }

// When a broker is back after an outage, all its callers dial at once. A worker keeps its lanes only if it
// is heard within the session timeout, however many producers have the same address, as behind NAT or a proxy.
func TestWorkersGetThroughACrowdOfProducersAfterAnOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes thousands of handshakes")
	}
	const producers, workers, sessionTimeout = 5000, 300, 3 * time.Second
	ofProducers := transport.Channel{Name: "crowd/1", Callers: identity.Producer, Server: identity.Broker, Up: limits, Down: limits}
	for _, ownAddress := range []bool{true, false} {
		t.Run(fmt.Sprint("workers have an address of their own: ", ownAddress), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				keys, listener := identitytest.New(4, 1), &pipes{accepted: make(chan net.Conn), closed: make(chan struct{})}
				t.Cleanup(func() { time.Sleep(time.Minute) }) // for every goroutine to see the end
				var heard atomic.Int64
				call := func(count int, roles identity.Roles, ch transport.Channel, from string) {
					credential, l := keys.Credential(2, roles), startLoop(t)
					network := transport.NewTLS(transport.TLSConfig{Trust: identity.NewTrust(keys.Cluster), Credential: credential.Current, Dial: listener.dialFrom(from)})
					t.Cleanup(network.Close)
					l.Post(func() {
						for range count {
							first := roles == identity.Worker
							transport.Keep(l, network, ch, func() transport.Target { return transport.Target{Address: "127.0.0.3:1"} }, func(transport.Conn) transport.Handler {
								if first {
									heard.Add(1)
								}
								first = false
								return transport.Handler{}
							})
						}
					})
				}
				call(producers, identity.Producer, ofProducers, "127.0.0.1")
				call(workers, identity.Worker, channel, map[bool]string{true: "127.0.0.2", false: "127.0.0.1"}[ownAddress])
				time.Sleep(2 * time.Second)

				broker := transport.NewTLS(transport.TLSConfig{Trust: identity.NewTrust(keys.Cluster), Credential: keys.Credential(0, identity.Broker).Current, Listener: listener, Limit: plenty})
				t.Cleanup(broker.Close)
				for _, ch := range []transport.Channel{channel, ofProducers} {
					broker.Serve(startLoop(t), ch, func(transport.Conn) transport.Handler { return transport.Handler{} })
				}
				listener.up.Store(true)
				back := time.Now()
				for heard.Load() < workers && time.Since(back) < sessionTimeout {
					time.Sleep(10 * time.Millisecond)
				}
				if t.Log("waited", time.Since(back)); heard.Load() < workers {
					t.Errorf("%d of %d workers waited for longer than the session timeout", workers-heard.Load(), workers)
				}
			})
		})
	}
}

func TestAMembersConnectionsAreCountedAcrossChannels(t *testing.T) {
	const bound, most = 16 << 20, 224 // at 64 KiB each, with an eighth left for frames
	synctest.Test(t, func(t *testing.T) {
		keys, listener := identitytest.New(4, 1), &pipes{accepted: make(chan net.Conn), closed: make(chan struct{})}
		t.Cleanup(func() { time.Sleep(time.Minute) })
		listener.up.Store(true)
		server := transport.NewTLS(transport.TLSConfig{Trust: identity.NewTrust(keys.Cluster), Credential: keys.Credential(0, identity.Broker).Current, Listener: listener, Limit: plenty, MemberBytes: bound})
		caller := transport.NewTLS(transport.TLSConfig{Trust: identity.NewTrust(keys.Cluster), Credential: keys.Credential(1, identity.Broker).Current, Dial: listener.dialFrom("127.0.0.1")})
		t.Cleanup(server.Close)
		t.Cleanup(caller.Close)
		l := startLoop(t)
		dial := func(i int) transport.Conn {
			ch := transport.Channel{Name: fmt.Sprint("peers/", i%2), Callers: identity.Broker, Server: identity.Broker, Up: limits, Down: limits}
			if i < 2 {
				server.Serve(l, ch, func(transport.Conn) transport.Handler { return transport.Handler{} })
			}
			opened := make(chan transport.Conn, 1)
			caller.Dial(l, ch, transport.Target{Address: "127.0.0.3:1"}, func(c transport.Conn) transport.Handler {
				opened <- c
				return transport.Handler{}
			}, func(error) { opened <- nil })
			defer synctest.Wait()
			return <-opened
		}
		var last transport.Conn
		for i := range most {
			if last = dial(i); last == nil {
				t.Fatalf("connection %d was refused", i)
			}
		}
		if dial(most) != nil {
			t.Error("one too many was admitted")
		}
		last.Close()
		if synctest.Wait(); dial(most) == nil {
			t.Error("a closed connection still counts")
		}
	})
}

// A worker that is heard still loses its lanes if it can neither fetch nor commit, and producers dial the channel of requests too.
func TestWorkersRequestsGetThroughACrowdOfProducers(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes thousands of handshakes")
	}
	const producers, workers, sessionTimeout = 5000, 300, 3 * time.Second
	shared := transport.Channel{Name: "shared/1", Callers: identity.Anyone, Server: identity.Broker, Up: limits, Down: limits}
	synctest.Test(t, func(t *testing.T) {
		keys, listener := identitytest.New(4, 1), &pipes{accepted: make(chan net.Conn), closed: make(chan struct{})}
		t.Cleanup(func() { time.Sleep(time.Minute) })
		call := func(count int, channels ...transport.Channel) *atomic.Int64 {
			credential, l, opened := keys.Credential(2, identity.Producer|identity.Worker), startLoop(t), new(atomic.Int64)
			network := transport.NewTLS(transport.TLSConfig{Trust: identity.NewTrust(keys.Cluster), Credential: credential.Current, Dial: listener.dialFrom("127.0.0.1")})
			t.Cleanup(network.Close)
			l.Post(func() {
				for i := range count * len(channels) {
					transport.Keep(l, network, channels[i%len(channels)], func() transport.Target { return transport.Target{Address: "127.0.0.3:1"} }, func(transport.Conn) transport.Handler {
						opened.Add(1)
						return transport.Handler{}
					})
				}
			})
			return opened
		}
		call(producers, shared)
		opened := call(workers, shared, channel)
		time.Sleep(2 * time.Second)

		broker := transport.NewTLS(transport.TLSConfig{Trust: identity.NewTrust(keys.Cluster), Credential: keys.Credential(0, identity.Broker).Current, Listener: listener, Limit: plenty})
		t.Cleanup(broker.Close)
		for _, ch := range []transport.Channel{channel, shared} {
			broker.Serve(startLoop(t), ch, func(transport.Conn) transport.Handler { return transport.Handler{} })
		}
		listener.up.Store(true)
		for back := time.Now(); opened.Load() < 2*workers && time.Since(back) < sessionTimeout; {
			time.Sleep(10 * time.Millisecond)
		}
		if late := 2*workers - opened.Load(); late > 0 {
			t.Errorf("%d of the workers' connections waited for longer than the session timeout", late)
		}
	})
}
