package monitor

import (
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/host/web"
)

const (
	scrapeTimeout = 10 * time.Second
	maxScrapers   = 32
)

// Serve answers on a listener until stop is called.
func (m *Monitor) Serve(listener net.Listener, log *slog.Logger) (stop func()) {
	server := web.NewServer(m.handler, scrapeTimeout, maxScrapers)
	server.IdleTimeout, server.ErrorLog = 5*time.Minute, slog.NewLogLogger(log.Handler(), slog.LevelWarn)
	isProfile := func(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, profilesPath) }
	web.AdmitOwnUser(server, isProfile, "Only the server's own user may take profiles, on its own machine")
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) })
	return func() {
		_ = server.Close()
		serving.Wait()
	}
}
