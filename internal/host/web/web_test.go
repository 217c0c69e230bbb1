package web_test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/host/web"
)

func TestIdleVisitorsAreBoundedAndKeepNobodyOut(t *testing.T) {
	const most = 4
	server := httptest.NewUnstartedServer(nil)
	server.Config = web.NewServer(http.NotFoundHandler(), time.Hour, most)
	server.Start()
	defer server.Close()
	var idle []net.Conn
	for range 3 * most {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = conn.Close() }()
		idle = append(idle, conn)
	}
	for i, conn := range idle[:2*most] {
		_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("connection %d: %v", i, err)
		}
	}
	answer, err := server.Client().Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	_ = answer.Body.Close()
}
