package transport_test

import (
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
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

func TestAServerThatIsNearlyOutOfMemoryHoldsEachMemberToAPart(t *testing.T) {
	const total, fit = 16 << 20, 16
	synctest.Test(t, func(t *testing.T) {
		keys, listener := identitytest.New(4, 1), &pipes{accepted: make(chan net.Conn), closed: make(chan struct{})}
		t.Cleanup(func() { time.Sleep(time.Minute) })
		listener.up.Store(true)
		trust, l := identity.NewTrust(keys.Cluster), startLoop(t)
		var used atomic.Int64
		server := transport.NewTLS(transport.TLSConfig{
			Trust: trust, Credential: keys.Credential(0, identity.Broker).Current, Listener: listener,
			Memory: func() (int64, int64) { return used.Load(), total },
		})
		defer server.Close()
		roomy := transport.Limits{Head: 1 << 20, Queue: 8 << 20}
		ch := transport.Channel{Name: "idle/1", Callers: identity.Reader, Server: identity.Broker, Up: roomy, Down: roomy, Idles: true}
		const crowded, modest, deaf = 1, 2, 3
		var open [4]atomic.Int64
		server.Serve(l, ch, func(c transport.Conn) transport.Handler {
			if open[c.Peer().Member].Add(1) == 1 && c.Peer().Member == deaf {
				for range 4 {
					c.Send(make([]byte, 1<<20))
				}
			}
			return transport.Handler{Closed: func(error) { open[c.Peer().Member].Add(-1) }}
		})
		dial := func(member wire.MemberID, conns int) {
			caller := transport.NewTLS(transport.TLSConfig{Trust: trust, Credential: keys.Credential(member, identity.Reader).Current, Dial: listener.dialFrom("127.0.0.1")})
			t.Cleanup(caller.Close)
			for range conns {
				caller.Dial(l, ch, transport.Target{Address: "127.0.0.3:1"}, func(c transport.Conn) transport.Handler {
					c.Hold(member == deaf)
					return transport.Handler{}
				}, func(error) {})
				synctest.Wait()
			}
		}
		expect := func(when string, want ...int64) {
			if got := []int64{open[crowded].Load(), open[modest].Load(), open[deaf].Load()}; !slices.Equal(got, want) {
				t.Errorf("%s the members have %v connections, and not %v", when, got, want)
			}
		}
		use := func(bytes int64) {
			used.Store(bytes)
			time.Sleep(time.Second)
			synctest.Wait()
		}
		dial(crowded, 3*fit)
		dial(modest, 2)
		dial(deaf, 2)
		use(total / 2)
		expect("with memory to spare", 3*fit, 2, 2)
		use(total * 7 / 8)
		dial(crowded, 1)
		dial(modest, 1)
		expect("with little", fit, 3, 1)
		use(total / 2)
		dial(crowded, 1)
		expect("afterwards", fit+1, 3, 1)
	})
}
