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
	"strconv"
	"strings"

	"golang.org/x/sync/semaphore"
)

// listing bounds the processes, since some clients open a connection for each lane.
var listing = semaphore.NewWeighted(16)

// findListed looks for the client's end among the sockets of this user's processes.
func findListed(ctx context.Context, lsof string, client, server netip.AddrPort) (Process, error) {
	if err := listing.Acquire(ctx, 1); err != nil {
		return Unknown, err
	}
	defer listing.Release(1)
	out, err := exec.CommandContext(ctx, lsof, "-nPwa", "-Fpn", "-sTCP:^SYN_SENT", "-u", strconv.Itoa(os.Geteuid()), fmt.Sprint("-iTCP:", client.Port())).Output()
	var process Process
	for field := range strings.FieldsSeq(string(out)) {
		if field == fmt.Sprintf("n%s->%s", client, server) {
			return process, nil
		}
		_, _ = fmt.Sscanf(field, "p%d", &process) // which comes before its sockets
	}
	if err != nil {
		return Unknown, fmt.Errorf("%s: %w", lsof, err)
	}
	return Unknown, fmt.Errorf("no process of user %d has the client's socket", os.Geteuid())
}
