package transport_test

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/host/transport"
)

func TestAStolenAdminKeyCannotUseUpAnotherAdminsConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys, listener := identitytest.New(4, 1), &pipes{accepted: make(chan net.Conn), closed: make(chan struct{})}
		t.Cleanup(func() { time.Sleep(time.Minute) })
		listener.up.Store(true)
		start := func(credential *identity.Credential, config transport.TLSConfig) *transport.TLS {
			config.Trust, config.Credential, config.Dial = identity.NewTrust(keys.Cluster), credential.Current, listener.dialFrom("127.0.0.1")
			network := transport.NewTLS(config)
			t.Cleanup(network.Close)
			return network
		}
		l, ch := startLoop(t), transport.Channel{Name: "admins/1", Callers: identity.Admin, Server: identity.Broker, Conns: 4, Up: limits, Down: limits}
		start(keys.Credential(0, identity.Broker), transport.TLSConfig{Listener: listener}).Serve(l, ch, func(transport.Conn) transport.Handler { return transport.Handler{} })
		connect := func(network *transport.TLS) (opened int) {
			for range 3 * ch.Conns {
				network.Dial(l, ch, transport.Target{Address: "127.0.0.3:1"}, func(transport.Conn) transport.Handler {
					opened++
					return transport.Handler{}
				}, func(error) {})
				synctest.Wait()
			}
			return opened
		}
		thief := connect(start(keys.Credential(1, identity.Admin), transport.TLSConfig{}))
		if other := connect(start(keys.Credential(1, identity.Admin), transport.TLSConfig{})); thief != ch.Conns || other != 1 {
			t.Errorf("the thief has %d connections, and the other admin %d", thief, other)
		}
		for range ch.Conns {
			connect(start(keys.Credential(1, identity.Admin), transport.TLSConfig{}))
		}
		if newer := connect(start(keys.Issued(1, identity.Admin, 1), transport.TLSConfig{})); newer != 1 {
			t.Errorf("beside many stolen keys, a newer certificate has %d connections", newer)
		}
	})
}
