package fetch

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch/sources"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// added counts the sources that the consumer has taken since it started.
func (c *consumer) added() (sources uint64) {
	for change, n := range c.loop.Measures().Snapshot().Changes {
		if change.Action == measure.AddedSource {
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

// started is added without the standby, which need not begin on the lanes.
func (c *consumer) started() uint64 {
	return c.added() - c.loop.Measures().Snapshot().Changes[measure.Change{Action: measure.AddedSource, Reason: string(stoodBy)}]
}

// beHomes has every broker take a while to begin on a lane.
func (r *rig) beHomes() {
	for _, b := range r.brokers {
		b.startTakes = startTakes
	}
}

func TestAStandbySendsNothingUntilASourcePausesAndThenAnswersAtOnce(t *testing.T) {
	r := newRig(t, setup{})
	r.beHomes()
	c := r.consume(1, 0)
	if r.flow(time.Second, 0); r.sent != 3*len(r.truth[0]) {
		t.Fatalf("%d copies were sent of %d events", r.sent, len(r.truth[0]))
	}
	c.delay, c.period = 0, 800*ms
	for i := range 3 * 4 {
		r.pause(c.active[i%3].id)
		r.flow(2*time.Second, 0)
	}
	c.mustHaveWaitedAtMost(sources.MinPatience + 5*ms)
	if copies := float64(r.sent) / float64(len(r.truth[0])); copies > 3.2 || len(c.active) != 3 {
		t.Fatalf("%.2f copies were sent of each event, and the sources are %v", copies, c.sourceIDs())
	}
}

func TestAStandbyFollowsTheLanesThatItsWorkerOpensAndDrops(t *testing.T) {
	r := newRig(t, setup{})
	r.beHomes()
	c := r.consume(1, 1)
	r.flow(100*ms, 0, 1)
	c.open(0, 0)
	c.Drop(SoleStrand(1))
	r.flow(time.Second, 0)
	c.delay = 0
	r.pause(1)
	c.mustHaveWaitedAtMost(sources.MinPatience + 5*ms)
	c.mustCatchUp(100 * ms)
	c.Drop(SoleStrand(0))
	r.idle(2 * time.Second)
	for _, s := range c.sources {
		if s.status.Subscribed {
			t.Errorf("broker %d still has a lane open", s.id)
		}
	}
}

func TestNoBrokerStandsByThatIsDelayedOrWhileMostAre(t *testing.T) {
	r := newRig(t, setup{})
	c := r.consume(1, 0)
	r.flow(100*ms, 0)
	for delayed := 1; delayed <= 4; delayed++ {
		id := c.choice.standby.id
		if delayed == 4 {
			id = c.active[0].id
		}
		r.brokers[id].delayed = true
		r.flow(2*time.Second, 0)
		if s := c.choice.standby; (s == nil) != (delayed == 4) || s != nil && r.brokers[s.id].delayed {
			t.Fatalf("with %d delayed, the standby is %+v", delayed, s)
		}
	}
}

func TestBesideTwoLiarsAWorkerSettlesOnGoodSourcesAndAStandby(t *testing.T) {
	r := newRig(t, setup{lies: map[wire.Seat]string{1: "withhold", 2: "withhold"}})
	c := r.consume(1, 0)
	r.flow(2*time.Second, 0)
	c.delay = 0
	told := r.tally.Counts()["withhold"]
	for i := range 20 {
		r.pause(c.active[i%3].id)
		r.idle(spellOver / 6)
	}
	c.mustHaveWaitedAtMost(sources.MinPatience + 5*ms)
	if c.mustAvoid(1, 2); r.tally.Counts()["withhold"] > told {
		t.Fatal("a liar was tried again")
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
func TestBesideTwoLiarsAWorkerTakesOnlyHonestSparesWhileSomeAreLateInSpells(t *testing.T) {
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
	started, told := c.started(), r.tally.Counts()["withhold"]
	spells(10)
	if more, lies := c.started()-started, r.tally.Counts()["withhold"]-told; more > 0 || lies > 0 {
		t.Fatalf("%d more sources were started, and %d more deliveries withheld", more, lies)
	}
	r.flow(extraStay+time.Second, 0)
	c.mustAvoid(5, 6)
}

func TestAWorkerGivesUpItsStandbyWhileItHasABacklog(t *testing.T) {
	r := newRig(t, setup{})
	for _, b := range r.brokers {
		b.process.Machine.Link = &simhost.Link{BytesPerSecond: 10 << 20}
	}
	for range 300 {
		r.append(1, 100_000, 0)
	}
	c := r.consume(1, 0)
	if r.idle(200 * ms); len(c.active) != 3 || c.choice.standby == nil {
		t.Fatalf("at first, the sources are %v", c.sourceIDs())
	}
	if r.idle(1600 * ms); len(c.active) != 3 || c.choice.standby != nil || c.caughtUp() {
		t.Fatalf("at event %d, the sources are %v", c.next[0], c.sourceIDs())
	}
	c.mustCatchUp(5 * time.Second)
	if r.idle(lastStretch + time.Second); len(c.active) != 3 || c.choice.standby == nil {
		t.Fatalf("afterwards, the sources are %v", c.sourceIDs())
	}
}

func TestOldEventsThatOnlyALiarClaimsCostAWorkerNoStandby(t *testing.T) {
	r := newRig(t, setup{})
	c := r.consume(1, 0, 1)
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
		if r.flow(100*ms, 1); len(c.active) < 4 && c.choice.standby == nil {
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
