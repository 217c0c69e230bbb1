package loop

import "sync"

// maxIdle is how many goroutines a crew keeps.
const maxIdle = 16

// crew is the go statement with goroutines that are used again, since a new one must grow its stack.
type crew struct {
	mu        sync.Mutex
	idle      []chan func()
	dismissed bool
}

// run never waits, and neither does f wait for any other.
func (c *crew) run(f func()) {
	c.mu.Lock()
	last := len(c.idle) - 1
	if last < 0 {
		c.mu.Unlock()
		go c.work(f)
		return
	}
	next := c.idle[last]
	c.idle = c.idle[:last]
	c.mu.Unlock()
	next <- f
}

func (c *crew) work(f func()) {
	for next := make(chan func(), 1); f != nil; f = <-next {
		if f(); !c.rest(next) {
			return
		}
	}
}

func (c *crew) rest(next chan func()) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dismissed || len(c.idle) == maxIdle {
		return false
	}
	c.idle = append(c.idle, next)
	return true
}

// dismiss has each goroutine end as soon as it has no work.
func (c *crew) dismiss() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, next := range c.idle {
		close(next)
	}
	c.idle, c.dismissed = nil, true
}
