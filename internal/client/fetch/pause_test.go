package fetch

import (
	"testing"
	"time"
)

func TestOneLateTimerAsksForNoPause(t *testing.T) {
	_, c := stopped(t)
	for i, late := range []time.Duration{0, 40 * ms, 0, 0, 40 * ms, 0, 40 * ms, 0, 0} {
		if c.noteLateness(late); (c.conditions.Pause() > 0) != (i >= 6) {
			t.Fatalf("after timer %d, the pause is %v", i, c.conditions.Pause())
		}
	}
}

func TestAConsumerThatIsShortOfProcessorsGetsFewerFramesUntilItIsNot(t *testing.T) {
	r := newRig(t, setup{})
	flow := func(d time.Duration) {
		for range d / blockTime {
			r.log.Advance(blockTime) // by which brokers find the gap between blocks
			r.flow(blockTime, 0)
		}
	}
	c := r.consume(1, 0)
	for range 10 { // since a few consumers are never slowed
		r.consume(1, 0).vouching[0] = true
	}
	for range 4 {
		flow(surveyPeriod - 30*ms)
		r.clients[0].Freeze()
		flow(60 * ms)
		r.clients[0].Thaw()
	}
	takes := func() int {
		c.takes = 0
		flow(200 * ms)
		return c.takes
	}
	short := takes()
	r.idle(8 * time.Second)
	flow(time.Second)
	if later := takes(); short > 40/3 || later < 39 || c.added() > 0 {
		t.Fatalf("40 blocks came in %d frames, and later in %d; %d spares were tried", short, later, c.added())
	}
}

func TestAConsumerThatIsFarTooBusyAddsNoSpareForACopyThatIsASecondLate(t *testing.T) {
	r := newRig(t, setup{})
	c := r.consume(1, 0)
	for range 8 {
		r.world.RunFor(10 * ms)
		r.clients[0].Freeze()
		r.idle(600 * ms)
		r.clients[0].Thaw()
	}
	r.brokers[2].process.Freeze()
	r.flow(900*ms, 0)
	r.brokers[2].process.Thaw()
	if c.mustCatchUp(100 * ms); c.added() > 0 {
		t.Fatal("a spare was tried")
	}
}

func TestOnlyAMajorityOfDelayedBrokersMakesAConsumerWaitLonger(t *testing.T) {
	for delayed, wantSpare := range map[int]bool{3: true, 4: false} {
		r := newRig(t, setup{})
		r.beOfTheSixthRelease() // so that a spare is a guess
		for _, b := range r.brokers[:delayed] {
			b.delayed = true
		}
		c := r.consume(1, 0)
		r.idle(time.Second)
		for _, b := range r.brokers[1:4] {
			b.process.Freeze()
			r.flow(150*ms, 0)
			b.process.Thaw()
		}
		if c.mustCatchUp(100 * ms); (c.added() > 0) != wantSpare {
			t.Errorf("with %d delayed, %d spares were tried", delayed, c.added())
		}
	}
}
