package store

import (
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
)

// A sibling's wait goes by the last waitTicks, each of which counts for at most longestWait.
const waitTicks, longestWait = 8, time.Second

// timing follows how long a sibling takes to answer on its live connection. An answer waits for the sibling's
// processors and its link, behind all that it has pushed, just as the new events of this store's home do.
type timing struct {
	askedAt     time.Time // zero once it has answered
	last, least time.Duration
	wait        measure.Average[time.Duration]
}

func (t *timing) tick(l loop.Loop, c *storelink.Caller) {
	if !t.askedAt.IsZero() {
		t.last = l.Now().Sub(t.askedAt)
	}
	t.wait.Add(min(max(t.last-t.least, 0), longestWait), waitTicks)
	if !t.askedAt.IsZero() {
		return
	}
	t.askedAt = l.Now()
	c.Call(storelink.Call{Done: func(a *wire.StoreAnswer, _ []byte) {
		if t.last = l.Now().Sub(t.askedAt); a == nil {
			*t = timing{}
		} else if t.least == 0 || t.last < t.least {
			t.least = t.last
		}
		t.askedAt = time.Time{}
	}})
}

func (ss *siblings) waits() (waits []*wire.SiblingWait) {
	for _, s := range ss.all {
		waits = append(waits, &wire.SiblingWait{Id: s.Id, Wait: int64(s.timing.wait.Mean)})
	}
	return waits
}

// carried is what has passed this store's link, over the same ticks.
type carried struct {
	bytes, seconds measure.Average[float64]
	at             time.Time
}

func (s *carried) add(bytes uint64, now time.Time) {
	if !s.at.IsZero() {
		s.bytes.Add(float64(bytes), waitTicks)
		s.seconds.Add(now.Sub(s.at).Seconds(), waitTicks)
	}
	s.at = now
}

func (s *carried) rate() uint64 { return uint64(s.bytes.Mean / max(s.seconds.Mean, 1e-3)) }
