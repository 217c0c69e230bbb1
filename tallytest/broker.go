package tallytest

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/wait"
	"github.com/tallyway/tallylog/internal/server"
)

const pollPeriod = 20 * time.Millisecond

// StopBroker stops a member's broker and keeps its data. With more than a third of the
// brokers stopped, nothing can be written. It returns the broker's error if it had
// already stopped by itself.
func (c *Cluster) StopBroker(member int) error { return c.brokers[member].stop() }

// StartBroker starts a stopped broker again. It catches up in the background.
func (c *Cluster) StartBroker(member int) { c.brokers[member].start() }

type broker struct {
	machine  server.Machine
	settings *config.Broker
	log      *slog.Logger

	mu     sync.Mutex
	cancel func() // nil while stopped
	ended  chan error
}

func (b *broker) start() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.cancel != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	b.cancel, b.ended = cancel, ended
	go func() { ended <- b.machine.RunBroker(ctx, b.settings, b.log) }()
}

func (b *broker) stop() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.cancel == nil {
		return nil
	}
	b.cancel()
	b.cancel = nil
	if err := <-b.ended; err != nil {
		return fmt.Errorf("tallytest: broker %d: %w", b.settings.Credential.Member, err)
	}
	return nil
}

// failed reports whether the broker has stopped by itself.
func (b *broker) failed() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.ended) > 0
}

// awaitReady waits until every broker votes and has opened its relay.
func (c *Cluster) awaitReady(ctx context.Context) error {
	client := c.Client(0)
	defer func() { _ = client.Close() }()
	for !c.ready(ctx, client) {
		if i := slices.IndexFunc(c.brokers, (*broker).failed); i >= 0 {
			return c.brokers[i].stop()
		}
		if err := wait.For(ctx, pollPeriod); err != nil {
			return fmt.Errorf("the cluster did not become ready: %w", err)
		}
	}
	return nil
}

func (c *Cluster) ready(ctx context.Context, client *tallylog.Client) bool {
	status, err := client.Status(ctx)
	if err != nil || slices.ContainsFunc(status.Brokers, func(b tallylog.BrokerStatus) bool { return b.State != tallylog.Voting }) {
		return false
	}
	info, err := client.DescribeCluster(ctx)
	return err == nil && len(info.Relays) == len(c.brokers)
}
