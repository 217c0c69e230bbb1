package run

import (
	"context"
	"log/slog"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka"
	"github.com/tallyway/tallylog/internal/kafka/pool"
	"github.com/tallyway/tallylog/internal/lab/kafkapeer"
	"github.com/tallyway/tallylog/internal/lab/load"
)

// runGateway runs the first member's Kafka gateway.
func (h *Host) runGateway(ctx context.Context, p Process) error {
	dialer := tallylog.WithDialer(h.machine(p).Sockets.DialContext)
	clients, err := pool.Dial(func() (*tallylog.Client, error) { return tallylog.Dial(ctx, h.dir.MemberProfile(0), dialer) })
	if err != nil {
		return err
	}
	defer clients.Close()
	gateway, err := kafka.New(kafka.Config{Clients: clients, Timeout: 30 * time.Second, Log: slog.Default()})
	if err != nil {
		return err
	}
	listener, err := kafka.Listen(h.Gateway, kafka.TLSFiles{})
	if err != nil {
		return err
	}
	gateway.Serve(ctx, listener)
	return nil
}

// peer returns what the load uses in place of the Go client, if anything.
func (h *Host) peer() load.Peer {
	if h.Gateway == "" {
		return nil
	}
	return kafkapeer.Peer{Gateway: h.Gateway, Profile: h.dir.MemberProfile(0)}
}
