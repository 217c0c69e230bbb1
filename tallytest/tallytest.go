// Package tallytest runs a real, small Tallylog cluster inside a test's own process:
// real brokers, with TLS on loopback and synced files in a temporary folder.
//
//	cluster := tallytest.New(t, tallytest.Config{})
//	client := cluster.Client(0)
//
// It can also bring on the trouble that a worker must survive: [Cluster.TakeLane],
// [Cluster.Disconnect] and [Cluster.StopBroker].
package tallytest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// The topic and group of a cluster whose Config names no topic.
const (
	Topic = devnet.Topic
	Group = devnet.Group
)

const (
	defaultMembers = 4
	defaultLanes   = 8
	cacheBytes     = 16 << 20
	startTimeout   = time.Minute
)

// Config describes a cluster. Its zero value is four members, and [Group] on a [Topic]
// of eight lanes, open to all.
type Config struct {
	// Members is from 4 to 31. Member N is named "bank-N".
	Members int
	// Lanes is that of [Topic].
	Lanes int
	// Topics and Groups, if there is any topic, replace [Topic] and [Group]. In their
	// access lists, "*" stands for every member.
	Topics []tallylog.TopicConfig
	Groups []tallylog.GroupConfig
	// Settings left zero get their defaults. Retention is then a day and 1 GiB.
	Settings tallylog.Settings
	// SessionTimeout, if set, replaces that of every group.
	SessionTimeout time.Duration
	// Archive, if set, is a folder from which the brokers serve what retention has removed.
	Archive string
	// Log gets the brokers' and clients' messages. By default they are dropped.
	Log *slog.Logger
	// Network, if set, replaces loopback, and files are then not synced. On one in memory, the
	// cluster can run under testing/synctest. Give its DialContext to [tallylog.WithDialer] too.
	Network Network
}

// Network opens sockets, as net.Listen and net.Dialer do.
type Network interface {
	Listen(network, address string) (net.Listener, error)
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

func (c Config) terms() config.Terms {
	terms := devnet.DefaultTerms(uint32(cmp.Or(c.Lanes, defaultLanes)))
	if len(c.Topics) > 0 {
		terms.Topics, terms.Groups = nil, nil
	}
	for _, topic := range c.Topics {
		terms.Topics = append(terms.Topics, config.Topic(topic))
	}
	for _, group := range c.Groups {
		terms.Groups = append(terms.Groups, config.Group(group))
	}
	for i := range terms.Groups {
		timeout := &terms.Groups[i].SessionTimeout.Duration
		*timeout = cmp.Or(c.SessionTimeout, *timeout)
	}
	c.Settings.RetentionAge = cmp.Or(c.Settings.RetentionAge, terms.Settings.RetentionAge)
	c.Settings.RetentionBytes = cmp.Or(c.Settings.RetentionBytes, terms.Settings.RetentionBytes)
	terms.Settings = config.Settings(c.Settings)
	return terms
}

// Cluster is a running cluster. It is safe for concurrent use. Its methods panic if
// given a member or a client that it does not have.
type Cluster struct {
	machine server.Machine
	dir     devnet.Dir
	ports   io.Closer
	log     *slog.Logger
	brokers []*broker

	mu      sync.Mutex
	clients map[*tallylog.Client]*line
}

// New starts a cluster that lasts until the test ends, or fails the test.
func New(t testing.TB, config Config) *Cluster {
	t.Helper()
	c, err := Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Close(); err != nil {
			t.Error(err)
		}
	})
	return c
}

// Start is New for TestMain and examples. It returns once every broker is voting and
// appends work. The caller must Close the cluster.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	machine := server.Machine{Sockets: transport.SystemSockets{}}
	if config.Network != nil {
		machine = server.Machine{Sockets: config.Network, Unsynced: true}
	}
	port, ports, err := devnet.ClaimPortsOn(machine.Sockets.Listen)
	if err != nil {
		return nil, fmt.Errorf("tallytest: %w", err)
	}
	dir, err := os.MkdirTemp("", "tallytest-")
	if err != nil {
		return nil, errors.Join(fmt.Errorf("tallytest: %w", err), ports.Close())
	}
	c := &Cluster{machine: machine, dir: devnet.Dir(dir), ports: ports, log: cmp.Or(config.Log, slog.New(slog.DiscardHandler)), clients: map[*tallylog.Client]*line{}}
	if err := c.start(ctx, config, port); err != nil {
		return nil, errors.Join(fmt.Errorf("tallytest: %w", err), c.Close())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context, spec Config, port int) error {
	members := cmp.Or(spec.Members, defaultMembers)
	if members < identity.MinSeats || members > identity.MaxVoters {
		return fmt.Errorf("a cluster has from %d to %d members, not %d", identity.MinSeats, identity.MaxVoters, members)
	}
	if err := c.dir.Lay(devnet.Spec{Terms: spec.terms(), Brokers: devnet.Loopback(port, members), CacheBytes: cacheBytes}); err != nil {
		return err
	}
	for member := range members {
		settings, err := config.LoadBroker(c.dir.Broker(member))
		if err == nil {
			err = server.CreateData(settings)
		}
		if err != nil {
			return err
		}
		settings.Archive = spec.Archive
		c.brokers = append(c.brokers, &broker{machine: c.machine, settings: settings, log: c.log})
	}
	for _, b := range c.brokers {
		b.start()
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return c.awaitReady(ctx)
}

// Profile returns the path of a member's profile, which has every client role. It suits
// tallylog.Dial and the tallylog command, in any process.
func (c *Cluster) Profile(member int) string {
	return c.dir.MemberProfile(int(c.brokers[member].settings.Credential.Member))
}

// AdminProfile is like Profile(0), and can also give every member's approval.
func (c *Cluster) AdminProfile() string { return c.dir.Profile() }

// Client returns a new client of a member, with connections of its own. The cluster
// closes it in the end.
func (c *Cluster) Client(member int) *tallylog.Client {
	line := &line{network: c.machine.Sockets}
	client, err := tallylog.Dial(context.Background(), c.Profile(member), tallylog.WithDialer(line.dial), tallylog.WithLogger(c.log))
	if err != nil {
		panic("tallytest: " + err.Error())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clients[client] = line
	return client
}

// Close stops everything and removes the cluster's files. It returns the error of any
// broker that had stopped by itself.
func (c *Cluster) Close() error {
	c.mu.Lock()
	clients := slices.Collect(maps.Keys(c.clients))
	c.mu.Unlock()
	var errs []error
	for _, client := range clients {
		errs = append(errs, client.Close())
	}
	for _, b := range c.brokers {
		errs = append(errs, b.stop())
	}
	_ = c.ports.Close() // it fails only if Close is called twice
	return errors.Join(append(errs, os.RemoveAll(string(c.dir)))...)
}
