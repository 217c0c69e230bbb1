package server

import (
	"fmt"
	"log/slog"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/server/monitor"
)

// watch serves a monitor until stop is called. It starts before the server that it will
// watch, so that a long recovery is seen to be alive.
func watch(at config.Metrics, id config.Identity, log *slog.Logger) (m *monitor.Monitor, stop func(), err error) {
	m = monitor.New(id)
	if at.Address == "" {
		return m, func() {}, nil
	}
	listener, err := listen(at.Address)
	switch {
	case err != nil && at.Chosen:
		return nil, nil, fmt.Errorf("metrics: %w", err)
	case err != nil:
		// A port that nobody asked for is no reason to cost the cluster a broker.
		log.Warn("serving no metrics: name another port in the setting metrics", "error", err)
		return m, func() {}, nil
	}
	log.Info("serving metrics", "address", at.Address)
	return m, m.Serve(listener, log), nil
}
