package monitor

import (
	"net/http"
	"net/http/pprof" //nolint:gosec // nothing in the product serves the default mux
)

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
