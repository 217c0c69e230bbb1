package fetch

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// throttled returns a rig with a backlog on 16 lanes, whose brokers send as little of it as they ever do.
func throttled(t *testing.T, s setup, eventsEach int) *rig {
	r := newRig(t, s)
	for range eventsEach {
		r.append(1, 10_000, lanesUpTo(16)...)
	}
	for _, b := range r.brokers {
		b.delayed = true
	}
	r.idle(3 * time.Second)
	return r
}

func TestThrottledSourcesBringNoSpareThoughOneIsFarAhead(t *testing.T) {
	r := throttled(t, setup{}, 60)
	r.brokers[1].delayed = false
	r.idle(4 * time.Second)
	for id := range wire.WorkerID(14) {
		r.consume(id+1, lanesUpTo(16)...)
	}
	r.idle(8 * time.Second)
	for _, c := range r.consumers {
		if c.mustCatchUp(0); c.added() > 0 {
			t.Errorf("worker %d tried a spare", c.cfg.Worker)
		}
	}
}

func TestLiarsGainNothingBySayingThatTheyThrottle(t *testing.T) {
	caughtUpIn := func(misstate func(*wire.FeedStatus)) time.Duration {
		r := newRig(t, setup{})
		for range 100 {
			r.append(1, 100_000, 0)
		}
		for _, b := range r.brokers[1:3] {
			b.misstate = misstate
		}
		c, began := r.consume(1, 0), r.world.Now()
		for c.next[0] == 0 {
			r.world.RunFor(ms)
		}
		r.brokers[1].dawdle, r.brokers[2].dawdle = 1900*ms, time.Hour
		c.mustCatchUp(time.Minute)
		return r.world.Now().Sub(began)
	}
	silent, pleading := caughtUpIn(nil), caughtUpIn(func(s *wire.FeedStatus) { s.Share = 1 })
	if pleading > silent {
		t.Fatalf("it caught up in %v, and in %v when the liars said nothing", pleading, silent)
	}
}

func TestALiarCannotHideAmongThrottledSources(t *testing.T) {
	for _, dawdle := range []time.Duration{1900 * ms, time.Hour} {
		r := throttled(t, setup{}, 0)
		for range 300 {
			r.append(1, 100_000, 0)
		}
		c := r.consume(1, 0)
		for c.next[0] == 0 {
			r.world.RunFor(ms)
		}
		r.brokers[2].dawdle = dawdle
		// Honest sources take under 4 s, and the liar 27 s at best.
		c.mustCatchUp(11 * time.Second)
	}
}
