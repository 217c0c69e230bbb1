package blocking

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/client"
)

// AwaitBlockTime returns once a block of that time or later has been executed, so that
// no earlier event can still come. It fails at once if ctx would end first.
func (c *Conn) AwaitBlockTime(ctx context.Context, at time.Time) error {
	for {
		now, err := Await(ctx, c, func(done func(time.Time, error)) func() { return c.Core.BlockTime(TimeLeft(ctx), done) })
		wait := at.Sub(now)
		if err != nil || wait <= 0 {
			return err
		}
		if deadline, ok := ctx.Deadline(); ok && wait > time.Until(deadline) {
			return fmt.Errorf("%w: %w: %s is still %v away, so its offsets are not known yet",
				client.ErrRefused, client.ErrInvalid, at.UTC().Format(time.RFC3339), wait.Round(time.Millisecond))
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		case <-c.Done():
		}
	}
}
