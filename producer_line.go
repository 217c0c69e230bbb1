package tallylog

import (
	"context"
	"sync/atomic"
)

// line gives room in a producer's full buffer to sends in the order in which they came.
// Small ones would otherwise take all that is freed, and a large one would never have enough.
type line struct {
	front chan struct{} // has a token while a send is first
	// blocked is set while the first waits for room. Otherwise sends may pass the line, so that it dissolves.
	blocked atomic.Bool
}

// await reports whether the caller has become first. It must then leave.
func (l *line) await(ctx context.Context, closed <-chan struct{}) bool {
	select {
	case l.front <- struct{}{}:
		return true
	case <-ctx.Done():
	case <-closed:
	}
	return false
}

func (l *line) leave() {
	l.blocked.Store(false)
	<-l.front
}
