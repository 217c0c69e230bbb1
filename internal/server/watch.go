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
	stop, err = ServeMonitor(m, at, log)
	return m, stop, err
}

// ServeMonitor serves a monitor, if it has an address, until stop is called.
func ServeMonitor(m *monitor.Monitor, at config.Metrics, log *slog.Logger) (stop func(), err error) {
	if at.Address == "" {
		return func() {}, nil
	}
	listener, err := listen(at.Address)
	switch {
	case err != nil && at.Chosen:
		return nil, fmt.Errorf("metrics: %w", err)
	case err != nil:
		// A port that nobody asked for is no reason to cost the cluster a broker.
		log.Warn("serving no metrics: name another port in the setting metrics", "error", err)
		return func() {}, nil
	}
	log.Info("serving metrics", "address", at.Address)
	return m.Serve(listener, log), nil
}
