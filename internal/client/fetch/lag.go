package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch/sources"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Brokers lag in spells of a second or so, and a record says little of which one is lagging now. So a consumer whose new
// events are held up asks the idle brokers to speak once they have that block, and takes only those that do. It then
// drops whichever source lags at that moment. See journal/decisions/lagging-sources.md.

const (
	// startTakes is about how long a home needs for a new subscription, for which it must ask its voter and its siblings.
	startTakes = 30 * time.Millisecond
)

// lag is what the lanes that wait for a known block lack. Until such a wait is stuck, no spare is drawn blindly for it.
type lag struct {
	fetcher *Fetcher
	holdup
	height uint64 // of the earliest block that has been awaited too long
}

// take returns what is left of a lane's holdup for any spare to mend.
func (l *lag) take(c *cursor, h holdup, now time.Time) holdup {
	f := c.fetcher
	claims, since := c.claims()
	if h.stuck || h == (holdup{}) || !c.live() || c.behind(now) {
		return h
	}
	wait, height := c.waitedSince(since, now), c.awaitedHeight()
	untilStuck := holdup{left: f.patience() + sources.OnePause - wait + time.Millisecond}
	switch {
	case f.conditions.Filling(now):
		return untilStuck
	case height == 0 || f.frugal(now):
		return h
	}
	brief := waited(wait, f.conditions.BriefPatience(), max(f.witnesses()-claims, 1))
	if l.join(brief); brief.missing > 0 {
		l.height = min(cmp.Or(l.height, height), height)
	}
	if slices.ContainsFunc(f.sources, func(s *source) bool { return s.mayCover() && !s.status.TellsHeight }) {
		return h
	}
	return untilStuck
}

// awaitedHeight is the least that any source claims, so that a liar cannot have the lane wait for a later block. It is 0 if none is known.
func (c *cursor) awaitedHeight() (height uint64) {
	for _, t := range c.tracks {
		if claimed := t.Height(); claimed > 0 {
			height = min(cmp.Or(height, claimed), claimed)
		}
	}
	return height
}

func (s *source) mayCover() bool { return !s.active() && s.usable() && !s.Silent }

// cover adds the brokers that have the block, and asks the others. It reports whether any are needed.
func (l *lag) cover(now time.Time) bool {
	f := l.fetcher
	if l.left > 0 {
		f.reviewIn(l.left)
	}
	if l.missing == 0 {
		return false
	}
	f.reviewIn(l.gap / 2)
	queued := quorum.Count(f.active, func(s *source) bool { return s.transit.Waited(now) }) // then the link may be about to fill
	if queued >= f.witnesses() || now.Sub(f.choice.wokeAt) < l.gap/2 {
		return true
	}
	if s := f.ready(); s != nil {
		f.try(s, stoodBy)
	}
	if now.Sub(f.choice.addedAt) < f.startOfLast() {
		return true
	}
	free := slices.DeleteFunc(slices.Clone(f.sources), func(s *source) bool { return !s.mayCover() || !s.status.TellsHeight })
	f.loop.Rand().Shuffle(len(free), func(i, j int) { free[i], free[j] = free[j], free[i] })
	slices.SortStableFunc(free, byRank)
	for _, s := range free {
		switch {
		case l.missing == 0:
		case s.height >= l.height && (now.Sub(s.answers.PromptAt) < l.gap || kQueue == 0):
			f.try(s, isOnTime)
			l.missing--
		case s.awaited == 0 || l.height < s.awaited: // one that lacks an earlier block is not asked again at each
			s.awaited = l.height
			s.answers.Ask(now)
			s.send(&wire.FeedUp{AwaitHeight: l.height})
		}
	}
	return true
}

// startOfLast is how long the latest spare gets to send something.
func (f *Fetcher) startOfLast() time.Duration {
	if f.onlyStandbyAdded() && !kCold {
		return f.conditions.BriefPatience() / 2
	}
	return f.conditions.BriefPatience() + startTakes
}

// noteAnswer follows each frame. Those that were asked together get a moment to answer, or the nearest would get every consumer.
func (s *source) noteAnswer() {
	if s.awaited > 0 && s.height >= s.awaited {
		s.awaited = 0
		s.answers.Note(s.fetcher.arrived, kQueue)
		s.fetcher.reviewIn(urgentGap / 2)
	}
}

func (s *source) sending(now time.Time) bool { return now.Sub(s.sentAt) < sources.OnePause/2 }

// dropWhileFilling needs no trial, since on such a link any spare is one too many.
func (f *Fetcher) dropWhileFilling(now time.Time) {
	if len(f.active) <= f.wanted() || f.conditions.Saturated(now) || !f.conditions.Filling(now) {
		return
	}
	for _, s := range slices.Backward(slices.SortedStableFunc(slices.Values(f.active), byHeadway)) {
		if len(f.active) > f.wanted() && !slices.ContainsFunc(f.cursors, s.mustVouchFor) && f.dispensable(s, now) {
			f.deactivate(s, linkFills)
		}
	}
}

// awaitsLaggards reports whether a request lacks only the vouchers of sources that have yet to send its events, and are
// sending. A commit can wait for those. A newer source would have to go back for it, and leave new events waiting meanwhile.
func (r *voucherRequest) awaitsLaggards(f *Fetcher, now time.Time) bool {
	if slices.ContainsFunc(r.needs, func(n need) bool { return n.cursor.ending }) {
		return false
	}
	coming := func(s *source) bool {
		return r.has(s) || !slices.ContainsFunc(r.needs, s.cannotVouch) && s.sending(now) && s.sentAt.After(r.since) &&
			(len(s.asked) == 0 || now.Sub(s.asked[0].at) < f.conditions.VoucherPatience(now))
	}
	return quorum.Count(f.active, coming) >= f.witnesses()
}
