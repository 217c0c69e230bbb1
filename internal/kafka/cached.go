package kafka

import (
	"context"
	"sync"
	"time"
)

// cached is an answer of the cluster's that many clients share.
type cached[T any] struct {
	ask     func(context.Context) (T, error)
	timeout time.Duration

	mu     sync.Mutex
	value  T
	asOf   time.Time // when it was asked for; zero if there is no value yet
	got    time.Time // when it came
	err    error     // of the last try
	tried  time.Time // when that ended
	wanted time.Time // the latest time that anyone has asked for
	asking chan struct{}
}

// peek returns the value at hand, however old.
func (c *cached[T]) peek() T {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.value
}

// lastTook returns how long the value at hand took to come.
func (c *cached[T]) lastTook() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.got.Sub(c.asOf)
}

// failedWithin returns the last try's error, unless that is older than some time.
func (c *cached[T]) failedWithin(age time.Duration) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.tried) >= age {
		return nil
	}
	return c.err
}

// since returns a value that was asked for no earlier than a time.
func (c *cached[T]) since(ctx context.Context, oldest time.Time) (T, error) {
	for {
		value, asking := c.latest(oldest)
		if asking == nil {
			return value, nil
		}
		select {
		case <-asking:
		case <-ctx.Done():
			return value, ctx.Err()
		}
		c.mu.Lock()
		err := c.err
		c.mu.Unlock()
		if err != nil {
			return value, err
		}
	}
}

// latest returns the value at hand. If that is too old it asks again, and asking closes when that ends.
func (c *cached[T]) latest(oldest time.Time) (value T, asking <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.asOf.IsZero() && !c.asOf.Before(oldest) {
		return c.value, nil
	}
	if oldest.After(c.wanted) {
		c.wanted = oldest
	}
	if c.asking == nil {
		c.asking = make(chan struct{})
		go c.refresh()
	}
	return c.value, c.asking
}

// refresh asks again at once for a caller that came meanwhile, which may be waiting for other answers first.
func (c *cached[T]) refresh() {
	ctx, cancel := context.WithTimeout(context.Background(), c.timeout)
	defer cancel()
	began := time.Now()
	value, err := c.ask(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.err, c.tried = err, time.Now()
	if err == nil {
		c.value, c.asOf, c.got = value, began, time.Now()
	}
	close(c.asking)
	if c.asking = nil; err == nil && began.Before(c.wanted) {
		c.asking = make(chan struct{})
		go c.refresh()
	}
}
