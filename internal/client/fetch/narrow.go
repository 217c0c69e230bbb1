package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// On a full link every source is late, and a spare only takes room from the others. The consumer
// sees that for itself, in frames that are slow to arrive or have queued on their way. A liar can drip its own, so it takes f+1
// sources at once, and even that excuses a wait only for a time.

// fullPatience is how much of one wait a full link excuses.
const fullPatience = 15 * time.Second

const (
	// longQueue is more than a frame waits on a link with room to spare.
	longQueue = 100 * time.Millisecond
	// Clocks drift and routes change, so the time of an empty link may rise by one part in so many of the time that passes.
	driftParts = 100
)

// transit follows how long a connection's frames queue. Small ones arrive whole, however full the link is.
type transit struct {
	transport.Strain
	least       time.Duration // from sending to arrival, with the difference of the two clocks
	last, clear time.Time     // when a frame last came, and one that ended a queue or began one
}

// note takes a queue for strain once it has stood for longer than one pause, whose frames would all come together.
func (t *transit) note(sent int64, now time.Time) {
	took, gap := time.Duration(now.UnixNano()-sent), now.Sub(t.last)
	if t.last.IsZero() {
		t.least = took
	}
	t.least, t.last = min(t.least+gap/driftParts, took), now
	if queued := took - t.least; queued < max(longQueue, 2*gap) {
		t.clear = now
	} else if now.Sub(t.clear) > onePause {
		t.Since, t.Until = t.clear, now.Add(min(queued, transport.StrainLasts))
	}
}

// strain has the latest spell in which the source's bytes were coming, but slowly.
func (s *source) strain() transport.Strain {
	if conn := s.link.Conn(); conn != nil {
		if spell := conn.Strain(); spell.Until.After(s.transit.Until) {
			return spell
		}
	}
	return s.transit.Strain
}

func (s *source) strainedUntil() time.Time { return s.strain().Until }

// noteFullLink is called before sources are judged.
func (f *Fetcher) noteFullLink() {
	c, starts, ends := &f.choice, make([]time.Time, 0, 16), make([]time.Time, 0, 16)
	for _, s := range f.sources {
		if spell := s.strain(); spell.Until.After(c.strainedUntil) {
			starts, ends = append(starts, spell.Since), append(ends, spell.Until)
		}
	}
	if len(ends) < f.witnesses() {
		return
	}
	slices.SortFunc(starts, time.Time.Compare)
	slices.SortFunc(ends, time.Time.Compare)
	start, end := starts[f.witnesses()-1], ends[len(ends)-f.witnesses()]
	c.mustShed = c.mustShed || len(f.active) > f.witnesses()+1 && !f.linkFull(f.loop.Now())
	// The longer the spell, the further apart the sources end it, and the last have the link to themselves.
	c.strainedUntil, c.fullUntil = end, later(c.fullUntil, end.Add(min(end.Sub(start)/2, lastStretch)))
}

// shedSpares follows the filling of the link. The spares that came before that was known would otherwise stay,
// since with every source behind, some lane or commit always rests on each.
func (f *Fetcher) shedSpares(now time.Time) {
	// Frames that merely take a moment are no proof, or liars that drip could have the honest sources dropped.
	queued := func(s *source) bool { return now.Before(s.transit.Until) }
	if !f.choice.mustShed || quorum.Count(f.active, queued) < f.witnesses() {
		return
	}
	f.choice.mustShed = false
	for i, s := range slices.SortedStableFunc(slices.Values(f.active), byHeadway) {
		if i >= f.witnesses() {
			f.drop(s, now)
		}
	}
}

// byHeadway puts first the source that has sent the most. Whoever took over from it would have to send that again.
func byHeadway(a, b *source) int { return cmp.Compare(b.headway(), a.headway()) }

func (s *source) headway() (events uint64) {
	for _, c := range s.fetcher.cursors {
		if t := c.trackOf(s); t != nil {
			events += t.Known()
		}
	}
	return events
}

func (f *Fetcher) linkFull(now time.Time) bool { return now.Before(f.choice.fullUntil) }

// narrow reports whether the link has lately been full, so that a standing spare might fill it again.
func (f *Fetcher) narrow(now time.Time) bool { return f.linkFull(now.Add(-spareStay)) }

// unexcused is when a wait that began then starts to count.
func (f *Fetcher) unexcused(since time.Time) time.Time { return f.unexcusedAfter(since, busyPatience) }

// unexcusedAfter takes the most of the wait that an outage excuses.
func (f *Fetcher) unexcusedAfter(since time.Time, ofOutage time.Duration) time.Time {
	full, busy := earlier(f.choice.fullUntil, since.Add(fullPatience)), earlier(f.choice.busyUntil, since.Add(ofOutage))
	return later(since, later(full, busy))
}

// unexcused is the same for a wait for this source, which is excused only while its own bytes were coming.
func (s *source) unexcused(since time.Time) time.Time {
	return later(since, earlier(s.fetcher.unexcusedAfter(since, s.busyPatience()), s.sendingUntil()))
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
