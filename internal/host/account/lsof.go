//go:build !linux || kafkaclients

// The tag kafkaclients tests with other people's programs (gain not measured). It is off, since they
// must be installed. Turn it on after a change to the gateway. See journal/decisions/kafka.md.

package account

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/semaphore"
)

// listing bounds the processes, since some clients open a connection for each lane.
var listing = semaphore.NewWeighted(16)

// checkListed looks for the client's end among the sockets of this user's processes.
func checkListed(ctx context.Context, lsof string, client, server netip.AddrPort) error {
	if err := listing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer listing.Release(1)
	out, err := exec.CommandContext(ctx, lsof, "-nPwa", "-Fn", "-sTCP:^SYN_SENT", "-u", strconv.Itoa(os.Geteuid()), fmt.Sprint("-iTCP:", client.Port())).Output()
	switch {
	case slices.Contains(strings.Fields(string(out)), fmt.Sprintf("n%s->%s", client, server)):
		return nil
	case err != nil:
		return fmt.Errorf("%s: %w", lsof, err)
	}
	return fmt.Errorf("no process of user %d has the client's socket", os.Geteuid())
}
