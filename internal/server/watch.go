package server

import (
	"fmt"
	"log/slog"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/server/monitor"
)

// watch serves a monitor until stop is called. It starts before the server that it will
// watch, so that a long recovery is seen to be alive.
func (m Machine) watch(at config.Metrics, id config.Identity, log *slog.Logger) (watcher *monitor.Monitor, stop func(), err error) {
	watcher = monitor.New(id)
	stop, err = m.serveMonitor(watcher, at, log)
	return watcher, stop, err
}

// ServeMonitor serves a monitor, if it has an address, until stop is called.
func ServeMonitor(watcher *monitor.Monitor, at config.Metrics, log *slog.Logger) (stop func(), err error) {
	return thisMachine.serveMonitor(watcher, at, log)
}

func (m Machine) serveMonitor(watcher *monitor.Monitor, at config.Metrics, log *slog.Logger) (stop func(), err error) {
	if at.Address == "" {
		return func() {}, nil
	}
	listener, err := m.listen(at.Address)
	switch {
	case err != nil && at.Chosen:
		return nil, fmt.Errorf("metrics: %w", err)
	case err != nil:
		// A port that nobody asked for is no reason to cost the cluster a broker.
		log.Warn("serving no metrics: name another port in the setting metrics", "error", err)
		return func() {}, nil
	}
	log.Info("serving metrics", "address", at.Address)
	return watcher.Serve(listener, log), nil
}
