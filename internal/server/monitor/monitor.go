// Package monitor answers Prometheus and supervisors for one broker, store, relay or gateway. At each
// request it reads snapshots that the server keeps anyway, so it costs an event nothing.
//
// The caller has a Monitor serve, and hands it the server once that has started.
package monitor

import (
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof" //nolint:gosec // nothing in the product serves the default mux
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tallyway/tallylog/internal/archive/replay"
	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/host/web"
	"github.com/tallyway/tallylog/internal/relay"
)

const maxScrapes = 4

// Monitor handles /metrics, /alive, /ready and /debug/pprof/. It is safe from any goroutine.
type Monitor struct {
	handler  http.Handler
	id       config.Identity
	broker   atomic.Pointer[broker.Broker]
	store    atomic.Pointer[broker.Store]
	archive  atomic.Pointer[replay.Archive]
	relay    atomic.Pointer[relay.Relay]
	measures atomic.Pointer[measure.Set]
	trust    atomic.Pointer[identity.Trust]
	polled   atomic.Pointer[poll]
	relays   atomic.Pointer[client.RelayNews]
	serves   atomic.Bool
}

// New returns a monitor of a server that is still starting.
func New(id config.Identity) *Monitor {
	m := &Monitor{id: id}
	m.handler = newHandler(m.condition, collector(m.collect))
	return m
}

// WatchArchive adds the metrics of a server's archive.
func (m *Monitor) WatchArchive(a *replay.Archive) { m.archive.Store(a) }

// WatchTrust has the monitor follow the configuration past the cluster file's.
func (m *Monitor) WatchTrust(t *identity.Trust) { m.trust.Store(t) }

func (m *Monitor) cluster() *identity.Cluster {
	if t := m.trust.Load(); t != nil {
		return t.Cluster()
	}
	return m.id.Cluster
}

// Gateway is a server that is only a client of the cluster.
type Gateway interface {
	Metrics() prometheus.Collector
	// Problem is empty if it is ready.
	Problem() string
}

// OfGateway returns a monitor that needs nothing handed to it.
func OfGateway(g Gateway) *Monitor {
	return &Monitor{handler: newHandler(func() condition { return condition{problems: wire.Problem_UNREADY.Listed(g.Problem())} }, g.Metrics())}
}

func newHandler(look func() condition, own prometheus.Collector) http.Handler {
	mux, registry := http.NewServeMux(), prometheus.NewRegistry()
	common := collector(func(s scrape) { s.process(look()) })
	registry.MustRegister(own, common, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}))
	mux.HandleFunc("GET /alive", func(w http.ResponseWriter, _ *http.Request) { reply(w, true, map[string]bool{"alive": true}) })
	mux.HandleFunc("GET /ready", func(w http.ResponseWriter, _ *http.Request) {
		r := look().readiness()
		reply(w, r.Ready, r)
	})
	serveProfiles(mux)
	return mux
}

// WatchBroker takes a broker that has started, and its embedded relay.
func (m *Monitor) WatchBroker(b *broker.Broker) {
	m.broker.Store(b)
	m.relay.Store(b.Relay())
	if m.serves.Load() {
		m.keepPolling(b.Relay().Client)
	}
}

// WatchRelay takes a standalone relay that has started.
func (m *Monitor) WatchRelay(r *relay.Relay) { m.relay.Store(r) }

func reply(w http.ResponseWriter, ok bool, body any) {
	w.Header().Set("Content-Type", "application/json")
	if !ok {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	_ = json.NewEncoder(w).Encode(body)
}

const (
	scrapeTimeout = 10 * time.Second
	maxScrapers   = 32
)

// Serve answers on a listener until stop is called.
func (m *Monitor) Serve(listener net.Listener, log *slog.Logger) (stop func()) {
	m.serves.Store(true)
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

const profilesPath = "/debug/pprof/"

// serveProfiles adds the profiles that hold only names of functions and counts. It leaves
// out the command line, and the full dump of goroutines, which shows functions' arguments.
func serveProfiles(mux *http.ServeMux) {
	mux.HandleFunc("GET "+profilesPath+"profile", pprof.Profile)
	mux.HandleFunc("GET "+profilesPath+"trace", pprof.Trace)
	mux.HandleFunc("GET "+profilesPath, func(w http.ResponseWriter, r *http.Request) {
		if debug := r.FormValue("debug"); debug != "" && debug != "0" && debug != "1" {
			http.Error(w, "debug must be 0 or 1: a full dump could show keys or payloads", http.StatusForbidden)
			return
		}
		pprof.Index(w, r)
	})
}
