package fetch

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch/sources"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
)

// added counts the sources that have had to begin on the consumer's lanes since it started, which a standby need not.
func (c *consumer) added() (sources uint64) {
	for change, n := range c.loop.Measures().Snapshot().Changes {
		if change.Action == measure.AddedSource && change.Reason != string(stoodBy) {
			sources += n
		}
	}
	return sources
}

// pause stops a broker for as long as a busy link may stop.
func (r *rig) pause(id wire.Seat) {
	r.brokers[id].process.Freeze()
	r.flow(200*ms, 0)
	r.brokers[id].process.Thaw()
	r.flow(100*ms, 0)
}

func TestOneSpareHidesSourcesThatPauseInTurnAndGoesWhenTheyNoLongerDo(t *testing.T) {
	r := newRig(t, setup{})
	c := r.consume(1, 0)
	r.flow(100*ms, 0)
	r.pause(1)
	c.mustHaveWaitedAtMost(sources.MinPatience + 10*ms)
	c.vouchDelay = 0
	for i := range 3 * 4 {
		r.pause(c.active[i%4].id)
		r.idle(spareStay / 4)
	}
	if c.mustHaveWaitedAtMost(5 * ms); c.vouchDelay > 5*ms || c.added() != 1 {
		t.Fatalf("a commit waited %v, and %d sources were added", c.vouchDelay, c.added())
	}
	r.idle(spareStay)
	c.mustAvoid(0, 4, 5, 6)
}

func TestBesideTwoLiarsAWorkerSettlesOnGoodSourcesAndASpare(t *testing.T) {
	r := newRig(t, setup{lies: map[wire.Seat]string{1: "withhold", 2: "withhold"}})
	c := r.consume(1, 0)
	r.flow(2*time.Second, 0)
	c.delay = 0
	added := c.added()
	for i := range 20 {
		r.pause(c.active[i%4].id)
		r.idle(spareStay / 6)
	}
	c.mustHaveWaitedAtMost(5 * ms)
	if c.mustAvoid(1, 2); len(c.active) != 4 || c.added() != added {
		t.Fatalf("the sources are %v, after %d more changes", c.sourceIDs(), c.added()-added)
	}
}

func TestAConsumerThatWasItselfStoppedAddsNoSpare(t *testing.T) {
	r := newRig(t, setup{})
	c := r.consume(1, 0)
	r.flow(100*ms, 0)
	r.brokers[2].process.Machine.Latency = 3 * ms
	r.append(1, 100, 0)
	r.world.RunFor(2 * ms) // for all copies but one
	r.clients[0].Freeze()
	r.flow(100*ms, 0)
	r.clients[0].Thaw()
	if r.flow(time.Second, 0); c.added() > 0 {
		t.Fatalf("the sources are %v", c.sourceIDs())
	}
}

// Two liars can starve two honest members of bundles, and then any other's pause holds a lane up.
func TestBesideTwoLiarsAWorkerKeepsEveryHonestSourceWhileSomeAreLateInSpells(t *testing.T) {
	r := newRig(t, setup{lies: map[wire.Seat]string{5: "withhold", 6: "withhold"}})
	c := r.consume(3, 0)
	spells := func(count int) {
		for i := range count {
			for _, id := range []int{0, 1, 2 + i%3} {
				r.brokers[id].lateUntil = r.world.Now().Add(60 * ms)
			}
			r.flow(400*ms, 0)
		}
	}
	spells(5)
	// One long pause must not put an honest broker behind the liars for good.
	r.brokers[4].lateUntil = r.world.Now().Add(2 * sources.OnePause)
	r.flow(time.Second, 0)
	spells(5)
	added, told := c.added(), r.tally.Counts()["withhold"]
	spells(10)
	if more, lies := c.added()-added, r.tally.Counts()["withhold"]-told; more > 0 || lies > 0 {
		t.Fatalf("%d more sources were added, and %d more deliveries withheld", more, lies)
	}
	r.flow(extraStay+time.Second, 0)
	c.mustAvoid(5, 6)
}

func TestAWorkerGivesUpItsStandingSpareWhileItHasABacklog(t *testing.T) {
	r := throttled(t, setup{}, 0)
	for range 300 {
		r.append(1, 100_000, 0)
	}
	c := r.consume(1, 0)
	c.choice.wary = true
	if r.idle(400 * ms); len(c.active) != 4 {
		t.Fatalf("at first, the sources are %v", c.sourceIDs())
	}
	if r.idle(1400 * ms); len(c.active) != 3 || c.caughtUp() {
		t.Fatalf("at event %d, the sources are %v", c.next[0], c.sourceIDs())
	}
	c.mustCatchUp(5 * time.Second)
	if r.idle(lastStretch + time.Second); len(c.active) != 4 {
		t.Fatalf("afterwards, the sources are %v", c.sourceIDs())
	}
}

func TestOldEventsThatOnlyALiarClaimsCostAWorkerNoSpare(t *testing.T) {
	r := newRig(t, setup{})
	c := r.consume(1, 0, 1)
	c.choice.wary = true
	r.flow(100*ms, 1)
	liar, invented := c.sources[1], statetest.Event(0, "invented")
	entry := lane.Entry{Event: invented.Append(nil)}
	entry.Chain = lane.Head{}.Next(entry.Origin, new(lane.Leaf(new(entry.Event.Digest())))).Chain
	r.truth[0] = []lane.Entry{entry}
	down, body := r.frameOf(c.cursor(0).trackOf(liar))
	r.truth[0] = nil
	if c.hand(liar, down, body); !c.cursor(0).awaitsOldEvents() {
		t.Fatal("the claim was not taken")
	}
	for range 40 {
		if r.flow(100*ms, 1); len(c.active) < 4 {
			t.Fatalf("the sources are %v", c.sourceIDs())
		}
	}
	c.mustAvoid(1)
}

func TestANewWorkerWithASpareGetsItsFirstEventsAtOnceBesideTwoLiars(t *testing.T) {
	for id := range wire.WorkerID(brokers) {
		r := newRig(t, setup{seed: uint64(id), lies: map[wire.Seat]string{1: "withhold", 2: "withhold"}})
		r.append(1, 100, 0)
		c := r.consume(id + 1)
		c.choice.wary = true
		r.world.RunFor(50 * ms)
		c.open(0, 0)
		if r.world.RunFor(sources.MinPatience / 2); c.next[0] == 0 {
			t.Errorf("worker %d has had no event, with sources %v", id+1, c.sourceIDs())
		}
		r.flow(3*time.Second, 0)
		c.mustAvoid(1, 2)
	}
}
