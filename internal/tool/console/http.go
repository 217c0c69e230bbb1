package console

import (
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyway/tallylog/internal/host/web"
)

//go:embed page
var embedded embed.FS

// With Trusted Types required and no policy allowed, the browser itself refuses to turn
// any string into markup or script.
const contentPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

var safeHeaders = map[string]string{
	"Content-Security-Policy":      contentPolicy,
	"Cross-Origin-Resource-Policy": "same-origin",
	"X-Content-Type-Options":       "nosniff",
	"Referrer-Policy":              "no-referrer",
	"Cache-Control":                "no-store",
}

// Handler serves the page to visitors who ask for it by an IP address, as localhost,
// or by one of the given host names.
func (c *Console) Handler(hosts ...string) http.Handler {
	page, _ := fs.Sub(embedded, "page") // fails only for a malformed name
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	mux.HandleFunc("GET /view", c.serveView)
	mux.HandleFunc("GET /evidence/{broker}", c.serveEvidence)
	hosts = append([]string{"localhost"}, hosts...)

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for name, value := range safeHeaders {
			w.Header().Set(name, value)
		}
		switch {
		case !knownHost(r.Host, hosts):
			http.Error(w, "The console does not answer to this host name. If it should, start it with --host NAME.", http.StatusMisdirectedRequest)
		case fromAnotherSite(r):
			http.Error(w, "The console answers only its own page.", http.StatusForbidden)
		default:
			mux.ServeHTTP(w, r)
		}
	})
}

// AdmitOwnUser has a server on loopback turn away the machine's other users, who
// cannot read the profile's key either.
func AdmitOwnUser(server *http.Server) {
	web.AdmitOwnUser(server, func(*http.Request) bool { return true }, "The console answers only its own user, unless it is started with --any-user")
}

// knownHost stops DNS rebinding, in which another site points a name of its own at
// this machine. An IP address cannot be rebound.
func knownHost(hostPort string, hosts []string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	_, err := netip.ParseAddr(host)
	return err == nil || slices.ContainsFunc(hosts, func(h string) bool { return strings.EqualFold(h, host) })
}

// fromAnotherSite lets through only a link to the page, as from a runbook.
func fromAnotherSite(r *http.Request) bool {
	switch r.Header.Get("Sec-Fetch-Site") {
	case "", "none", "same-origin":
		return false
	}
	return r.URL.Path != "/" || r.Header.Get("Sec-Fetch-Dest") != "document"
}

func (c *Console) serveView(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	query := r.URL.Query()
	v := c.view(query.Get("group"), pickOf(query))
	v.placeKey(query.Get("key"))
	_ = json.NewEncoder(w).Encode(v) // fails only if the visitor has gone
}

// pickOf picks the lane or else the worker that a query names, or nothing.
func pickOf(query url.Values) pick {
	if number, err := strconv.Atoi(query.Get("lane")); err == nil {
		return func(lane int, _ ...uint64) bool { return lane == number }
	}
	id, _ := strconv.ParseUint(query.Get("worker"), 10, 64)
	return func(_ int, workers ...uint64) bool { return id != 0 && slices.Contains(workers, id) }
}

func (c *Console) serveEvidence(w http.ResponseWriter, r *http.Request) {
	broker, err := strconv.Atoi(r.PathValue("broker"))
	c.mu.Lock()
	l, found := lieOf(broker, c.lies)
	c.mu.Unlock()
	if err != nil || !found {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", "application/x-pem-file")
	w.Header().Set("Content-Disposition", fmt.Sprintf(`attachment; filename="broker-%d.proof"`, broker))
	_, _ = w.Write(l.proof)
}
