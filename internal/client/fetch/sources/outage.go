package sources

import "time"

// After an outage, producers' backlogs fill every broker's links, and each falls behind in its own way. Some lane
// then always looks held up, but a spare only takes room from other consumers. So for a time, a wait is excused
// while f+1 sources are sending. No f brokers can bring that time about.

const (
	// It lasts so many times as long as the outage, up to maxAftermath.
	aftermathFactor, maxAftermath = 3, 30 * time.Second
	// BusyPatience is how much of one wait is excused. It is well below a group's usual stall age.
	BusyPatience = 3 * time.Second
	// BusyLasts is how long a source counts as sending after each frame of events.
	BusyLasts = 2 * time.Second
)

// NoteOutage says that fewer than f+1 sources were in reach for a further period.
func (c *Conditions) NoteOutage(period time.Duration, now time.Time) {
	c.aftermathUntil = Earlier(Later(c.aftermathUntil, now).Add((1+aftermathFactor)*period), now.Add(maxAftermath))
}

// InAftermath reports whether an outage has lately ended.
func (c *Conditions) InAftermath(now time.Time) bool { return now.Before(c.aftermathUntil) }

// NoteBusy takes the end of the time for which f+1 sources count as sending, in an aftermath.
func (c *Conditions) NoteBusy(until time.Time) { c.busyUntil = until }

// Saturated reports whether a spare would only take room, on the consumer's link or at the brokers.
func (c *Conditions) Saturated(now time.Time) bool { return c.LinkFull(now) || now.Before(c.busyUntil) }
