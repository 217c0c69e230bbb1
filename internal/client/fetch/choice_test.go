package fetch

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var seeds = flag.Int("seeds", 16, "how many runs with random faults")

func TestTwoLyingSourcesAreReplacedAndRemembered(t *testing.T) {
	for _, lie := range []string{"forge", "reorder", "stale-ranges", "withhold", "deny-data", "withhold-vouchers"} {
		t.Run(lie, func(t *testing.T) {
			t.Parallel()
			bothCopies(t, func(t *testing.T, copies wire.Copies) {
				r := newRig(t, setup{copies: copies, lies: map[wire.Seat]string{1: lie, 2: lie}})
				r.lying = false
				// Between them they have none, one or both of the liars, carrying bytes or not.
				var consumers []*consumer
				for id := range wire.WorkerID(brokers) {
					consumers = append(consumers, r.consume(id+1, 0, 1))
				}
				r.world.RunFor(50 * ms)
				r.flow(100*ms, 0, 1)
				r.lying = true
				r.flow(time.Second, 0, 1)
				for _, c := range consumers {
					c.mustHaveWaitedAtMost(100 * ms)
					c.mustAvoid(1, 2)
					if c.vouchDelay > 100*ms {
						t.Fatalf("a commit waited %v for vouchers", c.vouchDelay)
					}
				}
				told := r.tally.Counts()[lie]
				r.flow(300*ms, 0, 1)
				for _, c := range consumers {
					c.mustCatchUp(100 * ms)
					c.mustHaveWaitedAtMost(10 * ms)
				}
				if after := r.tally.Counts()[lie]; told == 0 || after != told {
					t.Fatalf("%d lies were told at first, and %d later", told, after-told)
				}
			})
		})
	}
}

func TestAForgerIsConvictedWithEvidenceThatHolds(t *testing.T) {
	bothCopies(t, func(t *testing.T, copies wire.Copies) {
		// With digest copies, broker 1 sends the bytes and broker 2 only heads.
		for _, liar := range []wire.Seat{1, 2} {
			for _, late := range []time.Duration{0, 3 * ms, 12 * ms} {
				r := newRig(t, setup{copies: copies, lies: map[wire.Seat]string{liar: "forge"}})
				r.lying = false
				c := r.consume(1, 0)
				r.flow(50*ms, 0)
				r.brokers[liar].process.Machine.Latency = late
				r.lying = true
				r.flow(300*ms, 0)
				if r.accused[liar] != brokers {
					t.Fatalf("with liar %d %v late, %d brokers got evidence", liar, late, r.accused[liar])
				}
				c.mustAvoid(liar)
			}
		}
	})
}

// The four sources that are left are all honest, so no other worker could do better.
func TestAConsumerThatHasCaughtTheLiarsIsNotStrandedByOneSourceLess(t *testing.T) {
	for _, caught := range []bool{true, false} {
		r := newRig(t, setup{lies: map[wire.Seat]string{1: "forge", 2: "forge"}})
		r.lying = caught
		c := r.consume(1, 0)
		r.flow(500*ms, 0)
		for _, id := range []int{1, 2, 3} {
			r.brokers[id].process.Kill()
		}
		r.flow(500*ms, 0)
		for _, id := range []int{4, 5} {
			r.brokers[id].lateUntil = r.world.Now().Add(3 * time.Second)
		}
		r.append(1, 100, 0)
		if r.idle(1500 * ms); c.caughtUp() || c.Stranded() == caught {
			t.Errorf("with the liars caught: %v, it has caught up: %v, and is stranded: %v", caught, c.caughtUp(), c.Stranded())
		}
	}
}

func TestAnEventThatOnlyALiarClaimsCostsItItsPlace(t *testing.T) {
	r := newRig(t, setup{})
	c := r.consume(1, 0)
	r.flow(50*ms, 0)
	head := lane.Head{End: c.next[0], Chain: c.cursor(0).verifier.Verified().Chain}
	invented := statetest.Event(0, "invented")
	entry := lane.Entry{Event: invented.Append(nil)}
	entry.Chain = head.Next(entry.Origin, new(lane.Leaf(new(entry.Event.Digest())))).Chain
	run := lane.Run{Lane: entry.Event.Lane(), Before: head, Entries: []lane.Entry{entry}}
	block := r.brokers[1].latest
	block.Height, block.Runs = block.Height+1, []lane.Run{run}
	r.brokers[1].feed.Publish(block)
	r.world.RunFor(3 * time.Second)
	c.mustAvoid(1)
}

