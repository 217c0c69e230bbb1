package transport_test

import (
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/known"
)

func TestAllOfOneMembersConnectionsFitInAQuarterOfAGibibyte(t *testing.T) {
	known.Bug(t)
	const sample, allowed = 256, 4 * transport.DefaultConns // for its clients and its admins
	synctest.Test(t, func(t *testing.T) {
		keys, listener := identitytest.New(4, 1), &pipes{accepted: make(chan net.Conn), closed: make(chan struct{})}
		t.Cleanup(func() { time.Sleep(time.Minute) })
		listener.up.Store(true)
		trust, l := identity.NewTrust(keys.Cluster), startLoop(t)
		server := transport.NewTLS(transport.TLSConfig{Trust: trust, Credential: keys.Credential(0, identity.Broker).Current, Listener: listener})
		caller := transport.NewTLS(transport.TLSConfig{Trust: trust, Credential: keys.Credential(1, identity.Reader).Current, Dial: listener.dialFrom("127.0.0.1")})
		defer server.Close()
		defer caller.Close()
		ch := transport.Channel{Name: "idle/1", Callers: identity.Reader, Server: identity.Broker, Up: limits, Down: limits}
		idle := func(transport.Conn) transport.Handler { return transport.Handler{} }
		server.Serve(l, ch, idle)
		used := func() int {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int(stats.HeapAlloc + stats.StackInuse)
		}
		before := used()
		for range sample {
			caller.Dial(l, ch, transport.Target{Address: "127.0.0.3:1"}, idle, func(err error) { t.Error(err) })
			synctest.Wait()
		}
		if each := (used() - before) / (2 * sample); each*allowed > 256<<20 {
			t.Errorf("each end takes %d KiB, so a member can hold %d MiB", each>>10, each*allowed>>20)
		}
	})
}
