package fetch

import (
	"cmp"
	"math"
	"os"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch/sources"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// A home needs several round trips to begin on a lane, and a spare that always sends costs a third more bytes. So one idle
// source stands by: it has a worker's lanes open past their ends, where it gathers their new events and sends none.
// It is the first spare to be added, and then answers from memory. See journal/decisions/standby.md.

func knob(name string, d time.Duration) time.Duration {
	if v, err := time.ParseDuration(os.Getenv(name)); err == nil {
		return v
	}
	return d
}

var (
	kLog = knob("LOG", 0) > 0
	kCold  = knob("COLD", 0) > 0
	kAlways = knob("ALWAYS", 0) > 0
	kBack = knob("BACK", 1) > 0
	kQueue = knob("QUEUE", 12*time.Millisecond)
	kStay  = knob("STAY", 100*time.Millisecond)
	kKeep  = knob("KEEP", time.Second)
)

// standbyID is that of its subscriptions, which no track has.
const standbyID = math.MaxUint64

// reviewStandby keeps the one that there is, unless another ranks far better, since a new one too needs time to begin.
// While spares are in use, it is among them.
func (f *Fetcher) reviewStandby() {
	s := f.choice.standby
	switch {
	case f.choice.home != nil:
		return
	case f.frugal(f.loop.Now()):
		s = nil
	case s != nil && s.active() && len(f.active) > f.witnesses():
	case s == nil || !s.mayCover():
		s = f.bestIdle(byReadiness)
	default:
		if other := f.bestIdle(byReadiness); other != nil && 2*other.unreadiness() < s.unreadiness() {
			s = other
		}
	}
	if s != nil && !s.active() && s.status.GetDelayed() && !kAlways || kCold {
		s = nil
	}
	f.setStandby(s)
}

// unreadiness is rank, but for a source that is known to be in a spell of lag.
func (s *source) unreadiness() time.Duration {
	if s.status.GetDelayed() && !kAlways {
		return math.MaxInt64 / 2
	}
	if s.awaited > 0 || s.fetcher.loop.Now().Sub(s.laggedAt) < kKeep {
		return s.rank() + sources.MaxArrears
	}
	return min(s.rank(), sources.MaxArrears/2) + sources.SlowArrears
}

func byReadiness(a, b *source) int { return cmp.Compare(a.unreadiness(), b.unreadiness()) }

func (f *Fetcher) setStandby(s *source) {
	old := f.choice.standby
	if s == old {
		return
	}
	f.choice.standby = s
	for _, changed := range []*source{old, s} {
		for _, c := range f.cursors {
			changed.changeIfIdle(c)
		}
	}
}

// changeIfIdle takes a source that may be nil.
func (s *source) changeIfIdle(c *cursor) {
	if s != nil && !s.active() && s.fetcher.cfg.Group != "" {
		s.change(c.strand)
	}
}

// standingBy returns what a source with no track in a lane should be told of it. A reader's lanes are gathered nowhere.
func (s *source) standingBy(strand wire.Strand) *wire.FeedSubscription {
	f := s.fetcher
	if c := f.cursor(strand); !kCold && s == f.choice.standby && !s.active() && f.cfg.Group != "" && c != nil && !c.stopped {
		return &wire.FeedSubscription{Lane: uint32(strand), Id: standbyID, From: delivery.PastAnyEnd}
	}
	return &wire.FeedSubscription{Lane: uint32(strand)}
}

// standbyLast is byRank, except that a pause which is over moves nobody.
func (f *Fetcher) standbyLast(a, b *source) int {
	switch f.choice.standby {
	case a:
		return 1
	case b:
		return -1
	}
	return byRank(a, b)
}

func (f *Fetcher) onlyStandbyAdded() bool {
	return len(f.active) == f.witnesses()+1 && f.active[f.witnesses()] == f.choice.standby
}

// ready returns the standby, if it can be added.
func (f *Fetcher) ready() *source {
	if s := f.choice.standby; s != nil && s.mayCover() {
		return s
	}
	return nil
}
