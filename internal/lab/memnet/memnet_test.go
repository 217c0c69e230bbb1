package memnet_test

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"testing/synctest"

	"golang.org/x/net/nettest"

	"github.com/tallyway/tallylog/internal/lab/memnet"
)

func TestAConnectionKeepsTheContractOfNetConn(t *testing.T) {
	nettest.TestConn(t, func() (dialled, accepted net.Conn, stop func(), err error) {
		var network memnet.Network
		listener, err := network.Listen("tcp", "127.0.0.1:0")
		if err == nil {
			dialled, err = network.DialContext(t.Context(), "tcp", listener.Addr().String())
		}
		if err == nil {
			accepted, err = listener.Accept()
		}
		return dialled, accepted, func() { _, _ = dialled.Close(), accepted.Close() }, err
	})
}

func TestAPortHasOneListenerAndRefusesCallersWithoutOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const address = "127.0.0.1:7400"
		var network memnet.Network
		listener, err := network.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := network.Listen("tcp", address); !errors.Is(err, syscall.EADDRINUSE) {
			t.Errorf("a second listener got %v", err)
		}
		if _, err := new(memnet.Network).DialContext(t.Context(), "tcp", address); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a caller on another network got %v", err)
		}
		_ = listener.Close()
		if _, err := network.DialContext(t.Context(), "tcp", address); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a caller of a closed port got %v", err)
		}
	})
}
