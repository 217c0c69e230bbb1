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

// Timeouts are those that a client asks for, and its group's.
type Timeouts struct {
	// Session is how long it may be silent.
	Session time.Duration
	// Rebalance is how long it may take to follow a change of its lanes, if that is longer.
	Rebalance time.Duration
	// Patience is how long the group waits for a commit before it takes a lane. If it is set, a Static client
	// ends that soon after its heartbeats stop.
	Patience time.Duration
	// Static says that it never leaves, even when its program has unsubscribed or stopped polling.
	Static bool
}

// life is when a consumer must end.
type life struct {
	Timeouts
	heard, lastBeat time.Time
	beat            time.Duration
	connection      uint64    // that its member id last came on
	hungUp          time.Time // when that closed, if it has
	behindSince     time.Time // since when it has been told to change its lanes, if it has
	unsynced        bool      // its first join has been answered, and it has yet to ask for lanes
	beating         bool      // it has sent a heartbeat since it last joined. Java sends none until a poll has read the answers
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

// Behind reports whether the client has been told to change its lanes, and has yet to.
func (l *life) Behind() bool { return !l.behindSince.IsZero() }

// Unsynced reports whether the client has been let in, and has yet to ask for its first assignment.
func (l *life) Unsynced() bool { return l.unsynced }

func (l *life) beatAt(now time.Time, behind bool) {
	if !l.lastBeat.IsZero() {
		// One early beat must not make the client look quicker than it is.
		l.beat = max(now.Sub(l.lastBeat), l.beat/2)
	}
	if l.lastBeat, l.beating = now, true; !behind {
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
	if l.Behind() {
		grace = rejoinGrace
	}
	limit(l.hungUp, l.beat+grace)
	limit(l.behindSince, max(l.Session, l.Rebalance))
	if l.Patience > 0 && l.Static && l.beating {
		limit(l.heard, l.beat+l.Patience)
	}
	return deadline
}
