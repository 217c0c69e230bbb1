// Package wait is for goroutines that may block. Code on a loop uses the loop's timers instead.
package wait

import (
	"context"
	"time"
)

// For sleeps until d has passed or ctx ends, and returns ctx.Err().
func For(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err()
}
