package groups

import (
	"errors"
	"slices"
	"time"
)

// A fetch names no consumer, so another program with its client id may be the one that was sent a lane's events.
// Each connection is therefore served from the committed offset on, with no gap, whatever others have had. So whoever
// gets an event has had all the uncommitted ones before it. A consumer that dials again waits for its own next commit.

const (
	// maxLines bounds the connections that a lane remembers. One that is forgotten waits as a new one does.
	maxLines = 16
	// gapPatience is how long a fetch waits for a commit that would close its gap. Most clients commit every 5 s.
	gapPatience = 6 * time.Second
)

// ErrGap refuses a fetch that still leaves a gap after the lane has started again.
var ErrGap = errors.New("the fetch would pass events that the group has not committed, and that its connection was not sent")

// line is how far a connection has been served.
type line struct{ connection, next uint64 }

// wait is the time for which a connection has been held at a gap, with no commit.
type wait struct {
	connection, committed uint64
	since                 time.Time
}

// next returns the highest offset from which a connection may go on.
func (l *lane) next(connection uint64) uint64 {
	if i := slices.IndexFunc(l.lines, func(one line) bool { return one.connection == connection }); i >= 0 {
		return max(l.lines[i].next, l.Committed)
	}
	return l.Committed
}

// skipping reports whether the last connection to be served has left a gap that is not committed.
func (l *lane) skipping() bool { return l.sent.firstMissing() < l.reached }

// forget has nothing count as sent but what is committed.
func (l *lane) forget() {
	l.sent, l.lines, l.reached = nil, nil, l.Committed
	l.sent.add(0, l.Committed)
}

// Admit reports whether a connection of an owner's caller may be served from an offset. If it may not, and no commit comes,
// the client is asked to start the lane again. Where the group allows skips, one connection may leave a gap, and then has the lane to itself.
func (c *Consumer) Admit(now time.Time, connection uint64, number int32, from uint64, allowSkips bool) (bool, error) {
	l := c.lane(number)
	other := l.skipping() && l.lines[len(l.lines)-1].connection != connection
	if other && !l.opened { // the gap is of an earlier grant
		l.forget()
		other = false
	}
	next := l.next(connection)
	if !other && (from <= next || allowSkips && !l.gapless && next >= l.sent.firstMissing()) {
		if l.wait.connection == connection {
			l.wait = wait{}
		}
		return true, nil
	}
	if l.wait.since.IsZero() || l.wait.committed != l.Committed {
		l.wait = wait{connection, l.Committed, now}
	}
	if now.Sub(l.wait.since) < gapPatience || !l.granted() || l.recalled {
		return false, nil
	}
	insists := l.pause > 0 && l.sentBackTo == l.Committed && from > l.sent.firstMissing()
	if now.Sub(l.grantedAt) >= l.pause {
		l.withhold(now)
		l.recalled, l.gapless = true, other && from <= next
	}
	if insists {
		return false, ErrGap
	}
	return false, nil
}

// Sent takes the events [from, to) that an admitted fetch is being sent. They may be none, if the lane reaches that far.
func (c *Consumer) Sent(connection uint64, number int32, from, to uint64) {
	l := c.lane(number)
	next := max(l.next(connection), to)
	l.lines = slices.DeleteFunc(l.lines, func(one line) bool { return one.connection == connection || one.next <= l.Committed })
	l.lines = append(slices.Delete(l.lines, 0, max(len(l.lines)+1-maxLines, 0)), line{connection, next})
	l.sent.add(from, to)
	l.opened, l.fetched, l.reached = true, true, max(l.reached, to)
}
