package fetch

import "time"

// Sources are timed only on events that were then verified, and only against sources that told
// the truth. Otherwise a liar could make honest sources look late.

func (t *track) noteOffer() {
	t.offeredAt = time.Time{}
	if claim := t.Pending(); claim != nil {
		t.offeredAt = claim.Arrived
	}
}

// firstArrival is when the events just verified first came, or the end of any wait that is excused.
func (c *cursor) firstArrival() (first time.Time) {
	for _, t := range c.tracks {
		if t.Agrees() && (first.IsZero() || t.offeredAt.Before(first)) {
			first = t.offeredAt
		}
	}
	if first.Before(c.excusedUntil) {
		return c.excusedUntil
	}
	return first
}

// grade times the sources on the events just verified, which had that cost.
func (c *cursor) grade(cost uint64, first time.Time, sentLive bool) {
	f := c.fetcher
	now := f.loop.Now()
	live := sentLive && !c.behind(now) // so the last of a backlog is still old
	c.noteBacklog(sentLive, now)
	if !live {
		c.excuse(cost, first, now)
		first = c.excusedUntil
	}
	for _, t := range c.tracks {
		if t.progress != level {
			continue
		}
		switch {
		case t.offeredAt.IsZero():
		case live:
			t.source.sample(t.offeredAt.Sub(first), now, f.patience())
		case t.offeredAt.Sub(first) > backlogPatience:
			// Sources that are only out of step take turns at this, so none stands out.
			t.source.lapse(now)
		}
		if t.Known() < c.end() {
			t.fallBehind(trailing, first)
		}
	}
}

func (t *track) caughtUp(now time.Time) {
	if t.progress == trailing && !t.cursor.behind(now) {
		t.source.sample(now.Sub(t.leftAt), now, t.cursor.fetcher.patience())
	}
	t.progress, t.leftAt = level, time.Time{}
}
