//go:build kafkaclients

// The tag kafkaclients tests with other people's programs (gain not measured). It is off, since they
// must be installed. Turn it on after a change to the gateway. See journal/decisions/kafka.md.

package account

import (
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

func TestLsofFindsOnlyThisUsersSockets(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	users := map[int]bool{os.Geteuid(): true}
	if os.Geteuid() == 0 {
		users[54321] = false
	}
	for uid, want := range users {
		_, port, _ := net.SplitHostPort(listener.Addr().String())
		client := exec.CommandContext(t.Context(), "bash", "-c", "read </dev/tcp/127.0.0.1/"+port)
		client.Dir, client.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(uid), Gid: uint32(os.Getegid()), NoSetGroups: true}}
		if err := client.Start(); err != nil {
			t.Fatal(err)
		}
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		process, err := findListed(t.Context(), "lsof", endOf(conn.RemoteAddr()), endOf(conn.LocalAddr()))
		if (err == nil) != want || want && int(process) != client.Process.Pid {
			t.Errorf("user %d got process %d and %v", uid, process, err)
		}
		_, _ = conn.Close(), client.Wait()
	}
}
