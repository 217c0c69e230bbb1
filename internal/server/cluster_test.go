package server_test

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/devnet/devnettest"
	"github.com/tallyway/tallylog/internal/tool/member"
)

const (
	members = 4
	// patience bounds waits for what must happen. It is no measure of speed.
	patience = 2 * time.Minute
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// routes lead from each address in the cluster file, which is signed, to the port where its
// server listens in this run.
type routes map[string]string

func (r routes) dial(ctx context.Context, network, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, r[address])
}

type routedNetwork struct {
	transport.Network
	routes routes
}

func (n routedNetwork) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	to.Address = n.routes[to.Address]
	n.Network.Dial(l, ch, to, open, failed)
}

// cluster is running brokers, their stores, and a client of theirs.
type cluster struct {
	*tallylog.Client
	t    *testing.T
	ctx  context.Context
	stop func()
}

func start(t *testing.T, dir devnet.Dir) *cluster {
	c := launch(t, dir)
	c.awaitBrokers(func(b tallylog.BrokerStatus) bool { return b.State == tallylog.Voting })
	return c
}

// launch does not wait for the brokers to vote.
func launch(t *testing.T, dir devnet.Dir) *cluster {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	var running sync.WaitGroup
	c := &cluster{t: t, ctx: ctx, stop: func() {
		cancel()
		running.Wait()
	}}
	routes := routes{}
	free := devnet.Loopback(devnettest.Ports(t), devnet.ClaimedPorts)
	route := func(address string) string {
		routes[address], free = free[0].Address, free[1:]
		return routes[address]
	}
	routed := func(h *server.Host) { h.Network = routedNetwork{h.Network, routes} }
	log := slog.New(slog.NewTextHandler(t.Output(), nil))
	var servers []func() error
	for m := range members {
		broker, err := config.LoadBroker(dir.Broker(m))
		check(t, err)
		broker.Listen = route(broker.Advertise)
		servers = append(servers, func() error { return server.RunBroker(ctx, broker, log, routed) })
		for _, store := range storesOf(t, dir, m) {
			store.Listen = route(store.Advertise)
			servers = append(servers, func() error { return server.RunStore(ctx, store, log, routed) })
		}
	}
	t.Cleanup(c.stop)
	for _, run := range servers {
		running.Go(func() {
			if err := run(); err != nil {
				t.Error(err)
			}
		})
	}
	var err error
	c.Client, err = tallylog.Dial(ctx, dir.Profile(), tallylog.WithDialer(routes.dial))
	check(t, err)
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func storesOf(t *testing.T, dir devnet.Dir, m int) (stores []*config.Store) {
	for _, path := range glob(t, dir.Member(m), filepath.Join("*", member.StoreFile)) {
		settings, err := config.LoadStore(path)
		check(t, err)
		stores = append(stores, settings)
	}
	return stores
}

func (c *cluster) await(done func() (bool, error)) {
	c.t.Helper()
	for ; ; time.Sleep(20 * time.Millisecond) {
		ok, err := done()
		if check(c.t, err); ok {
			return
		}
		check(c.t, c.ctx.Err())
	}
}

func (c *cluster) awaitBrokers(ready func(tallylog.BrokerStatus) bool) {
	c.t.Helper()
	c.await(func() (bool, error) {
		status, err := c.Status(c.ctx)
		return !slices.ContainsFunc(status.Brokers, func(b tallylog.BrokerStatus) bool { return !ready(b) }), err
	})
}
