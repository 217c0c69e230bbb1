package run

import (
	"context"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

const turnPoll = 200 * time.Millisecond

// awaitTurn waits as an operator does in a rolling restart: until the broker before has been
// restarted, and the cluster can do without this one. It reports whether that came during the load.
func (h *Host) awaitTurn(ctx context.Context, roll scenario.Fault, name string) bool {
	ctx, cancel := h.clock.Deadline(ctx, h.Scenario.Length.Duration)
	defer cancel()
	client, err := tallylog.Dial(ctx, h.dir.Profile())
	if err != nil {
		return false
	}
	defer func() { _ = client.Close() }()
	servers, turn := h.Scenario.Servers(), slices.Index(roll.Targets, name)
	for next := roll.At.Duration; h.clock.Until(ctx, next); next = h.clock.Now() + turnPoll {
		rolling := h.clock.Now() - roll.At.Duration
		status, err := client.Status(ctx)
		if err != nil {
			continue
		}
		if turn > 0 {
			before := status.Brokers[slices.Index(servers, roll.Targets[turn-1])]
			if !before.Sound || before.Uptime.Duration > rolling {
				continue
			}
		}
		// That many are spare only while all the others are sound.
		if spare := len(status.Brokers) - 1 - status.Quorum; status.SafeToStop(slices.Index(servers, name), spare) == nil {
			return true
		}
	}
	return false
}
