package fetch

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func (c *consumer) mustKeepToTheBudget() {
	c.rig.t.Helper()
	var promised uint64
	for _, cursor := range c.cursors {
		promised += cursor.promised()
	}
	if promised > budget {
		c.rig.t.Fatalf("the lanes may come to hold %d MiB", promised>>20)
	}
}

// Each lane leaves its credit unused when the next becomes the busy one.
func TestOneBusyLaneAmongManyKeepsUpFromAfar(t *testing.T) {
	for _, worker := range []wire.WorkerID{0, 1} {
		const lanes, roundTrip, mibPerSecond = 512, 65 * ms, 64
		r := newRig(t, setup{lanes: lanes})
		for _, b := range r.brokers {
			b.sendBuffer = 4 << 20
		}
		c := r.consume(worker, lanesUpTo(lanes)...)
		r.idle(200 * ms)
		r.clients[0].Machine.Latency = roundTrip / 2
		busy := func(n uint32, d time.Duration) {
			for range d * mibPerSecond / time.Second {
				r.append(32, 32<<10, n)
				r.world.RunFor(time.Second / mibPerSecond)
				c.mustKeepToTheBudget()
			}
		}
		for n := range uint32(1 + worker) {
			busy(n, 1500*ms)
			c.delay = 0
			busy(n, 300*ms)
			c.mustHaveWaitedAtMost(roundTrip)
			r.idle(4 * time.Second)
		}
	}
}

func TestLanesThatAreBusyAndThenStuckKeepToTheBudget(t *testing.T) {
	const lanes, busy = 512, 6
	r := newRig(t, setup{lanes: lanes})
	c := r.consume(0, lanesUpTo(lanes)...)
	for n := range uint32(busy) {
		for i := range 30 {
			c.paused[n] = i >= 20
			r.append(32, 32<<10, n)
			r.world.RunFor(20 * ms)
			c.mustKeepToTheBudget()
		}
	}
	for n := range uint32(busy) {
		c.Drop(SoleStrand(n))
	}
	if c.reserved != 0 {
		t.Fatalf("%d bytes are still reserved", c.reserved)
	}
}
