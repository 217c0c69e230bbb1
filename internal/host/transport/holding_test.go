package transport_test

import (
	"fmt"
	"net"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

func TestAllThatAMembersCallersLeaveUnreadHasOneBound(t *testing.T) {
	const bound, answer, channels = 64 << 20, 4 << 20, 4
	synctest.Test(t, func(t *testing.T) {
		keys, listener := identitytest.New(4, 1), &pipes{accepted: make(chan net.Conn), closed: make(chan struct{})}
		t.Cleanup(func() { time.Sleep(time.Minute) })
		listener.up.Store(true)
		trust, l := identity.NewTrust(keys.Cluster), startLoop(t)
		server := transport.NewTLS(transport.TLSConfig{Trust: trust, Credential: keys.Credential(0, identity.Broker).Current, Listener: listener, MemberBytes: bound})
		defer server.Close()
		roomy, frame := transport.Limits{Head: answer / 4, Queue: 2 * answer}, make([]byte, answer/4)
		channel := func(i int) transport.Channel {
			return transport.Channel{Name: fmt.Sprint("answers/", i%channels), Callers: identity.Anyone, Server: identity.Broker, Up: roomy, Down: roomy, Idles: true}
		}
		var open sync.Map
		for i := range channels {
			server.Serve(l, channel(i), func(c transport.Conn) transport.Handler {
				open.Store(c, true)
				for range 4 {
					c.Send(frame)
				}
				return transport.Handler{Closed: func(error) { open.Delete(c) }}
			})
		}
		unread := func(member wire.MemberID, roles identity.Roles) (bytes int) {
			synctest.Wait()
			for key := range open.Range {
				if c := key.(transport.Conn); c.Peer().Member == member && c.Peer().Roles.Has(roles) {
					bytes += c.Queued()
				}
			}
			return bytes
		}
		dialDeaf := func(member wire.MemberID, roles identity.Roles, conns int) *transport.TLS {
			caller := transport.NewTLS(transport.TLSConfig{Trust: trust, Credential: keys.Credential(member, roles).Current, Dial: listener.dialFrom("127.0.0.1")})
			t.Cleanup(caller.Close)
			for i := range conns {
				caller.Dial(l, channel(i), transport.Target{Address: "127.0.0.3:1"}, func(c transport.Conn) transport.Handler {
					c.Hold(true)
					return transport.Handler{}
				}, func(error) {})
				synctest.Wait()
			}
			return caller
		}
		thief := dialDeaf(1, identity.Reader, 40)
		held := unread(1, identity.Anyone)
		if held < bound/2 || held > bound {
			t.Errorf("a member's clients hold %d MiB", held>>20)
		}
		dialDeaf(1, identity.Admin, 2)
		dialDeaf(1, identity.Broker, 2)
		dialDeaf(2, identity.Reader, 2)
		time.Sleep(time.Second)
		if all := unread(1, identity.Anyone); all > bound {
			t.Errorf("with its admin and its broker, the member holds %d MiB", all>>20)
		}
		if admin, broker, other := unread(1, identity.Admin), unread(1, identity.Broker), unread(2, identity.Anyone); min(admin, broker, other) != 2*answer {
			t.Errorf("its admin, its broker and another member have %d, %d and %d MiB waiting", admin>>20, broker>>20, other>>20)
		}
		held = unread(1, identity.Reader)
		thief.Close()
		synctest.Wait()
		if dialDeaf(1, identity.Reader, 40); unread(1, identity.Reader) < held-2*answer {
			t.Errorf("closed connections still count: new ones hold %d MiB, where they held %d", unread(1, identity.Reader)>>20, held>>20)
		}
	})
}

// A request that awaits its result points to its connection, which its caller can close and so take out of the holding.
func TestAClosedConnectionKeepsLittleMemory(t *testing.T) {
	const sample = 200
	synctest.Test(t, func(t *testing.T) {
		keys, listener := identitytest.New(4, 1), &pipes{accepted: make(chan net.Conn), closed: make(chan struct{})}
		t.Cleanup(func() { time.Sleep(time.Minute) })
		listener.up.Store(true)
		trust, l := identity.NewTrust(keys.Cluster), startLoop(t)
		server := transport.NewTLS(transport.TLSConfig{Trust: trust, Credential: keys.Credential(0, identity.Broker).Current, Listener: listener})
		caller := transport.NewTLS(transport.TLSConfig{Trust: trust, Credential: keys.Credential(1, identity.Reader).Current, Dial: listener.dialFrom("127.0.0.1")})
		defer server.Close()
		defer caller.Close()
		roomy, frame := transport.Limits{Head: 64 << 10, Queue: 1 << 20}, make([]byte, 64<<10)
		ch := transport.Channel{Name: "calls/1", Callers: identity.Reader, Server: identity.Broker, Up: roomy, Down: roomy}
		kept := make(chan transport.Conn, sample)
		server.Serve(l, ch, func(c transport.Conn) transport.Handler { return transport.Handler{Closed: func(error) { kept <- c }} })
		for range sample {
			caller.Dial(l, ch, transport.Target{Address: "127.0.0.3:1"}, func(c transport.Conn) transport.Handler {
				c.Send(frame)
				c.Close()
				return transport.Handler{}
			}, func(err error) { t.Error(err) })
			time.Sleep(2 * time.Second)
		}
		live := func() int {
			var stats runtime.MemStats
			runtime.GC()
			runtime.GC() // which empties pools
			runtime.ReadMemStats(&stats)
			return int(stats.HeapAlloc)
		}
		with := live()
		for range sample {
			<-kept
		}
		if each := (with - live()) / sample; each > 8<<10 {
			t.Errorf("each keeps %d KiB", each>>10)
		}
	})
}
