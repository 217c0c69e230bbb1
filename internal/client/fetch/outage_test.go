package fetch

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch/sources"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// afterOutage returns a worker whose f+1 sources are back, after some brokers have served nothing for 2 s.
func afterOutage(r *rig, down ...wire.Seat) *consumer {
	c := r.consume(1, 0)
	r.flow(100*ms, 0)
	for _, serving := range []bool{false, true} {
		for _, id := range down {
			r.brokers[id].feed.SetServing(serving)
		}
		r.idle(2 * time.Second)
	}
	r.flow(100*ms, 0)
	c.delay = 0
	return c
}

var everyBroker = []wire.Seat{0, 1, 2, 3, 4, 5, 6}

func TestASourceThatTrailsIsExcusedOnlyJustAfterAnOutage(t *testing.T) {
	bringsASpare := func(r *rig, c *consumer) bool {
		added := c.addedUnless(mayBeQuicker) // a race is drawn by lot, whatever is excused
		r.brokers[c.active[0].id].lateUntil = r.world.Now().Add(time.Second)
		r.flow(1100*ms, 0)
		return c.addedUnless(mayBeQuicker) > added
	}
	r := newRig(t, setup{})
	c := afterOutage(r, everyBroker...)
	if bringsASpare(r, c) {
		t.Error("it was not excused")
	}
	if r.idle(6 * time.Second); !bringsASpare(r, c) {
		t.Error("it was excused long after the outage")
	}
	if r = newRig(t, setup{}); !bringsASpare(r, afterOutage(r, 5, 6)) {
		t.Error("it was excused when only f brokers had been away")
	}
}

func TestAnOutageExcusesNoSourceThatWithholds(t *testing.T) {
	for seed := range uint64(4) {
		r := newRig(t, setup{seed: seed, lies: map[wire.Seat]string{1: "withhold", 2: "withhold"}})
		c := afterOutage(r, everyBroker...)
		r.flow(time.Second, 0)
		c.mustCatchUp(100 * ms)
		c.mustHaveWaitedAtMost(100 * ms)
	}
}

func TestAnOutageHardlyExcusesSourcesThatSendEventsAndWithholdVouchers(t *testing.T) {
	for seed := range uint64(2) {
		r := newRig(t, setup{seed: seed})
		c := afterOutage(r, everyBroker...)
		for _, id := range c.sourceIDs()[:2] {
			r.brokers[id].unvouching = true
		}
		c.vouchDelay = 0
		if r.flow(7*time.Second, 0); c.vouchDelay > 1500*ms {
			t.Errorf("seed %d: a commit waited %v for its vouchers", seed, c.vouchDelay)
		}
		c.mustCatchUp(100 * ms)
	}
}

func TestASlowSourceCannotMakeABacklogOfAnOutagesExcuse(t *testing.T) {
	r := newRig(t, setup{})
	c := afterOutage(r, everyBroker...)
	slow := r.brokers[c.active[0].id]
	slow.lateUntil = r.world.Now().Add(time.Hour)
	for i := range 400 {
		if r.append(1, 10_000, 0); i%4 == 0 {
			slow.feed.Publish(slow.unpublished[i/4])
		}
		r.log.Advance(20 * ms)
		r.world.RunFor(20 * ms)
	}
	c.mustCatchUp(time.Second)
	c.mustHaveWaitedAtMost(sources.BusyPatience + 200*ms)
}

// A source that was dropped rests for a moment, and its new connection's first status comes before that is over.
func TestAConsumerWhoseConnectionsAllEndTogetherWaitsForNoFurtherStatus(t *testing.T) {
	r := newRig(t, setup{})
	for _, b := range r.brokers[3:] {
		b.process.Kill()
	}
	c := r.consume(0, 0)
	r.flow(2*time.Second, 0)
	c.delay = 0
	for _, s := range c.active {
		s.link.Conn().Close()
	}
	r.flow(time.Second, 0)
	c.mustCatchUp(time.Second)
	c.mustHaveWaitedAtMost(2 * minRest)
}
