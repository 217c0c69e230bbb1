package consumer

import (
	"context"
	"slices"
	"sync"
)

// bell wakes those who wait for news of one consumer.
type bell struct {
	mu      sync.Mutex
	waiting []chan<- struct{}
}

// notify has the next ring send on wake, which must have room for one.
func (b *bell) notify(wake chan<- struct{}) {
	const most = 256
	b.mu.Lock()
	defer b.mu.Unlock()
	if slices.Contains(b.waiting, wake) {
		return
	}
	// Those who gave up waiting would pile up on a quiet consumer.
	if len(b.waiting) == most {
		b.wakeAll()
	}
	b.waiting = append(b.waiting, wake)
}

func (b *bell) ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.wakeAll()
}

func (b *bell) wakeAll() {
	for _, waiter := range b.waiting {
		wake(waiter)
	}
	b.waiting = b.waiting[:0]
}

// wake sends on a channel with room for one, unless it is full.
func wake(waiter chan<- struct{}) {
	select {
	case waiter <- struct{}{}:
	default:
	}
}

// await tests a condition after each ring, until it holds or ctx ends.
func (b *bell) await(ctx context.Context, holds func() bool) error {
	wake := make(chan struct{}, 1)
	for {
		b.notify(wake)
		if holds() {
			return nil
		}
		select {
		case <-wake:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
