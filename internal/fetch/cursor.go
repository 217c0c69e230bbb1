package fetch

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/delivery"
	"github.com/tallyway/tallylog/internal/lane"
	"github.com/tallyway/tallylog/internal/measure"
	"github.com/tallyway/tallylog/internal/quorum"
	"github.com/tallyway/tallylog/internal/wire"
)

// cursor is the consumer's place in one lane.
type cursor struct {
	fetcher   *Fetcher
	number    uint32
	epoch     uint64
	committed uint64

	verified lane.Head // f+1 sources agree up to here
	anchored bool      // verified.Chain is known, which takes one verified event
	tracks   []*track  // one for each active source
	disputed bool      // two tracks disagree past the verified end
	reasked  uint      // tracks that askIfTrimmed has restarted
	stopped  bool

	behindUntil time.Time // zero once it has caught up

	ready     []Event
	readyCost uint64
	unhandled measure.Cohort // the verified events that the consumer has not begun on
	awaited   bool           // the last Take found nothing
	loan      *lender        // that it has a loan from, if any
	inLine    *lender        // that it waits for, if any
	// excusedUntil ends the waiting that is no source's fault, but that of credit or of a throttle.
	excusedUntil time.Time
}

// trackOf returns nil if the lane is not open at the source. The cursor may be nil.
func (c *cursor) trackOf(s *source) *track {
	if c != nil {
		for _, t := range c.tracks {
			if t.source == s {
				return t
			}
		}
	}
	return nil
}

// addTrack subscribes at a source, from the first event that is not verified.
func (c *cursor) addTrack(s *source) { c.addTrackFrom(s, c.verified.End) }

func (c *cursor) addTrackFrom(s *source, from uint64) {
	if c.stopped {
		return
	}
	f := c.fetcher
	t := &track{cursor: c, source: s, id: f.newID(), from: from}
	if f.cfg.Group != "" {
		t.receipt = delivery.NewReceipt(f.hello, c.number, c.epoch, from)
	}
	t.known, t.claimed.End = t.from, t.from
	if t.from < c.verified.End {
		t.outrunFrom = f.loop.Now()
	} else {
		t.headsOnly = s.headsOnly
	}
	c.tracks = append(c.tracks, t)
	s.change(c.number)
}

func (c *cursor) removeTrack(s *source) {
	if t := c.trackOf(s); t != nil {
		c.tracks = slices.DeleteFunc(c.tracks, func(other *track) bool { return other == t })
		s.change(c.number)
		c.disputed = false
		c.repay()
	}
}

func (c *cursor) stop() {
	c.stopped = true
	c.leaveLine()
	for len(c.tracks) > 0 {
		c.removeTrack(c.tracks[0].source)
	}
}

func (c *cursor) fail(err error) {
	if !c.stopped {
		c.stop()
		c.tell(func() { c.fetcher.cfg.Failed(c.number, err) })
	}
}

// tell runs a callback later, if this opening of the lane still stands.
func (c *cursor) tell(callback func()) {
	c.fetcher.post(func() {
		if c.fetcher.cursor(c.number) == c {
			callback()
		}
	})
}

// checkTrimmed acts on a start of the lane that f+1 sources bear out.
func (c *cursor) checkTrimmed() {
	var start uint64
	for _, t := range c.tracks {
		if quorum.Count(c.tracks, func(other *track) bool { return other.trimmedTo >= t.trimmedTo }) >= c.fetcher.witnesses() {
			start = max(start, t.trimmedTo)
		}
	}
	if start > c.verified.End {
		c.fail(fmt.Errorf("lane %d, offset %d: %w", c.number, c.verified.End, client.ErrTrimmed))
		return
	}
	// Retention never passes a group, so a commit went through whose result was lost.
	c.committed = max(c.committed, start)
	for _, t := range slices.Clone(c.tracks) {
		if t.from < t.trimmedTo && t.trimmedTo <= c.committed {
			c.restart(t)
		}
	}
}

// advance releases what f+1 tracks now agree on, and deals with those that do not.
func (c *cursor) advance() {
	f := c.fetcher
	// Each conviction changes the tracks, so they are found first and dismissed last.
	liars := c.convict(nil, c.verified.End)
	c.disputed = false
	for _, t := range c.tracks {
		if t.known < t.claimed.End && t.known >= c.verified.End {
			for _, other := range c.tracks {
				c.disputed = t.adopt(other) || c.disputed
			}
		}
	}
	if truth, end := c.agreed(); truth != nil {
		liars = append(liars, c.convict(truth, end)...)
		c.release(truth, end)
	}
	for _, liar := range liars {
		f.cfg.Client.Accuse(liar.source.id, liar.evidence)
		f.dismiss(liar.source, lied)
	}
	c.mendTracks()
	c.grant()
	if c.disputed {
		f.reviewUrgently()
	} else {
		f.reviewSoon()
	}
}