func TestASourceThatIsAheadKeepsItsPlaceWhileOthersOweVerifiedEvents(t *testing.T) {
	r := newRig(t, setup{})
	r.brokers[5].process.Kill()
	r.brokers[6].process.Kill()
	c := r.consume(1, 0, 1)
	r.flow(100*ms, 0, 1)
	delay := func(d time.Duration, ids ...int) {
		for _, id := range ids {
			r.brokers[id].lateUntil = r.world.Now().Add(d)
		}
	}
	delay(3*time.Second, 0, 4)
	c.try(c.sources[0], heldUp)
	c.try(c.sources[4], heldUp)
	if r.flow(50*ms, 0); len(c.active) != 5 {
		t.Fatalf("the sources are %v", c.sourceIDs())
	}
	delay(3*time.Second, 2, 3)
	added := c.added()
	if r.flow(4*time.Second, 1); c.added() > added {
		t.Errorf("a source was dropped and taken again %d times", c.added()-added)
	}
	c.mustCatchUp(time.Second)
}

func TestADrippingSourceIsReplaced(t *testing.T) {
	r := newRig(t, setup{lies: map[wire.Seat]string{1: "drip", 3: "drip"}})
	c := r.consume(1, 0)
	r.flow(3*time.Second, 0)
	c.mustHaveWaitedAtMost(100 * ms)
	c.mustAvoid(1, 3)
	r.flow(time.Second, 0)
	c.mustHaveWaitedAtMost(10 * ms)
}

func TestDeadFrozenAndCutOffSourcesAreReplaced(t *testing.T) {
	faults := map[string]func(*broker){
		"killed":    func(b *broker) { b.process.Kill() },
		"frozen":    func(b *broker) { b.process.Freeze() },
		"unplugged": func(b *broker) { b.process.Machine.PowerLoss() },
		"cut off":   func(b *broker) { b.cutOff = true },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			bothCopies(t, func(t *testing.T, copies wire.Copies) {
				r := newRig(t, setup{copies: copies})
				c := r.consume(1, 0, 1)
				r.flow(200*ms, 0, 1)
				fault(r.brokers[1])
				fault(r.brokers[2])
				r.flow(time.Second, 0, 1)
				c.mustCatchUp(100 * ms)
				c.mustHaveWaitedAtMost(100 * ms)
				c.mustAvoid(1, 2)
			})
		})
	}
}

func TestSourcesThatAllKeepQuietAreFoundOutByHeight(t *testing.T) {
	r := newRig(t, setup{lies: map[wire.Seat]string{1: "withhold", 2: "withhold"}})
	c := r.consume(1, 0)
	r.idle(time.Second)
	r.brokers[3].cutOff = true
	r.append(1, 10, 0)
	r.idle(3 * time.Second)
	c.mustCatchUp(0)
	c.mustAvoid(1, 2, 3)
}

func TestIdleLanesAndStalledClustersCauseNoChurn(t *testing.T) {
	r := newRig(t, setup{})
	c := r.consume(1, 0)
	r.flow(100*ms, 0)
	r.idle(10 * time.Second)
	r.world.RunFor(10 * time.Second)
	c.delay = 0
	r.flow(100*ms, 0)
	c.mustHaveWaitedAtMost(10 * ms)
	if c.added() > 0 {
		t.Fatal("a spare was tried")
	}
}

func TestOnePauseOfABrokerMovesNobody(t *testing.T) {
	r := newRig(t, setup{})
	c := r.consume(1, 0)
	r.flow(200*ms, 0)
	r.brokers[2].process.Freeze()
	r.flow(80*ms, 0)
	r.brokers[2].process.Thaw()
	r.flow(time.Second, 0)
	c.mustAvoid(0, 4, 5, 6)
}

