// Package web is what the product's HTTP servers share: bounds on their visitors, and a way
// to tell the process's own user from others.
package web

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyway/tallylog/internal/host/account"
	"github.com/tallyway/tallylog/internal/host/transport"
)

const maxHeaderBytes = 32 << 10

// NewServer returns a server that gives each request and answer so long. Past maxConns it closes
// the connection that was used longest ago, so that idle visitors cannot keep a probe out.
func NewServer(handler http.Handler, timeout time.Duration, maxConns int) *http.Server {
	open, _ := lru.NewWithEvict(maxConns, func(conn net.Conn, _ struct{}) { _ = conn.Close() }) // it fails only for no size
	return &http.Server{
		Handler: handler, ReadTimeout: timeout, WriteTimeout: timeout, MaxHeaderBytes: maxHeaderBytes,
		ConnState: func(conn net.Conn, state http.ConnState) {
			switch {
			case state == http.StateClosed:
				open.Remove(conn)
			case state != http.StateNew:
				open.Get(conn)
			case transport.CrowdsOutFiles(conn):
				_ = conn.Close()
			default:
				open.Add(conn, struct{}{})
			}
		},
	}
}

type userKey struct{}

// AdmitOwnUser has a server answer the requests that are private only to the process's own user, who could
// read its keys anyway. Others are sent the refusal.
func AdmitOwnUser(server *http.Server, private func(*http.Request) bool, refusal string) {
	handler := server.Handler
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, userKey{}, sync.OnceValue(func() error { return account.Check(ctx, conn) }))
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if private(r) {
			if err := r.Context().Value(userKey{}).(func() error)(); err != nil {
				http.Error(w, refusal+": "+err.Error(), http.StatusForbidden)
				return
			}
		}
		handler.ServeHTTP(w, r)
	})
}
