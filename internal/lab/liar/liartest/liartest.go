// Package liartest runs one lying broker of a real cluster, for tests of what its
// victims are shown.
package liartest

import (
	"context"
	"log/slog"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/liar"
	"github.com/tallyway/tallylog/internal/server"
)

// Run runs the broker whose settings are at path until ctx ends, lying all the while.
func Run(ctx context.Context, path string, log *slog.Logger, lies ...string) error {
	if err := liar.Check(lies); err != nil {
		return err
	}
	cfg, err := config.LoadBroker(path)
	if err != nil {
		return err
	}
	return server.RunBroker(ctx, cfg, log, func(host *server.Host) {
		liar.Corrupt(host, liar.Config{Lies: lies, Gang: []wire.MemberID{host.Credential.Member}, Active: func() bool { return true }, Tally: &liar.Tally{}})
	})
}
