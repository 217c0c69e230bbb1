package server

import (
	"log/slog"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// warnOnceMoved tells the operator when a vote gives the broker another address than it was started for.
// Its own dials still work then, so nothing else in its log would show it.
func warnOnceMoved(on broker.Config, cfg *config.Broker, log *slog.Logger) {
	known := cfg.Advertise
	loop.Every(on.Loop, time.Second, func() {
		address := on.Trust.Cluster().Member(cfg.Credential.Member).GetAddress()
		if address != known && address != cfg.Advertise {
			log.Warn("a vote has moved this broker, and it does not listen there: restart it with a file from tallylog cluster export",
				"address", address, "listening", cfg.Listen)
		}
		known = address
	})
}