func TestTheNearestSourcesAreFoundAndKept(t *testing.T) {
	r := newRig(t, setup{})
	for id, latency := range []time.Duration{0, 32 * ms, 32 * ms, 20 * ms, 20 * ms, 0, 0} {
		r.brokers[id].process.Machine.Latency = latency
	}
	c := r.consume(1, 0)
	r.flow(time.Second, 0)
	c.mustAvoid(1, 2, 3, 4)
	// Two of them move away. If all did, none would be to blame.
	for id, latency := range []time.Duration{32 * ms, 0, 0, 20 * ms, 20 * ms, 32 * ms, 0} {
		r.brokers[id].process.Machine.Latency = latency
	}
	r.flow(6*time.Second, 0)
	r.idle(spellOver - 6*time.Second)
	r.flow(6*time.Second, 0)
	c.mustAvoid(0, 3, 4, 5)
	settled := c.added()
	if r.flow(2*time.Second, 0); c.added() != settled {
		t.Fatal("still trying spares")
	}
}

func TestWorkersSpreadEvenlyAsABrokerGoesAndComesBack(t *testing.T) {
	r := newRig(t, setup{})
	for id := range wire.WorkerID(70) {
		r.consume(id+1, uint32(id%16))
	}
	r.idle(2 * time.Second)
	if counts := r.loads(); slices.Min(counts) != 30 || slices.Max(counts) != 30 {
		t.Fatalf("at first, brokers have %v workers", counts)
	}
	r.brokers[0].feed.SetServing(false)
	r.idle(200 * ms)
	if counts := r.loads(); counts[0] != 0 || slices.Max(counts) > 42 {
		t.Fatalf("without one, brokers have %v workers", counts)
	}
	r.idle(10 * time.Second)
	r.brokers[0].feed.SetServing(true)
	r.idle(150 * time.Second)
	settled := r.loads()
	if slices.Min(settled) != 30 || slices.Max(settled) != 30 {
		t.Fatalf("with all back, brokers have %v workers", settled)
	}
	if r.idle(5 * time.Second); !slices.Equal(r.loads(), settled) {
		t.Fatalf("workers are still moving: %v, then %v", settled, r.loads())
	}
}

func TestEveryEventArrivesThroughRandomFaults(t *testing.T) {
	lies := []string{"forge", "reorder", "stale-ranges", "withhold", "deny-data", "withhold-vouchers", "drip", "vouch-for-anyone"}
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, setup{
				seed: seed, copies: wire.Copies(seed % 2), cacheBytes: 64 << 10 << (seed % 5), lanes: 1024,
				lies: map[wire.Seat]string{1: lies[seed/2%8], 3: lies[seed/3%8]},
			})
			consumers := []*consumer{r.consume(1, 0, 1), r.consume(2, 2), r.consume(0, lanesUpTo(1024)...)}
			random := r.world.Rand()
			for range 20 {
				b := r.brokers[random.IntN(brokers)]
				switch random.IntN(6) {
				case 0:
					b.process.Machine.Reset(0.7)
				case 1:
					b.process.Freeze()
					r.world.After(time.Duration(random.IntN(400))*ms, b.process.Thaw)
				case 2:
					b.gap = !b.gap
				case 3:
					b.process.Machine.Latency = time.Duration(random.IntN(40)) * ms
				case 4:
					r.append(2, 100_000, uint32(random.IntN(3)))
				case 5:
					r.lying = !r.lying
				}
				r.flow(50*ms, 0, 1, 2)
			}
			for _, b := range r.brokers {
				b.gap = false
			}
			r.idle(2 * time.Second)
			for _, c := range consumers {
				c.mustCatchUp(3 * time.Second)
			}
			r.idle(3 * time.Second)
			for _, c := range consumers {
				c.mustAvoid()
			}
		})
	}
}

