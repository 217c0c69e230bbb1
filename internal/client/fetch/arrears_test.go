package fetch

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// The consumer returns to the sources that it began with, once it has forgiven them.
func TestLiarsThatWithholdNowAndThenGetEverFewerChances(t *testing.T) {
	r := newRig(t, setup{lies: map[wire.Seat]string{1: "withhold", 2: "withhold"}})
	c, stalls := r.consume(1, 0), 0
	for range 40 {
		for i := range 30 {
			r.lying = i >= 25
			r.append(1, 100, 0)
			r.world.RunFor(100 * ms)
		}
		if c.delay > 15*ms {
			stalls++
		}
		c.delay = 0
	}
	if t.Logf("they held the lane up in %d of 40 tries", stalls); stalls > 10 {
		t.Fail()
	}
}

func TestAWorkerWhoseEveryConnectionQueuesAddsFewSpares(t *testing.T) {
	r := newRig(t, setup{})
	c := r.consume(1, 0)
	r.flow(200*ms, 0)
	spares, last := 0, c.added()
	for range 100 {
		for _, b := range r.brokers {
			b.process.Machine.Latency = time.Duration(r.world.Rand().IntN(150)) * ms
		}
		r.append(1, 100, 0)
		if r.world.RunFor(200 * ms); c.added() != last {
			spares, last = spares+1, c.added()
		}
	}
	if t.Logf("it added spares %d times, and has %d sources", spares, len(c.active)); spares > 10 || len(c.active) > c.witnesses()+1 {
		t.Fail()
	}
}

func TestAWorkerThatMustUseADistantSourceDoesNotKeepEverySpare(t *testing.T) {
	r := newRig(t, setup{})
	for _, b := range r.brokers[2:] {
		b.process.Machine.Latency = 35 * ms
	}
	c := r.consume(1, 0)
	r.flow(4*time.Second, 0)
	sources := 0
	for range 40 {
		r.flow(50*ms, 0)
		sources += len(c.active)
	}
	if t.Logf("it had %.1f sources on average", float64(sources)/40); sources > 40*(c.witnesses()+1) {
		t.Fail()
	}
}
