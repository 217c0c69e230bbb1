//go:build !linux

package account

import (
	"context"
	"net/netip"
)

func check(ctx context.Context, client, server netip.AddrPort) error {
	return checkListed(ctx, "/usr/sbin/lsof", client, server)
}