func TestANewSourceSendsUncommittedEventsOnlyOnceACommitNeedsIt(t *testing.T) {
	bothCopies(t, func(t *testing.T, copies wire.Copies) {
		r := newRig(t, setup{copies: copies})
		c := r.consume(1, 0)
		c.vouching[0] = true // so that it does not commit
		r.flow(200*ms, 0)
		r.brokers[2].process.Kill()
		r.flow(50*ms, 0)
		newest := c.active[len(c.active)-1]
		if from := c.cursor(0).trackOf(newest).From(); from < 80 || c.next[0] != 100 {
			t.Fatalf("the new source began at %d, and the lane is at %d", from, c.next[0])
		}
		c.vouching[0] = false
		c.commit(0)
		c.mustCatchUp(40 * ms)
		c.mustAvoid(2)
	})
}

func TestWorkersComeBackToABrokerThatWasLateForAWhile(t *testing.T) {
	r := newRig(t, setup{})
	for id := range wire.WorkerID(35) {
		r.consume(id+1, 0)
	}
	r.flow(200*ms, 0)
	r.brokers[0].process.Freeze()
	r.flow(500*ms, 0)
	r.brokers[0].process.Thaw()
	if counts := r.loads(); counts[0] != 0 {
		t.Fatalf("with one frozen, brokers have %v workers", counts)
	}
	if r.idle(150 * time.Second); r.loads()[0] != 15 {
		t.Fatalf("150 s later, brokers have %v workers", r.loads())
	}
}

func TestSourcesThatSendABacklogOutOfStepBringNoSpare(t *testing.T) {
	r := newRig(t, setup{})
	for range 100 {
		r.append(1, 100_000, 0)
	}
	c := r.consume(1, 0)
	for c.next[0] == 0 {
		r.world.RunFor(ms)
	}
	for _, slow := range r.brokers[1:4] {
		slow.process.Freeze()
		r.idle(600 * ms)
		slow.process.Thaw()
		r.world.RunFor(2 * ms)
	}
	if c.mustCatchUp(time.Second); c.added() > 0 {
		t.Fatal("a spare was tried")
	}
}

func TestLiarsThatBeginToWithholdABacklogAreReplaced(t *testing.T) {
	r := newRig(t, setup{lies: map[wire.Seat]string{1: "withhold", 2: "withhold"}})
	r.lying = false
	for range 100 {
		r.append(1, 100_000, 0)
	}
	c := r.consume(1, 0)
	for c.next[0] == 0 {
		r.world.RunFor(ms)
	}
	r.lying = true
	c.mustCatchUp(flowingPatience + 500*ms)
	r.flow(time.Second, 0)
	c.mustAvoid(1, 2)
}

func TestANewOwnerThatStartsOnLiarsWaitsLittleForAQuietLaneOrALargeRun(t *testing.T) {
	for name, before := range map[string]func(*rig){
		"quiet": func(r *rig) { r.append(1, 100, 0); r.idle(2 * liveSpan); r.append(1, 100, 0) },
		"large": func(r *rig) { r.append(400, 1000, 0) },
	} {
		for id := range wire.WorkerID(brokers) {
			r := newRig(t, setup{seed: uint64(id), cacheBytes: 1, lies: map[wire.Seat]string{1: "withhold", 2: "withhold"}})
			before(r)
			c := r.consume(id + 1)
			r.world.RunFor(50 * ms)
			c.open(0, 0)
			if r.world.RunFor(60 * ms); c.next[0] == 0 {
				t.Errorf("%s: worker %d has had no event, with sources %v", name, id+1, c.sourceIDs())
			}
		}
	}
}

func TestTheFirstSourceToSendALaneOfABacklogKeepsItsPlace(t *testing.T) {
	r := newRig(t, setup{})
	for lane := range uint32(2) {
		for range 30 {
			r.append(1, 100_000, lane)
		}
		for _, b := range r.brokers[1:] {
			b.lateUntil = r.world.Now().Add(12 * time.Second)
		}
	}
	c := r.consume(brokers, 0, 1)
	r.idle(13 * time.Second)
	for change := range c.loop.Measures().Snapshot().Changes {
		if change.Reason == string(unconfirmed) {
			t.Error("it was dropped, with all that it had sent")
		}
	}
	r.flow(blockTime, 0) // at which the late brokers go on
	c.mustCatchUp(2 * time.Second)
}
