package kafka_test

import (
	"net"
	"os"
	"runtime"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sys/unix"

	"github.com/tallyway/tallylog/tallytest"
)

// dialAs opens a socket that belongs to another account. Only root can.
func (r *rig) dialAs(uid int) *wire {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	must(0, unix.Setfsuid(uid))(r)
	defer func() { must(0, unix.Setfsuid(0))(r) }()
	return r.dial("p")
}

func TestOnlyTheGatewaysAccountGetsInWithoutTLS(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	if os.Geteuid() == 0 {
		const stranger = 54321
		w := r.dialAs(stranger)
		_, _ = w.Write(w.format.AppendRequest(nil, produceRequest(-1, 0, -1, "theirs"), 1)) // it may be closed by now
		if _, err := w.frame(); err == nil {
			t.Error("another account was answered")
		}
		// The kernel lists a socket that has been closed as root's.
		for range 50 {
			w, request := r.dialAs(stranger), produceRequest(-1, 0, -1, "in haste")
			request.Acks = 0
			_, _ = w.Write(w.format.AppendRequest(nil, request, 1))
			must(0, w.Close())(t)
		}
	}
	// Java reaches 127.0.0.1 through a socket of IPv6, where there is any.
	if fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_STREAM, 0); err == nil {
		gateway, file := must(net.ResolveTCPAddr("tcp", r.address))(t), os.NewFile(uintptr(fd), "socket")
		must(0, unix.Connect(fd, &unix.SockaddrInet6{Addr: [16]byte(gateway.IP.To16()), Port: gateway.Port}))(t)
		w := &wire{t, must(net.FileConn(file))(t), kmsg.NewRequestFormatter()}
		w.greet()
		_, _ = w.Close(), file.Close()
	}
	wantOffset(t, r.dial("p").produce(-1, 0, -1, "ours"), 0)
	r.wantStored("ours")
}

func TestAPasswordAdmitsAnotherAccountWithoutTLS(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can open another account's socket")
	}
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, withUsers, quietly)
	for password, want := range map[string]error{"sender-secret": nil, "wrong": kerr.SaslAuthenticationFailed} {
		request := &kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00sender\x00" + password)}
		wantCode(t, ask[*kmsg.SASLAuthenticateResponse](r.dialAs(54321), request).ErrorCode, want)
	}
}
