package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/loop"
	"github.com/tallyway/tallylog/internal/quorum"
	"github.com/tallyway/tallylog/internal/wire"
)

const (
	// startGrace is how long a new fetcher waits for its own share of the brokers,
	// once enough others have answered.
	startGrace = 30 * time.Millisecond
	// minRest keeps a failing last resort from being tried in a tight loop.
	minRest      = 100 * time.Millisecond
	surveyPeriod = 500 * time.Millisecond
	// busyLoad, in bytes a second, is where evening out brokers' load starts to matter.
	busyLoad = 32 << 20
	// loadAge is how old a broker's word on its load may be.
	loadAge = time.Second
)

// choice is the state of choosing sources. A source is never swapped blindly:
// a spare is added on trial, and review then drops whichever did worst.
type choice struct {
	home    []*source // the fetcher's even share of the brokers, until the start is over
	waiting bool      // for startGrace to pass

	tick     time.Duration // of a typical source
	delayed  bool          // most brokers are
	addedAt  time.Time
	wariness int // doubles patience, after trials that found nothing wrong
	easedAt  time.Time
	review   *loop.Alarm

	backlogAt   time.Time // when old events were last verified
	share       uint64    // of a typical source
	lanesBehind int       // at the last survey

	heights  [2]uint64 // that an honest broker had reached at the last two surveys
	received uint64    // since the last survey
}

func (f *Fetcher) startChoosing() {
	f.choice.share = f.typicalShare()
	f.choice.review = loop.NewAlarm(f.loop, f.unlessClosed(f.review))
	// Worker ids are consecutive, so a group spreads evenly with no coordination.
	first := cmp.Or(uint64(f.cfg.Worker), uint64(f.loop.Rand().Uint32()))
	for i := range uint64(f.witnesses()) {
		f.choice.home = append(f.choice.home, f.sources[(first+i)%uint64(len(f.sources))])
	}
	f.surveyLater()
}

func (f *Fetcher) surveyLater() {
	due := f.loop.Now().Add(surveyPeriod)
	f.after(surveyPeriod, func() {
		f.noteLateness(f.loop.Now().Sub(due))
		f.surveyLater()
		f.survey()
	})
}

// fill brings the active sources up to f+1.
func (f *Fetcher) fill() {
	if f.choice.home != nil && !f.start() {
		return
	}
	for len(f.active) < f.witnesses() {
		s := f.spare(true)
		if s == nil {
			return // every status tries again
		}
		f.activate(s, tooFew)
	}
	f.assignRoles()
}

// start activates the home sources as they answer, and reports whether the start is over.
func (f *Fetcher) start() bool {
	c := &f.choice
	for _, s := range c.home {
		if s.usable() && s.beganAt.IsZero() {
			f.activate(s, firstSources)
		}
	}
	if len(f.active) >= f.witnesses() {
		// The first of them carries the bytes, whichever answered first.
		if f.cfg.Copies == wire.Copies_COPIES_DIGEST {
			for _, s := range c.home[1:] {
				s.headsOnly = true
			}
		}
		c.home = nil
		return true
	}
	if !c.waiting && quorum.Count(f.sources, (*source).serving) >= f.witnesses() {
		c.waiting = true
		f.after(startGrace, func() {
			c.home = nil
			f.fill()
		})
	}
	return false
}

// assignRoles leaves one source sending bytes, where the group asks for no more.
func (f *Fetcher) assignRoles() {
	if f.cfg.Copies != wire.Copies_COPIES_DIGEST || len(f.active) != f.witnesses() {
		return
	}
	carried := false
	for _, s := range f.active {
		if !s.headsOnly {
			s.headsOnly, carried = carried, true
		}
	}
}

