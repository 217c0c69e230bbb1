package monitor

import (
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/tallyway/tallylog/internal/config"
)

// strangers is a listener whose connections cannot be shown to be this user's.
type strangers struct{ net.Listener }

func (l strangers) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return struct{ net.Conn }{conn}, err
}

func TestOtherUsersGetProbesButNoProfiles(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer New(config.Identity{}).Serve(strangers{listener}, slog.New(slog.DiscardHandler))()
	for path, want := range map[string]int{"/alive": 200, "/debug/pprof/heap": 403, "/debug/%70prof/heap": 403, "//debug/pprof/trace": 403} {
		answer, err := http.Get("http://" + listener.Addr().String() + path)
		if err != nil {
			t.Fatal(err)
		}
		if _ = answer.Body.Close(); answer.StatusCode != want {
			t.Errorf("%s: got %d, want %d", path, answer.StatusCode, want)
		}
	}
}
