package fetch

import (
	"cmp"
	"math"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch/sources"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// A home needs several round trips to begin on a lane, and a spare that always sends costs a third more bytes. So one idle
// source stands by: it has a worker's lanes open past their ends, where it gathers their new events and sends none.
// It is the first spare to be added, and then answers from memory. See journal/decisions/standby.md.

const (
	// standbyID is that of its subscriptions, which no track has.
	standbyID = math.MaxUint64
	// lagLasts is about how long a broker that was late just now goes on being so.
	lagLasts = time.Second
)

// mayStandBy is false of a broker that is delayed, since gathering takes from the links between its stores.
// Where most are, those that deny it may be the liars.
func (s *source) mayStandBy() bool {
	return s.mayCover() && !s.status.Delayed && !s.fetcher.conditions.Delayed()
}

// unreadiness is rank, unless the source is in a spell of lag. It is never near zero, so that a small difference is no ratio.
func (s *source) unreadiness() time.Duration {
	if s.awaited > 0 || s.fetcher.loop.Now().Sub(s.laggedAt) < lagLasts {
		return s.rank() + sources.MaxArrears
	}
	return min(s.rank(), sources.MaxArrears/2) + sources.SlowArrears
}

// reviewStandby keeps the one that there is, unless another is far better, since a new one too needs time to begin.
// While it is in use as a spare, no other takes its place.
func (f *Fetcher) reviewStandby() {
	old := f.choice.standby
	if f.cfg.Group != "" || f.choice.home != nil || f.frugal(f.loop.Now()) {
		f.setStandby(nil)
		return
	}
	if old != nil && old.active() && len(f.active) > f.witnesses() {
		return
	}
	best := f.bestOf((*source).mayStandBy, func(a, b *source) int { return cmp.Compare(a.unreadiness(), b.unreadiness()) })
	if old == nil || !old.mayStandBy() || 2*best.unreadiness() < old.unreadiness() {
		f.setStandby(best)
	}
}

func (f *Fetcher) setStandby(s *source) {
	old := f.choice.standby
	if s == old {
		return
	}
	f.choice.standby = s
	for _, c := range f.cursors {
		f.tellIfIdle(old, c)
		f.tellIfIdle(s, c)
	}
}

// tellIfIdle takes a source that may be nil. A reader's lanes are gathered nowhere, so its standby is told nothing.
func (f *Fetcher) tellIfIdle(s *source, c *cursor) {
	if s != nil && !s.active() && f.cfg.Group != "" {
		s.change(c.strand)
	}
}

// untracked returns what a source should be told of a lane in which it has no track.
func (s *source) untracked(strand wire.Strand) *wire.FeedSubscription {
	f := s.fetcher
	if c := f.cursor(strand); s == f.choice.standby && !s.active() && f.cfg.Group != "" && c != nil && !c.stopped {
		return &wire.FeedSubscription{Lane: uint32(strand), Id: standbyID, From: delivery.PastAnyEnd}
	}
	return &wire.FeedSubscription{Lane: uint32(strand)}
}

// idleStandby returns the standby if it can be added, and otherwise nil.
func (f *Fetcher) idleStandby() *source {
	if s := f.choice.standby; s != nil && s.mayCover() {
		return s
	}
	return nil
}

// expendability is highest for a source that is late now or often. The standby comes next, so that a pause which is over moves nobody.
func (s *source) expendability(now time.Time) int {
	switch f := s.fetcher; {
	case s.lagging(f.conditions.BriefPatience(), now):
		return 3
	case s.Slow() || s.Unfit():
		return 2
	case s == f.choice.standby:
		return 1
	}
	return 0
}

// nextSpareAt leaves the latest time to send something.
func (f *Fetcher) nextSpareAt(patience time.Duration) time.Time {
	if len(f.active) == f.witnesses()+1 && f.active[f.witnesses()] == f.choice.standby {
		return f.choice.addedAt.Add(patience / 2)
	}
	return f.choice.addedAt.Add(patience + startTakes)
}