// spare returns an idle source, or nil. Among good ones it draws by lot, so that the
// consumers of a failed broker do not all move to the same one.
func (f *Fetcher) spare(orSuspect bool) *source {
	now := f.loop.Now()
	var good, suspect []*source
	for _, s := range f.sources {
		switch {
		case s.active || !s.usable():
		case !s.suspect(now):
			good = append(good, s)
		case orSuspect && now.Sub(s.endedAt) >= minRest:
			suspect = append(suspect, s)
		}
	}
	switch {
	case len(good) > 0:
		return good[f.loop.Rand().IntN(len(good))]
	case len(suspect) > 0:
		return slices.MinFunc(suspect, func(a, b *source) int { return a.shunnedUntil.Compare(b.shunnedUntil) })
	}
	return nil
}

// try adds a spare on trial.
func (f *Fetcher) try(s *source, why reason) {
	f.activate(s, why)
	f.choice.addedAt = f.loop.Now()
	f.reviewSoon()
}

// survey looks for trouble that holds up no lane, or not for long enough to be seen by review.
func (f *Fetcher) survey() {
	c, now := &f.choice, f.loop.Now()
	own := c.received * uint64(time.Second/surveyPeriod)
	c.received = 0
	if c.wariness > 0 && now.Sub(c.easedAt) > warinessFades {
		c.wariness, c.easedAt = c.wariness-1, now
	}
	for _, s := range f.sources {
		s.probe()
	}
	f.credit.Mark(now, f.starved())
	c.lanesBehind = quorum.Count(f.cursors, func(c *cursor) bool { return c.behind(now) || c.awaitsOldEvents() })
	f.markStale()
	f.dismissDefaulters(now)
	if len(f.active) != f.witnesses() {
		return
	}
	spare := f.spare(false)
	switch {
	case spare == nil:
	case slices.ContainsFunc(f.active, func(s *source) bool { return s.stale || f.habituallyLate(s) && !f.crowded(spare) }):
		f.try(spare, oneLags)
	default:
		f.balance(spare, own)
	}
}

// crowded reports whether a broker already sends a quarter more than the median.
// Leaving a late source for it would only make it late too.
func (f *Fetcher) crowded(s *source) bool {
	loads := make([]uint64, len(f.sources))
	for i, other := range f.sources {
		loads[i] = other.status.GetLoad()
	}
	return s.status.Load > busyLoad && float64(s.status.Load) > 1.25*float64(quorum.Median(loads))
}

// markStale finds brokers that have not reached a height that an honest one had a second
// ago. On a quiet lane, that is the only sign of sources that are all frozen or cut off.
func (f *Fetcher) markStale() {
	heights := make([]uint64, len(f.sources))
	for i, s := range f.sources {
		heights[i] = s.height
		s.stale = s.status != nil && s.height < f.choice.heights[0]
	}
	f.choice.heights = [2]uint64{f.choice.heights[1], quorum.Reached(f.witnesses(), heights)}
}

func (f *Fetcher) dismissDefaulters(now time.Time) {
	for _, c := range f.cursors {
		i := slices.IndexFunc(c.tracks, func(t *track) bool { return t.owes > 0 && now.Sub(t.owesSince) > loanTerm })
		if i >= 0 {
			f.dismiss(c.tracks[i].source, keptLoan)
		}
	}
}

// balance moves from the busiest source to a much idler spare. It does so only now
// and then, so that brokers report their new loads before too many have moved.
func (f *Fetcher) balance(spare *source, own uint64) {
	busiest := slices.MaxFunc(f.active, func(a, b *source) int { return cmp.Compare(a.status.Load, b.status.Load) })
	if f.loop.Now().Sub(busiest.beganAt) < loadAge {
		return
	}
	// Both as they would be after the move.
	heavy, light := float64(busiest.status.Load)-float64(own), float64(spare.status.Load)+float64(own)
	if heavy > busyLoad && heavy > 1.15*light && f.loop.Rand().Float64() < (heavy-light)/heavy/4 {
		f.try(spare, evenLoad)
		busiest.leaving = true
	}
}
