// Package madeup runs real servers and clients in made-up time, on a network in memory. Time
// passes there only while every goroutine waits, so a busy machine cannot cause a timeout, and a
// wait costs nothing.
//
//	func TestSomething(t *testing.T) {
//		madeup.Test(t, func(t *testing.T) {
//			cluster := madeup.Cluster(t, tallytest.Config{})
//			admin := madeup.Dial(t, cluster.AdminProfile())
//
// Outside Test, the other functions use the machine's sockets, so a helper can serve both kinds of test.
package madeup

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/memnet"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/tallytest"
)

// networks has the *memnet.Network of each running test, by its context, which a rig that embeds t shares.
var networks sync.Map

// Test runs f beside other tests, in made-up time and with a network of its own. As under
// synctest.Test, f must not call t.Run or t.Parallel, and all that it starts must end. If it hangs, the process ends.
func Test(t *testing.T, f func(t *testing.T)) {
	t.Helper()
	if t.Parallel(); ranApart(t) {
		return
	}
	w := newWatch(t.Name())
	defer close(w.done)
	synctest.Test(t, func(t *testing.T) {
		over := make(chan struct{})
		go w.tick(over)
		networks.Store(t.Context(), new(memnet.Network))
		t.Cleanup(func() {
			time.Sleep(time.Minute) // Time stops after this, and a goroutine that still sleeps counts as leaked.
			networks.Delete(t.Context())
			close(over)
		})
		f(t)
	})
}

// Run runs f as a subtest, as Test does.
func Run(t *testing.T, name string, f func(t *testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Test(t, f) })
}

func inMemory(t testing.TB) transport.Sockets {
	found, _ := networks.Load(t.Context())
	sockets, _ := found.(transport.Sockets)
	return sockets
}

// Sockets returns the test's network.
func Sockets(t testing.TB) transport.Sockets {
	if sockets := inMemory(t); sockets != nil {
		return sockets
	}
	return transport.SystemSockets{}
}

// Machine runs servers on the test's network.
func Machine(t testing.TB) server.Machine {
	return server.Machine{Sockets: Sockets(t), Unsynced: inMemory(t) != nil}
}

// Cluster is tallytest.New on the test's network.
func Cluster(t testing.TB, config tallytest.Config) *tallytest.Cluster {
	t.Helper()
	config.Network = inMemory(t)
	return tallytest.New(t, config)
}

// Dialer puts a client on the test's network.
func Dialer(t testing.TB) tallylog.Option { return tallylog.WithDialer(Sockets(t).DialContext) }

// Dial returns a client on the test's network, which is closed when the test ends.
func Dial(t testing.TB, profile string, options ...tallylog.Option) *tallylog.Client {
	t.Helper()
	client, err := tallylog.Dial(t.Context(), profile, append([]tallylog.Option{Dialer(t)}, options...)...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	return client
}
