//go:build !linux

package account

import (
	"context"
	"net/netip"
)

const lsof = "/usr/sbin/lsof"

func check(ctx context.Context, client, server netip.AddrPort) error {
	_, err := findListed(ctx, lsof, client, server)
	return err
}

func processOf(ctx context.Context, client, server netip.AddrPort) Process {
	process, _ := findListed(ctx, lsof, client, server)
	return process
}
