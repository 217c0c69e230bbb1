package fetch

import (
	"slices"
	"time"
)

// On a full link every source is late, and a spare only takes room from the others. The consumer
// sees that for itself, in frames that are slow to arrive. A liar can drip its own, so it takes f+1
// sources at once, and even that excuses a wait only for a time.
const (
	// strainLasts bridges the pauses between a narrow link's packets, and between its frames.
	strainLasts = time.Second
	// fullPatience is how much of one wait a full link excuses.
	fullPatience = 15 * time.Second
)

// strainedUntil is the end of the latest spell in which the source's bytes were coming, but slowly.
func (s *source) strainedUntil() time.Time {
	if conn := s.link.Conn(); conn != nil && !conn.Strained().IsZero() {
		return conn.Strained().Add(strainLasts)
	}
	return time.Time{}
}

// noteFullLink is called before sources are judged.
func (f *Fetcher) noteFullLink() {
	ends := make([]time.Time, 0, 16)
	for _, s := range f.sources {
		if end := s.strainedUntil(); end.After(f.choice.strainedUntil) {
			ends = append(ends, end)
		}
	}
	if len(ends) < f.witnesses() {
		return
	}
	slices.SortFunc(ends, time.Time.Compare)
	c, end := &f.choice, ends[len(ends)-f.witnesses()]
	if end.Sub(c.fullUntil) > strainLasts {
		c.fullSince = end
	}
	// The longer the spell, the further apart the sources end it, and the last have the link to themselves.
	c.strainedUntil, c.fullUntil = end, end.Add(min(end.Sub(c.fullSince)/2, lastStretch))
}

func (f *Fetcher) linkFull(now time.Time) bool { return now.Before(f.choice.fullUntil) }

// narrow reports whether the link has lately been full, so that a standing spare might fill it again.
func (f *Fetcher) narrow(now time.Time) bool { return f.linkFull(now.Add(-spareStay)) }

// unexcused is when a wait that began then starts to count.
func (f *Fetcher) unexcused(since time.Time) time.Time {
	return later(since, earlier(f.choice.fullUntil, since.Add(fullPatience)))
}

// unexcused is the same for a wait for this source, which is excused only while its own bytes were coming.
func (s *source) unexcused(since time.Time) time.Time {
	return later(since, earlier(s.fetcher.unexcused(since), s.strainedUntil()))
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
