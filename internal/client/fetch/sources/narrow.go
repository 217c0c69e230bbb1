package sources

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/host/transport"
)

// On a full link every source is late, and a spare only takes room from the others. The consumer
// sees that for itself, in frames that are slow to arrive or have queued on their way. A liar can drip its own, so it takes f+1
// sources at once, and even that excuses a wait only for a time.

// FullPatience is how much of one wait a full link excuses.
const FullPatience = 15 * time.Second

const (
	// longQueue is more than a frame waits on a link with room to spare.
	longQueue = 100 * time.Millisecond
	// A link is filling from when f+1 sources' frames have waited for shortQueue, for twice as long, until fillingLasts later.
	shortQueue, fillingLasts = 25 * time.Millisecond, 2 * time.Second
	// Clocks drift and routes change, so the time of an empty link may rise by one part in so many of the time that passes.
	driftParts = 100
	// A link counts as full for at most longestTail after its sources' strain, and then as narrow for narrowLasts.
	longestTail, narrowLasts = 5 * time.Second, 30 * time.Second
)

// Transit follows how long a connection's frames queue. Small ones arrive whole, however full the link is.
type Transit struct {
	transport.Strain
	least       time.Duration // from sending to arrival, with the difference of the two clocks
	last, clear time.Time     // when a frame last came, and one that ended a queue or began one
	brisk       time.Time     // the same for a short queue
	queued      time.Duration // of the last frame
}

// Note takes a queue for strain once it has stood for longer than one pause, whose frames would all come together.
func (t *Transit) Note(sent int64, now time.Time) {
	took, gap := time.Duration(now.UnixNano()-sent), now.Sub(t.last)
	if t.last.IsZero() {
		t.least = took
	}
	t.least, t.last = min(t.least+gap/driftParts, took), now
	if t.queued = took - t.least; t.queued < max(shortQueue, 2*gap) {
		t.brisk = now
	}
	if queued := t.queued; queued < max(longQueue, 2*gap) {
		t.clear = now
	} else if now.Sub(t.clear) > OnePause {
		t.Since, t.Until = t.clear, now.Add(min(queued, transport.StrainLasts))
	}
}

// Queued reports whether the connection's frames now stand in a queue, if only a short one.
func (t *Transit) Queued(now time.Time) bool {
	return t.Waited(now) && t.last.Sub(t.brisk) > 2*shortQueue
}

// Waited reports whether a frame has just come that met any queue.
func (t *Transit) Waited(now time.Time) bool {
	return t.queued > shortQueue/2 && now.Sub(t.last) < longQueue
}

// NoteQueue says that those of f+1 sources do.
func (c *Conditions) NoteQueue(now time.Time) { c.queuedAt = now }

// Filling reports whether that was so lately. It is known long before LinkFull, and excuses no wait beyond OnePause.
func (c *Conditions) Filling(now time.Time) bool { return now.Sub(c.queuedAt) < fillingLasts }

// NoteStrains takes each source's latest spell of strain, and reports whether they show a link full that was not.
func (c *Conditions) NoteStrains(spells []transport.Strain, witnesses int, now time.Time) (filled bool) {
	starts, ends := make([]time.Time, 0, 16), make([]time.Time, 0, 16)
	for _, spell := range spells {
		if spell.Until.After(c.strainedUntil) {
			starts, ends = append(starts, spell.Since), append(ends, spell.Until)
		}
	}
	if len(ends) < witnesses {
		return false
	}
	slices.SortFunc(starts, time.Time.Compare)
	slices.SortFunc(ends, time.Time.Compare)
	start, end := starts[witnesses-1], ends[len(ends)-witnesses]
	filled = !c.LinkFull(now)
	// The longer the spell, the further apart the sources end it, and the last have the link to themselves.
	c.strainedUntil, c.fullUntil = end, Later(c.fullUntil, end.Add(min(end.Sub(start)/2, longestTail)))
	return filled
}

// StrainedUntil ends the latest time at which f+1 sources were strained.
func (c *Conditions) StrainedUntil() time.Time { return c.strainedUntil }

// FullUntil ends the time for which the link is taken for full.
func (c *Conditions) FullUntil() time.Time { return c.fullUntil }

// LinkFull reports whether the consumer's own link is full.
func (c *Conditions) LinkFull(now time.Time) bool { return now.Before(c.fullUntil) }

// Narrow reports whether the link has lately been full, so that a spare might fill it again.
func (c *Conditions) Narrow(now time.Time) bool { return c.LinkFull(now.Add(-narrowLasts)) }

// Unexcused is when a wait that began then starts to count.
func (c *Conditions) Unexcused(since time.Time) time.Time {
	return c.UnexcusedAfter(since, BusyPatience)
}

// UnexcusedAfter takes the most of the wait that an outage excuses.
func (c *Conditions) UnexcusedAfter(since time.Time, ofOutage time.Duration) time.Time {
	full, busy := Earlier(c.fullUntil, since.Add(FullPatience)), Earlier(c.busyUntil, since.Add(ofOutage))
	return Later(since, Later(full, busy))
}

// Earlier returns the earlier of two times.
func Earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// Later returns the later of two times.
func Later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
