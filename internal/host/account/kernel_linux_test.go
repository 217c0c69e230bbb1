package account

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func listen(t *testing.T) net.Listener {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// connect returns both ends of a connection. Its port is bound, so that it can be bound again.
func connect(t *testing.T, listener net.Listener, from net.Addr) (client *net.TCPConn, accepted net.Conn) {
	dialer := net.Dialer{LocalAddr: from}
	client, accepted = must(dialer.Dial("tcp", listener.Addr().String())).(*net.TCPConn), must(listener.Accept())
	t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
	return client, accepted
}

var anyPort = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}

func TestAResetConnectionIsNotTakenForTheNextFromItsPort(t *testing.T) {
	listener := listen(t)
	client, first := connect(t, listener, anyPort)
	must(0, errors.Join(client.SetLinger(0), client.Close()))
	_, second := connect(t, listener, client.LocalAddr())
	if err := Check(t.Context(), first); !errors.Is(err, errGone) {
		t.Errorf("the connection that was reset got %v", err)
	}
	if err := Check(t.Context(), second); err != nil {
		t.Errorf("the next one got %v", err)
	}
}

func TestAClientThatHasOnlyFinishedWritingGetsIn(t *testing.T) {
	client, accepted := connect(t, listen(t), anyPort)
	must(0, client.CloseWrite())
	if err := Check(t.Context(), accepted); err != nil {
		t.Error(err)
	}
}

// dialAs opens a socket that belongs to another account. Only root can.
func dialAs(uid int, address string) net.Conn {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	must(0, unix.Setfsuid(uid))
	defer func() { must(0, unix.Setfsuid(0)) }()
	return must(net.Dial("tcp", address))
}

func TestUnmappedUsersAreNotTakenForAServerThatRunsAsTheOverflowUser(t *testing.T) {
	const asServer, overflow, stranger = "ACCOUNT_TEST_AS_SERVER", 65534, 54321
	if os.Getenv(asServer) != "" {
		listener := listen(t)
		fmt.Println(listener.Addr())
		fmt.Println(os.Geteuid(), Check(t.Context(), must(listener.Accept())))
		return
	}
	if os.Geteuid() != 0 {
		t.Skip("only root can dial as another user")
	}
	server := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	server.Env = append(os.Environ(), asServer+"=1")
	server.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWUSER, UidMappings: []syscall.SysProcIDMap{{ContainerID: overflow, Size: 1}}}
	said := bufio.NewReader(must(server.StdoutPipe()))
	if err := server.Start(); err != nil {
		t.Skipf("there are no user namespaces here: %v", err)
	}
	defer func() { _ = server.Wait() }()
	client := dialAs(stranger, strings.TrimSpace(must(said.ReadString('\n'))))
	defer func() { _ = client.Close() }()
	if verdict := must(said.ReadString('\n')); !strings.HasPrefix(verdict, "65534 the client shows as user 65534") {
		t.Errorf("the server's user and verdict are %s", verdict)
	}
}
