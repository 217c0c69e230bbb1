package blocking

import (
	"context"
	"errors"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/wait"
)

const askAgainAfter = time.Second

// ThroughOutages repeats a question until the cluster answers it, or ctx ends.
func ThroughOutages[T any](ctx context.Context, ask func() (T, error)) (T, error) {
	for {
		answer, err := ask()
		if !client.Unanswered(err) || wait.For(ctx, askAgainAfter) != nil {
			return answer, err
		}
	}
}

// UntilOutdated ends a lasting job with identity.ErrOutdated once the cluster follows rules that this build lacks.
// No retry could help then, and whatever supervises the job must see it fail.
func UntilOutdated(ctx context.Context, c *Conn, job func(context.Context) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for wait.For(ctx, askAgainAfter) == nil {
			c.Loop.Post(func() {
				if err := c.Core.Unwelcome(); errors.Is(err, identity.ErrOutdated) {
					stop(err)
				}
			})
		}
	}()
	err := job(ctx)
	if cause := context.Cause(ctx); errors.Is(cause, identity.ErrOutdated) {
		return cause
	}
	return err
}
