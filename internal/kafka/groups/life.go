package groups

import "time"

const (
	// usualBeat is the time between a client's heartbeats, until its own is known.
	usualBeat = 3 * time.Second
	// redialGrace is how late a heartbeat may be after the connection closed.
	redialGrace = time.Second
	// rejoinGrace takes its place once the client has been told to change its lanes. kafka-go
	// then hangs up, and dials again only when all its readers have stopped.
	rejoinGrace = 5 * time.Second
)

// Timeouts are those that a client asks for.
type Timeouts struct {
	// Session is how long it may be silent.
	Session time.Duration
	// Rebalance is how long it may take to follow a change of its lanes, if that is longer.
	Rebalance time.Duration
}

// life is when a consumer must end.
type life struct {
	Timeouts
	heard, lastBeat time.Time
	beat            time.Duration
	connection      uint64    // that its member id last came on
	hungUp          time.Time // when that closed, if it has
	behindSince     time.Time // since when it has been told to change its lanes, if it has
}

// Heard takes a sign of life.
func (l *life) Heard(now time.Time, connection uint64) {
	l.heard, l.connection, l.hungUp = now, connection, time.Time{}
}

// HungUp takes the end of a connection. A killed client's lanes
// then move after one missed heartbeat, and not the whole timeout.
func (l *life) HungUp(now time.Time, connection uint64) {
	if connection == l.connection {
		l.hungUp = now
	}
}

// HasHungUp reports whether the client has yet to come back since its connection ended.
func (l *life) HasHungUp() bool { return !l.hungUp.IsZero() }

func (l *life) beatAt(now time.Time, behind bool) {
	if !l.lastBeat.IsZero() {
		// One early beat must not make the client look quicker than it is.
		l.beat = max(now.Sub(l.lastBeat), l.beat/2)
	}
	if l.lastBeat = now; !behind {
		l.behindSince = time.Time{}
	} else if l.behindSince.IsZero() {
		l.behindSince = now
	}
}

// Deadline is when the consumer must be ended, unless a later event moves it.
func (l *life) Deadline() time.Time {
	deadline := l.heard.Add(l.Session)
	limit := func(since time.Time, allowed time.Duration) {
		if !since.IsZero() && since.Add(allowed).Before(deadline) {
			deadline = since.Add(allowed)
		}
	}
	grace := redialGrace
	if !l.behindSince.IsZero() {
		grace = rejoinGrace
	}
	limit(l.hungUp, l.beat+grace)
	limit(l.behindSince, max(l.Session, l.Rebalance))
	return deadline
}
