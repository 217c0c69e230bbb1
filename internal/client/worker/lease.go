package worker

import (
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/host/loop"
)

// Lease is the time in which work on a session's events may start. It ends by either
// clock, since the loop's stands still while the machine is suspended. The zero value has ended.
type Lease struct {
	end, wallEnd time.Time
	// refused says that work was held back. A calendar that steps ahead and back leaves no other sign of that.
	refused *atomic.Bool
}

// Holds reports whether work may start now. Any goroutine may call it.
func (l Lease) Holds(clock loop.Loop) bool {
	if !clock.Now().Before(l.end) {
		return false
	}
	if !clock.Wall().Before(l.wallEnd) {
		l.refused.Store(true)
		return false
	}
	return true
}

// sleep notices that the calendar has run on without the loop's clock.
type sleep struct {
	now, wall time.Time   // at the latest heartbeat
	endedAt   time.Time   // heartbeats from before this are older than they seem
	refused   atomic.Bool // of all its leases
}

// note is called for each heartbeat. A lease has room for a step within the tolerance.
func (s *sleep) note(now, wall time.Time, tolerance time.Duration) {
	if wall.Sub(s.wall)-now.Sub(s.now) > tolerance {
		s.endedAt = now
	}
	s.now, s.wall = now, wall
}

// lease is the one that lasts so long from the sending of a heartbeat.
func (s *sleep) lease(sent time.Time, length time.Duration) Lease {
	if sent.IsZero() || sent.Before(s.endedAt) {
		return Lease{}
	}
	end := sent.Add(length)
	return Lease{end, s.wall.Add(end.Sub(s.now)), &s.refused}
}
