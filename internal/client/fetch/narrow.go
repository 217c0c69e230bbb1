package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch/sources"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/host/transport"
)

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

func (s *source) noteTransit(sent int64) {
	f := s.fetcher
	queued := func(s *source) bool { return s.transit.Queued(f.arrived) }
	if s.transit.Note(sent, f.arrived); queued(s) && quorum.Count(f.active, queued) >= f.witnesses() {
		f.conditions.NoteQueue(f.arrived)
	}
}

// noteFullLink is called before sources are judged.
func (f *Fetcher) noteFullLink() {
	spells := make([]transport.Strain, 0, 16)
	for _, s := range f.sources {
		spells = append(spells, s.strain())
	}
	if f.conditions.NoteStrains(spells, f.witnesses(), f.loop.Now()) && len(f.active) > f.witnesses()+1 {
		f.choice.mustShed = true
	}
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
// One that starves a lane comes last, however far it leads on the others.
func byHeadway(a, b *source) int {
	return cmp.Or(cmp.Compare(a.lanesStarved(), b.lanesStarved()), cmp.Compare(b.headway(), a.headway()))
}

// lanesStarved counts those on which it owes verified events, and has long sent nothing.
func (s *source) lanesStarved() int {
	now := s.fetcher.loop.Now()
	return quorum.Count(s.fetcher.cursors, func(c *cursor) bool {
		t := c.trackOf(s)
		return t != nil && t.progress == trailing && now.Sub(t.sentAt) > flowingPatience/2
	})
}

func (s *source) headway() (events uint64) {
	for _, c := range s.fetcher.cursors {
		if t := c.trackOf(s); t != nil {
			events += t.Known()
		}
	}
	return events
}

// unexcused is when a wait for the source that began then starts to count. It is excused only while its own bytes were coming.
func (s *source) unexcused(since time.Time) time.Time {
	return sources.Later(since, sources.Earlier(s.fetcher.conditions.UnexcusedAfter(since, s.busyPatience()), s.sendingUntil()))
}
