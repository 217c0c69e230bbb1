package blocking

import (
	"context"
	"time"

	"github.com/tallyway/tallylog/internal/host/wait"
)

// quorumPatience is how long an ordered answer may take before an unordered one will do.
const quorumPatience = time.Second

// OrUnordered returns the ordered answer or, if that is slow to come, an unordered one, which needs only f+1 brokers.
func OrUnordered[T any](ctx context.Context, ordered, unordered func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found := make(chan T, 1)
	go func() {
		for wait.For(ctx, quorumPatience) == nil {
			try, stop := context.WithTimeout(ctx, quorumPatience)
			value, err := unordered(try)
			if stop(); err == nil {
				found <- value
				cancel()
				return
			}
		}
	}()
	value, err := ordered(ctx)
	if err != nil && len(found) > 0 {
		return <-found, nil
	}
	return value, err
}
