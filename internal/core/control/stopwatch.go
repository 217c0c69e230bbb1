package control

import "time"

// Stopwatch is one broker's guess at the next block's steady time. It is immutable, and
// its caller passes it the readings of a clock that never steps.
//
// It runs at that clock's pace, and is only ever set forward to a decided block's steady
// time, which an honest stopwatch has already shown. So nobody can make it gain. It stops
// a second past the last block, so an outage is not made up for afterwards either.
type Stopwatch struct {
	steady, limit int64
	setAt         time.Duration
	running       bool
}

// After returns the stopwatch once the state has moved.
func (w Stopwatch) After(s *State, uptime time.Duration) Stopwatch {
	next := Stopwatch{steady: s.steady, limit: s.steady + int64(maxStep), setAt: uptime, running: s.started()}
	if w.running {
		next.steady = max(next.steady, w.Read(uptime, 0))
	}
	return next
}

// Read needs the calendar only for the first block, and under the first rules.
func (w Stopwatch) Read(uptime time.Duration, calendar int64) int64 {
	if !w.running {
		return max(w.steady, calendar)
	}
	return min(w.steady+int64(max(uptime-w.setAt, 0)), w.limit)
}
