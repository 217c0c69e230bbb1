package group

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Sessions end one by one, and members are taking turns with some of the lanes.
func TestNoLaneIsGrantedToAnUnheardWorkerWhileAnyIsHeard(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		workers := rapid.IntRange(2, 40).Draw(rt, "workers")
		c := newCrowd(newFixture(t, rapid.IntRange(1, 64).Draw(rt, "lanes")), workers, rapid.IntRange(1, 7).Draw(rt, "members"))
		var dead []*client
		for _, a := range rapid.Permutation(c.actors).Draw(rt, "order")[rapid.IntRange(1, workers-1).Draw(rt, "alive"):] {
			dead = append(dead, a.client)
		}
		for _, l := range c.lanes() {
			l.Turns = rapid.SampledFrom([][]uint32{nil, {l.Member}}).Draw(rt, "turns")
		}
		for len(dead) > 0 {
			c.callUnheard(5, dead...)
			c.expire(dead[0])
			dead = dead[1:]
			c.env.Elapsed -= int64(blockPeriod) // no review ends the turns
			for _, r := range c.block() {
				if r.Worker == 0 || slices.ContainsFunc(dead, func(d *client) bool { return d.id == r.Worker }) {
					rt.Fatalf("a lane got no live owner: %v", r)
				}
			}
		}
	})
}

func TestAnUnheardWorkerKeepsItsLanesAndGetsItsShareOnceHeardWhateverLiarsSay(t *testing.T) {
	c := newCrowd(newFixture(t, 12), 3, 3)
	starved := c.actors[0].client
	c.callUnheard(5, starved)
	c.expire(c.actors[1].client)
	if c.run(time.Second); len(c.grants(starved)) != 4 || !c.describe().Workers[0].Unheard {
		t.Fatalf("it has %v, in %v", c.grants(starved), c.describe())
	}
	for range 20 {
		c.callUnheard(4, starved)
		c.step()
	}
	if len(c.grants(starved)) != 6 || c.describe().Workers[0].Unheard {
		t.Errorf("with only 2f brokers against it, it has %v", c.grants(starved))
	}
}

func TestLanesOnTheirWayToFrozenWorkersWaitForOnlyOneOfThem(t *testing.T) {
	c := newCrowd(newFixture(t, 12), 2, 2)
	first, second := c.add(2, idle).client, c.add(3, idle).client
	c.block()
	c.callUnheard(5, first, second)
	c.run(time.Second)
	c.callUnheard(5, first, second)
	c.expire(first)
	if c.block(); c.held(0, 1) != 9 || c.held(3) != 3 {
		t.Errorf("the live members have %d lanes, and the other frozen one %d", c.held(0, 1), c.held(3))
	}
	c.expire(second)
	if c.block(); c.held(0) != 6 || c.held(1) != 6 {
		t.Errorf("the live members have %d and %d lanes", c.held(0), c.held(1))
	}
}

// Three honest brokers never hear it, and two liars join them whenever lanes are on their way to it.
func TestAWorkerThatIsUnheardByTurnsDrawsItsLanesOnce(t *testing.T) {
	c := newCrowd(newFixture(t, 64), 6, 6)
	hostile := c.add(6, honest).client
	c.records = nil
	for range 30 * time.Second / blockPeriod {
		c.callUnheard(3, hostile)
		if slices.ContainsFunc(c.lanes(), func(l *wire.GroupLaneState) bool { return l.Target == hostile.id && l.Owner != hostile.id }) {
			c.callUnheard(5, hostile)
		}
		c.step()
	}
	if len(c.records) != 64/7 || c.held(6) != 64/7 {
		t.Errorf("%d lanes moved, and it holds %d", len(c.records), c.held(6))
	}
}

func TestGoingUnheardMovesNoLaneToOthersAndBack(t *testing.T) {
	c := newCrowd(newFixture(t, 64), 7, 7)
	hostile := c.actors[6].client
	c.callUnheard(5, hostile)
	held := len(c.grants(hostile))
	for _, g := range c.grants(hostile) {
		c.commit(hostile, c.vouched(hostile, &wire.LaneCommit{Lane: g.Lane, Epoch: g.Epoch, Offset: c.ends[g.Lane], Release: true}))
	}
	c.records = nil
	c.run(2 * SilenceLifetime)
	if len(c.records) != held || slices.ContainsFunc(c.records, func(r *wire.GroupRecord) bool { return r.Worker != hostile.id }) {
		t.Errorf("its %d lanes made these moves: %v", held, c.records)
	}
}

func TestLanesGoToUnheardWorkersIfThereAreNoOthers(t *testing.T) {
	c := newCrowd(newFixture(t, 12), 3, 3)
	c.callUnheard(5, c.actors[0].client, c.actors[1].client)
	c.expire(c.actors[2].client)
	if c.block(); c.held(0) != 6 || c.held(1) != 6 {
		t.Errorf("the members have %d and %d lanes", c.held(0), c.held(1))
	}
}

// Those rules ignore a field that they do not know.
func TestNobodyIsUnheardUnderTheFirstRules(t *testing.T) {
	c := newCrowd(newFixture(t, 4, underFirstRules), 1, 1)
	before := wire.Encode(c.groups.Snapshot())
	if c.callUnheard(5, c.actors[0].client); !slices.Equal(before, wire.Encode(c.groups.Snapshot())) {
		t.Error("the statements changed the state")
	}
}

// So it is under overload, and after a power loss.
func TestWorkersThatAreUnheardByTurnsMoveNoLane(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		c := newCrowd(newFixture(t, rapid.IntRange(1, 64).Draw(rt, "lanes")), rapid.IntRange(1, 7).Draw(rt, "members"), 7)
		for range rapid.IntRange(0, 40).Draw(rt, "more of one member") {
			c.add(0, honest)
		}
		c.run(time.Second)
		clear(c.rates)
		c.records = nil
		for range 8 {
			for _, a := range rapid.Permutation(c.actors).Draw(rt, "order")[rapid.IntRange(0, len(c.actors)).Draw(rt, "heard"):] {
				c.callUnheard(5, a.client)
			}
			c.run(time.Duration(rapid.IntRange(1, 25).Draw(rt, "blocks")) * blockPeriod)
		}
		if len(c.records) > 0 {
			rt.Fatalf("lanes moved: %v", c.records)
		}
	})
}
