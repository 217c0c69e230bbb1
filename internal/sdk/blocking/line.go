package blocking

import (
	"context"
	"sync/atomic"
)

// Line gives room in a producer's full buffer to sends in the order in which they came.
// Small ones would otherwise take all that is freed, and a large one would never have enough.
type Line struct {
	front chan struct{} // has a token while a send is first
	// blocked is set while the first waits for room. Otherwise sends may pass the line, so that it dissolves.
	blocked atomic.Bool
}

// NewLine returns an empty one.
func NewLine() *Line { return &Line{front: make(chan struct{}, 1)} }

// Await reports whether the caller has become first. It must then Leave.
func (l *Line) Await(ctx context.Context, closed <-chan struct{}) bool {
	select {
	case l.front <- struct{}{}:
		return true
	case <-ctx.Done():
	case <-closed:
	}
	return false
}

// Block notes that the first waits for room.
func (l *Line) Block() { l.blocked.Store(true) }

// Blocked reports whether a new send must join the line.
func (l *Line) Blocked() bool { return l.blocked.Load() }

// Leave lets the next be first.
func (l *Line) Leave() {
	l.blocked.Store(false)
	<-l.front
}
