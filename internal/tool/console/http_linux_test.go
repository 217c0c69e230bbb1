package console

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyItsOwnUserSeesThePage(t *testing.T) {
	server := httptest.NewUnstartedServer(New(nil).Handler())
	AdmitOwnUser(server.Config)
	server.Start()
	defer server.Close()
	want := map[int]int{os.Geteuid(): http.StatusOK}
	if os.Geteuid() == 0 {
		want[54321] = http.StatusForbidden // only root can open a socket as another
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for uid, status := range want {
		check(t, unix.Setfsuid(uid))
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		check(t, unix.Setfsuid(os.Geteuid()))
		check(t, err)
		fmt.Fprint(conn, "GET /view HTTP/1.0\r\nHost: localhost\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		check(t, err)
		if _, _ = response.Body.Close(), conn.Close(); response.StatusCode != status {
			t.Errorf("user %d got %s", uid, response.Status)
		}
	}
}
