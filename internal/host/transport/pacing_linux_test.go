package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// One that is changed to CUBIC after it has opened stays paced, where the machine's default is BBR.
func TestBothEndsOfASocketOpenUnderCubic(t *testing.T) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Close(fd) }()
	if err := unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic"); err != nil {
		t.Skip("this kernel does not allow CUBIC:", err)
	}
	listener, err := SystemSockets{}.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	dialled, err := SystemSockets{}.DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = dialled.Close() }()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = accepted.Close() }()
	for end, conn := range map[string]net.Conn{"dialled": dialled, "accepted": accepted} {
		var name string
		raw, _ := conn.(*net.TCPConn).SyscallConn()
		_ = raw.Control(func(fd uintptr) { name, err = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
		if name != "cubic" {
			t.Errorf("the %s end opened under %q (%v)", end, name, err)
		}
	}
}
