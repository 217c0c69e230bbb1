package console

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOnlyItsOwnPageMayReadIt(t *testing.T) {
	handler := New(nil).Handler("console.test")
	for _, c := range []struct {
		name, method, host, path, site, destination string
		want                                        int
	}{
		{"typed address", "GET", "127.0.0.1:7390", "/", "none", "document", http.StatusOK},
		{"own page", "GET", "localhost:7390", "/view", "same-origin", "empty", http.StatusOK},
		{"IPv6, from a script", "GET", "[::1]:7390", "/view", "", "", http.StatusOK},
		{"given name", "GET", "Console.test", "/view", "", "", http.StatusOK},
		{"link from a runbook", "GET", "localhost", "/", "cross-site", "document", http.StatusOK},
		{"rebound name", "GET", "other.test:7390", "/view", "same-origin", "empty", http.StatusMisdirectedRequest},
		{"name that starts as an address", "GET", "127.0.0.1.other.test", "/view", "", "", http.StatusMisdirectedRequest},
		{"name that starts as localhost", "GET", "localhost.other.test", "/", "", "", http.StatusMisdirectedRequest},
		{"fetch by another site", "GET", "localhost", "/view", "cross-site", "empty", http.StatusForbidden},
		{"fetch from another port", "GET", "localhost", "/view", "same-site", "empty", http.StatusForbidden},
		{"frame", "GET", "localhost", "/", "cross-site", "iframe", http.StatusForbidden},
		{"write", "POST", "localhost", "/view", "same-origin", "empty", http.StatusMethodNotAllowed},
		{"no evidence", "GET", "localhost", "/evidence/0", "", "", http.StatusNotFound},
	} {
		request, response := httptest.NewRequest(c.method, c.path, nil), httptest.NewRecorder()
		request.Host = c.host
		request.Header.Set("Sec-Fetch-Site", c.site)
		request.Header.Set("Sec-Fetch-Dest", c.destination)
		handler.ServeHTTP(response, request)
		if response.Code != c.want {
			t.Errorf("%s: status %d, want %d", c.name, response.Code, c.want)
		}
		if response.Header().Get("Content-Security-Policy") != contentPolicy {
			t.Errorf("%s: no content security policy", c.name)
		}
	}
}
