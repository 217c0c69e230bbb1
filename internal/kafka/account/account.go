// Package account tells whether the other end of a loopback connection belongs to an
// account that could read this process's keys anyway. If it cannot tell, the answer is no.
package account

import (
	"context"
	"fmt"
	"net"
	"net/netip"
)

// Check returns nil if the client runs as this process's user or, on Linux, as root.
// The client must not have closed its end.
func Check(ctx context.Context, conn net.Conn) error {
	if err := check(ctx, endOf(conn.RemoteAddr()), endOf(conn.LocalAddr())); err != nil {
		return fmt.Errorf("without TLS, only programs of the gateway's own user get in: %w", err)
	}
	return nil
}

func endOf(address net.Addr) netip.AddrPort {
	end := address.(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(end.Addr().Unmap(), end.Port())
}
