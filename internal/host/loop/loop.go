// Package loop is the only way that servers and clients reach time, randomness
// and concurrency. Each piece of state belongs to one Loop and is touched only by
// functions that the Loop runs, one at a time. The simulator supplies its own Loop,
// so the same code runs there on one thread and a seed replays it exactly.
//
// Code on a Loop never blocks, starts a goroutine, reads the system clock, or lets
// the order of a map decide what it does.
package loop

import (
	"math/rand/v2"
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
)

// Loop runs functions one at a time.
type Loop interface {
	// Post queues f. It never blocks, keeps order, and is safe from any goroutine.
	Post(f func())
	// After runs f on the loop once d has passed.
	After(d time.Duration, f func()) Timer
	// Go runs work, which may block or compute, off the loop, and then done on it.
	Go(work, done func())
	// Now is for measuring: it never steps. It is safe from any goroutine.
	Now() time.Time
	// Wall is the machine's calendar time, which may step. It is safe from any goroutine.
	Wall() time.Time
	// Rand is unpredictable outside the simulator. Use it only on the loop.
	Rand() *rand.Rand
	// Measures is one Set for a loop and all its forks. It is safe from any goroutine.
	Measures() *measure.Set
	// Fork returns a new loop of the same process, which stops with this one. It runs
	// nothing until this loop's current function returns, so parts that call each other
	// can be built there one by one.
	Fork() Loop
	// Stop drops all that is queued and all that comes later. It is safe from any goroutine.
	Stop()
}

// Timer is a pending call of After.
type Timer interface {
	// Stop, called on the timer's loop, ensures that the function will not run.
	Stop()
}

// Every runs f on l each period, until the timer is stopped.
func Every(l Loop, period time.Duration, f func()) Timer {
	t := &ticker{}
	var tick func()
	tick = func() {
		t.next = inStep(l, period, tick)
		f()
	}
	t.next = l.After(period, tick)
	return t
}

// inStep waits for the period, give or take an eighth, which draws the ticks of a loop and its forks to the
// same instants. One wake-up then serves them all.
func inStep(l Loop, period time.Duration, tick func()) Timer {
	s, ok := l.(*System)
	if !ok {
		return l.After(period, tick)
	}
	age := s.age()
	late := age % period
	if late <= period/8 {
		return s.afterFrom(age, period-late, tick)
	}
	return s.After(period+min(period-late, period/8), tick)
}

type ticker struct{ next Timer }

func (t *ticker) Stop() { t.next.Stop() }

// Backoff returns the pause that follows the last one, which is zero at first.
func Backoff(last, least, most time.Duration) time.Duration { return min(max(2*last, least), most) }

// Random returns n random bytes. Call it on l.
func Random(l Loop, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(l.Rand().Uint32())
	}
	return b
}

// Deliver runs f on l, from the loop own.
func Deliver(own, l Loop, f func()) {
	if l == own {
		f()
	} else {
		l.Post(f)
	}
}

// Alarm runs one function at the earliest of the times that it has been set to. It belongs to its loop.
type Alarm struct {
	loop  Loop
	ring  func()
	timer Timer // nil unless it is set
	at    time.Time
}

// NewAlarm returns one that is not set.
func NewAlarm(l Loop, ring func()) *Alarm {
	a := &Alarm{loop: l}
	a.ring = func() {
		a.timer = nil
		ring()
	}
	return a
}

// Within sets the alarm to ring after wait, unless it will by then already.
func (a *Alarm) Within(wait time.Duration) {
	at := a.loop.Now().Add(wait)
	if a.IsSet() && !at.Before(a.at) {
		return
	}
	a.Stop()
	a.timer, a.at = a.loop.After(wait, a.ring), at
}

// IsSet reports whether it has yet to ring.
func (a *Alarm) IsSet() bool { return a.timer != nil }

// Due is when it was last set to ring.
func (a *Alarm) Due() time.Time { return a.at }

// Stop unsets the alarm. It may be set again.
func (a *Alarm) Stop() {
	if a.IsSet() {
		a.timer.Stop()
		a.timer = nil
	}
}
