// Package steal tells a virtual machine whose host keeps its processors waiting from one that fills them itself.
package steal

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// readEvery spans enough of the kernel's ticks to compare them.
	readEvery = 500 * time.Millisecond
	// For so much busy time, a robbed machine has one part stolen, and three idle.
	busyParts = 4
)

// spent is what the processors that this process may use have done, in seconds.
type spent struct{ busy, idle, stolen float64 }

func (s spent) robbedSince(before spent) bool {
	part := (s.busy - before.busy) / busyParts
	return s.stolen-before.stolen > part && s.idle-before.idle >= 3*part
}

// Meter is safe from any goroutine, and its zero value is ready.
type Meter struct {
	robbed atomic.Bool

	mu   sync.Mutex // held during a reading
	at   time.Time
	last spent
}

// Robbed reports whether the host lately took much of the processors' time, while they had time to spare. Less work
// would then shorten no wait. It never blocks, and so goes by earlier calls' readings. It is false where the system does not tell.
func (m *Meter) Robbed() bool {
	if !m.mu.TryLock() {
		return m.robbed.Load()
	}
	if time.Since(m.at) < readEvery {
		m.mu.Unlock()
		return m.robbed.Load()
	}
	go func() {
		defer m.mu.Unlock()
		now := read()
		m.robbed.Store(!m.at.IsZero() && now.robbedSince(m.last))
		m.at, m.last = time.Now(), now
	}()
	return m.robbed.Load()
}
