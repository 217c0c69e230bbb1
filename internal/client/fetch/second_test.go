package fetch

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// seconded starts a worker on brokers 1 to 4, and returns the one that comes to second lane 0.
func seconded(t *testing.T, s setup) (*rig, *consumer, *source) {
	r := newRig(t, s)
	r.lying = false
	c := r.consume(1, 0)
	c.choice.atHomes, c.choice.spareUntil, c.choice.home = true, r.world.Now().Add(spareStay), c.sources[1:5]
	c.choice.own = c.sources[1:4]
	c.mustComeToBeSeconded()
	c.delay, c.vouchDelay = 0, 0
	return r, c, c.cursor(0).seconder()
}

func (c *consumer) mustComeToBeSeconded() {
	c.rig.t.Helper()
	for end := c.rig.world.Now().Add(4 * extraStay); c.cursor(0).seconder() == nil; c.rig.flow(100*ms, 0) {
		if c.rig.world.Now().After(end) {
			c.rig.t.Fatalf("all of %v still send bytes", c.sourceIDs())
		}
	}
}

func TestASeconderSendsNoEventAndHidesASourceThatPauses(t *testing.T) {
	r, c, s := seconded(t, setup{})
	for id := 1; id < 4; id++ {
		r.brokers[id].lateUntil = r.world.Now().Add(30 * ms)
		r.flow(500*ms, 0)
	}
	if c.mustHaveWaitedAtMost(5 * ms); s.id != 4 || c.cursor(0).seconder() != s || c.cursor(0).trackOf(s).spent > 0 {
		t.Fatalf("broker %d was to second, and sent events that cost %d", s.id, c.cursor(0).trackOf(s).spent)
	}
}

func TestASeconderSendsWhatACommitWaitsForAndThenSecondsAgain(t *testing.T) {
	r, c, _ := seconded(t, setup{})
	r.pause(2)
	if c.mustHaveWaitedAtMost(5 * ms); c.vouchDelay > 2*minPatience+10*ms {
		t.Errorf("a commit waited %v", c.vouchDelay)
	}
	c.mustComeToBeSeconded()
}

func TestLiarsGainNothingFromSeconding(t *testing.T) {
	for _, lie := range []string{"forge", "reorder", "withhold", "deny-data", "withhold-vouchers"} {
		for _, liars := range [][2]wire.Seat{{1, 2}, {1, 4}} {
			r, c, _ := seconded(t, setup{lies: map[wire.Seat]string{liars[0]: lie, liars[1]: lie}})
			r.lying = true
			r.flow(3*time.Second, 0)
			c.mustCatchUp(time.Second)
			if r.tally.Counts()[lie] == 0 || c.delay > 3*minPatience {
				t.Errorf("%v told %v, and an event waited %v", liars, r.tally.Counts(), c.delay)
			}
			if lie == "forge" && !(c.cfg.Client.Caught(liars[0]) && c.cfg.Client.Caught(liars[1])) {
				t.Errorf("of the forgers %v, one was not caught", liars)
			}
		}
	}
}

func TestASeconderStandsInForASourceThatDies(t *testing.T) {
	r, c, _ := seconded(t, setup{})
	for _, id := range []int{0, 3, 5, 6} {
		r.brokers[id].process.Kill()
	}
	r.flow(time.Second, 0)
	c.mustCatchUp(100 * ms)
	c.mustHaveWaitedAtMost(5 * ms)
}

func TestASlowHandlersSourcesAreNotBlamedForTrailingTheSeconder(t *testing.T) {
	r, c, _ := seconded(t, setup{})
	added := c.added()
	c.paused[0] = true
	for range 100 {
		r.append(1, 50_000, 0)
		r.world.RunFor(blockTime)
	}
	c.paused[0] = false
	c.take(0)
	if c.mustCatchUp(time.Second); c.added() != added {
		t.Errorf("the sources are %v", c.sourceIDs())
	}
}

func TestEveryEventArrivesThroughFaultsThatMeetASeconder(t *testing.T) {
	lies := []string{"forge", "reorder", "stale-ranges", "withhold", "deny-data", "withhold-vouchers", "drip", "vouch-for-anyone"}
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, c, _ := seconded(t, setup{seed: seed, cacheBytes: 64 << 10 << (seed % 5), lies: map[wire.Seat]string{1: lies[seed%8], wire.Seat(3 + seed%3): lies[seed/3%8]}})
			random := r.world.Rand()
			for range 10 {
				b := r.brokers[1+random.IntN(4)]
				switch random.IntN(7) {
				case 0:
					b.process.Machine.Reset(0.7)
				case 1:
					b.process.Freeze()
					r.world.After(time.Duration(random.IntN(400))*ms, b.process.Thaw)
				case 2:
					b.gap = !b.gap
				case 3:
					b.lateUntil = r.world.Now().Add(time.Duration(random.IntN(60)) * ms)
				case 4:
					r.append(2, 100_000, 0)
				case 5:
					r.lying = !r.lying
				case 6:
					r.flow(extraStay+surveyPeriod, 0)
				}
				r.flow(time.Duration(random.IntN(60))*ms, 0)
			}
			for _, b := range r.brokers {
				b.gap = false
			}
			r.idle(2 * time.Second)
			c.mustCatchUp(3 * time.Second)
			r.idle(3 * time.Second)
			c.mustAvoid()
		})
	}
}
