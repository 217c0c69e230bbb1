package server

import (
	"context"
	"log/slog"
	"time"

	"github.com/tallyway/tallylog/internal/broker/backup"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// Machine is where servers run. Only tests need another than the real one.
type Machine struct {
	Sockets transport.Sockets
	// Unsynced spares a test the wait for the disk. It is off because a power loss then takes
	// confirmed events: set it only for data that ends with its test (journal/decisions/quick-ci.md).
	Unsynced bool
}

var thisMachine = Machine{Sockets: transport.SystemSockets{}}

// RunBroker is Machine.RunBroker on the real machine.
func RunBroker(ctx context.Context, cfg *config.Broker, log *slog.Logger, options ...Option) error {
	return thisMachine.RunBroker(ctx, cfg, log, options...)
}

// RunStore is Machine.RunStore on the real machine.
func RunStore(ctx context.Context, cfg *config.Store, log *slog.Logger, options ...Option) error {
	return thisMachine.RunStore(ctx, cfg, log, options...)
}

// RunRelay is Machine.RunRelay on the real machine.
func RunRelay(ctx context.Context, cfg *config.Relay, log *slog.Logger, options ...Option) error {
	return thisMachine.RunRelay(ctx, cfg, log, options...)
}

// Backup is Machine.Backup on the real machine.
func Backup(ctx context.Context, id config.Identity, path string, patience time.Duration, progress func(backup.Progress)) (backup.Result, error) {
	return thisMachine.Backup(ctx, id, path, patience, progress)
}