// agreed returns the furthest offset up to which f+1 tracks have the same events,
// and one of those tracks. It returns nil if that is no further than verified.
func (c *cursor) agreed() (truth *track, end uint64) {
	end = c.verified.End
	for _, t := range c.tracks {
		if t.known <= c.verified.End {
			continue
		}
		support := 0
		for _, other := range c.tracks {
			switch {
			case other.known < t.known:
			case *other.chainAt(t.known) == *t.chainAt(t.known):
				support++
			default:
				c.disputed = true
			}
		}
		if support >= c.fetcher.witnesses() && t.known > end {
			truth, end = t, t.known
		}
	}
	return truth, end
}

func (c *cursor) release(truth *track, end uint64) {
	now := c.fetcher.loop.Now()
	released := truth.entries[:end-c.verified.End]
	if len(c.ready) == 0 {
		c.tell(c.announce)
	}
	c.ready = slices.Grow(c.ready, len(released))
	var cost uint64
	for i := range released {
		c.ready = append(c.ready, released[i].Event)
		cost += delivery.Cost(released[i].Event.Event)
	}
	c.readyCost += cost
	c.fetcher.choice.received += cost

	first, head := c.firstArrival(truth, end), lane.Head{End: end, Chain: *truth.chainAt(end)}
	c.fetcher.released.Join(measure.Cohort{Since: first, Events: len(released)})
	c.unhandled.Join(measure.Cohort{Since: now, Events: len(released)})
	live := c.live() && !c.behind(now) // so the last of a backlog is still old
	c.noteBacklog(end, now)
	if !live {
		c.excuse(cost, first, now)
		first = c.excusedUntil
	}
	for _, t := range c.tracks {
		switch m := t.pending(); {
		case m == nil || !t.outrunFrom.IsZero():
		case live:
			t.source.sample(m.arrived.Sub(first), now, c.fetcher.patience())
		case m.arrived.Sub(first) > backlogPatience:
			// Sources that are only out of step take turns at this, so none stands out.
			t.source.lapse(now)
		}
		if t.known < end && t.outrunFrom.IsZero() {
			t.outrunFrom, t.followed = first, true
		}
		t.forget(end, cost)
	}
	c.verified, c.anchored = head, true
}

func (c *cursor) announce() {
	if len(c.ready) > 0 {
		c.fetcher.cfg.Ready(c.number)
	}
}

// firstArrival is when the next event first came from a source that told the truth.
// Counting others would let a liar make honest sources look late.
func (c *cursor) firstArrival(truth *track, end uint64) time.Time {
	first := truth.pending().arrived
	for _, t := range c.tracks {
		if t.known >= end && *t.chainAt(end) == *truth.chainAt(end) && t.pending().arrived.Before(first) {
			first = t.pending().arrived
		}
	}
	if first.Before(c.excusedUntil) {
		return c.excusedUntil
	}
	return first
}

// forget drops what lies below the new verified end, which events of that cost lead to.
func (t *track) forget(end, cost uint64) {
	if t.known >= end {
		t.base = *t.chainAt(end)
		t.entries = slices.Delete(t.entries, 0, int(end-t.cursor.verified.End))
		t.ahead -= min(t.ahead, cost)
	} else {
		t.entries, t.ahead = nil, 0
	}
	t.marks = slices.DeleteFunc(t.marks, func(m mark) bool { return m.head.End < end })
}

// mendTracks brings each track's role up to date with how far it has come.
func (c *cursor) mendTracks() {
	f := c.fetcher
	for i := len(c.tracks) - 1; i >= 0; i-- {
		t := c.tracks[i]
		if t.known < c.verified.End {
			if t.headsOnly {
				c.restart(t)
			}
			continue
		}
		if !t.denied && !t.outrunFrom.IsZero() {
			t.caughtUp(f.loop.Now())
		}
		if f.cfg.Copies == wire.Copies_COPIES_DIGEST && t.source.headsOnly && !t.headsOnly && len(f.active) == f.witnesses() {
			t.headsOnly = true
			t.source.change(c.number)
		}
	}
}

// restart has a source send bytes again, since the events that would back its heads are gone.
func (c *cursor) restart(old *track) {
	t := c.rewind(old.source)
	t.headsOnly, t.outrunFrom = false, old.outrunFrom
}

// rewind subscribes at a source again.
func (c *cursor) rewind(s *source) *track {
	c.removeTrack(s)
	c.addTrackFrom(s, c.resumeAt())
	return c.trackOf(s)
}

func (t *track) caughtUp(now time.Time) {
	// What was verified before the track began says nothing of its source's speed.
	if t.followed && !t.cursor.behind(now) {
		t.source.sample(now.Sub(t.outrunFrom), now, t.cursor.fetcher.patience())
	}
	t.outrunFrom, t.followed = time.Time{}, false
}
