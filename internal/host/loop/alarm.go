package loop

import "time"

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
