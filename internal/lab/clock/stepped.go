package clock

import (
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/host/loop"
)

// Stepped is a loop whose calendar is ahead by so many nanoseconds. TLS goes by the machine's own.
type Stepped struct {
	loop.Loop
	Ahead *atomic.Int64
}

// Wall implements loop.Loop.
func (l Stepped) Wall() time.Time { return l.Loop.Wall().Add(time.Duration(l.Ahead.Load())) }

// Fork implements loop.Loop.
func (l Stepped) Fork() loop.Loop { return Stepped{l.Loop.Fork(), l.Ahead} }
