package blocking

import (
	"sync"
	"sync/atomic"
)

// Callbacks runs a user's functions in order, away from the client's loop, so that they
// may block or call the client. It has a goroutine only while it has work.
type Callbacks struct {
	mu      sync.Mutex
	queue   []func()
	running bool
}

func (c *Callbacks) add(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue = append(c.queue, f)
	if !c.running {
		c.running = true
		go c.run()
	}
}

func (c *Callbacks) run() {
	for f := c.next(); f != nil; f = c.next() {
		f()
	}
}

func (c *Callbacks) next() (f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running = len(c.queue) > 0; c.running {
		f, c.queue[0], c.queue = c.queue[0], nil, c.queue[1:]
	}
	return f
}

// Waiting counts the functions that have yet to begin.
func (c *Callbacks) Waiting() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.queue)
}

// Drained returns a channel that closes once all that was added so far has run.
func (c *Callbacks) Drained() <-chan struct{} {
	done := make(chan struct{})
	c.add(func() { close(done) })
	return done
}

// Signal returns a function that has f run, unless a run of it is already waiting.
func (c *Callbacks) Signal(f func()) func() {
	var waiting atomic.Bool
	run := func() {
		waiting.Store(false)
		f()
	}
	return func() {
		if !waiting.Swap(true) {
			c.add(run)
		}
	}
}

// Tell has f called with a value, after all that was added before.
func Tell[T any](c *Callbacks, f func(T), value T) { c.add(func() { f(value) }) }
