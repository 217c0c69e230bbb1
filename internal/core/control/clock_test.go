package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const day = 24 * time.Hour

var steps = []time.Duration{time.Hour, -time.Hour, 400 * day, -400 * day}

// run decides a block every 100 ms.
func run(c *controltest.Chain, d time.Duration) (last *control.Decided) {
	for range d / (100 * time.Millisecond) {
		c.Advance(100 * time.Millisecond)
		last = c.Decide(nil)
	}
	return last
}

// lasting returns a credential that is valid for a time either side of now.
func lasting(t *testing.T, c *controltest.Chain, roles identity.Roles, d time.Duration) *identity.Credential {
	t.Helper()
	old := c.Keys.Credential(1, roles)
	peer := old.Peer
	peer.NotBefore, peer.NotAfter = c.Now-int64(d), c.Now+int64(d)
	der, err := c.Keys.Authority(1).Issue(peer)
	if err != nil {
		t.Fatal(err)
	}
	credential, err := identity.NewCredential(c.Keys.Cluster, 1, der, old.Signer)
	if err != nil {
		t.Fatal(err)
	}
	return credential
}

func TestAStepOfEveryClockEndsNothing(t *testing.T) {
	for _, step := range steps {
		t.Run(step.String(), func(t *testing.T) {
			c := newChain()
			relay, proposer := lasting(t, c, identity.Relay, time.Minute), lasting(t, c, identity.Admin, time.Minute)
			executed, waiting := c.Ping(admin(c, 0)), c.Ping(relay)
			before := c.Decide(nil, c.OpenStream(relay, "relay:2"), c.Propose(proposer, addTopic), executed)

			c.Skew = int64(step)
			if during := run(c, 2*time.Second); during.Time != c.Now+c.Skew {
				t.Errorf("block time is %v from every clock", time.Duration(during.Time-c.Now-c.Skew))
			}
			c.State.Apply(c.Block(c.Reports(), c.Sign(admin(c, 0), &wire.Request{Op: &wire.Request_Withdraw{}})))
			restart(t, c)
			c.Skew = 0
			after := run(c, time.Second)

			if elapsed := time.Duration(after.Elapsed - before.Elapsed); after.Time != c.Now || elapsed != 3*time.Second {
				t.Errorf("block time is %v off, and 3 s count as %v", time.Duration(after.Time-c.Now), elapsed)
			}
			if after.Streams.Closed(2) || len(proposals(c)) != 1 {
				t.Errorf("streams are %v, and proposals %v", slices.Collect(after.Streams.All()), proposals(c))
			}
			if c.State.Check(c.Block(c.Reports(), executed)) == nil {
				t.Error("a request can execute twice")
			}
			if refusal := do(c, waiting).Refusal; refusal != nil {
				t.Error(refusal)
			}
		})
	}
}

func TestACertificateThatExpiresInAnOutageLosesItsStream(t *testing.T) {
	for _, outage := range []time.Duration{20 * time.Second, 400 * day} {
		c := newChain()
		relay := lasting(t, c, identity.Relay, outage/2)
		do(c, c.OpenStream(relay, "relay:2"))
		c.Advance(outage)
		c.Decide(nil)
		wantUnwelcome(t, c, c.Ping(relay))
		if outage > day { // stands for a day of blocks
			snapshot := c.State.Snapshot()
			snapshot.Clock.AgreedAt -= int64(day)
			var err error
			if c.State, err = control.Restore(c.Keys.Cluster, snapshot); err != nil {
				t.Fatal(err)
			}
		}
		if streams := run(c, 5*time.Second).Streams; !streams.Closed(2) || streams.Closed(1) {
			t.Errorf("after an outage of %v, streams are %v", outage, slices.Collect(streams.All()))
		}
	}
}

func TestTwoLiarsAndTwoWrongClocksDoNotMoveBlockTime(t *testing.T) {
	for _, step := range steps {
		c := newChain()
		c.Advance(time.Second / 2)
		right := c.Report(0)
		c.Skew = int64(step)
		if got := c.State.Apply(c.Block(append(c.Reports()[1:], right))); got.Time != c.Now {
			t.Errorf("four clocks %v off moved block time by %v", step, time.Duration(got.Time-c.Now))
		}
	}
}

func TestALeaderOwesACorrectionAndCannotUndoIt(t *testing.T) {
	for _, step := range steps {
		c := newChain()
		c.Skew = int64(step)
		c.Decide(nil)
		wrong := c.Reports()
		c.Skew = 0
		pool := poolOf(c.Reports()...)
		due := pool.Due(c.State)
		if c.State.Apply(c.Block(wrong)); due == nil || due.Met(c.State) {
			t.Fatalf("with block time %v off, due is %v", step, due)
		}
		if lead(t, c, pool); !due.Met(c.State) {
			t.Error("an honest leader did not meet it")
		}
		restart(t, c)
		if got := c.State.Apply(c.Block(wrong)); got.Time != c.Now {
			t.Errorf("old reports moved block time by %v", time.Duration(got.Time-c.Now))
		}
	}
}

func TestBlockTimeStandsStillRatherThanFallALittle(t *testing.T) {
	c := newChain()
	before := c.State.Time()
	c.Skew = -int64(time.Second / 2)
	if got := run(c, 300*time.Millisecond); got.Time != before {
		t.Errorf("block time moved by %v", time.Duration(got.Time-before))
	}
	if got := run(c, time.Second); got.Time != c.Now+c.Skew || len(got.Steps) > 0 {
		t.Errorf("block time is %v off, after the steps %v", time.Duration(got.Time-c.Now-c.Skew), got.Steps)
	}
}

// The leader picks any reports that count, as often as it likes, while calendars step and
// brokers restart. Two liars say what suits it.
func TestElapsedTimeNeverGainsOnRealTime(t *testing.T) {
	base := newChain()
	rapid.Check(t, func(t *rapid.T) {
		c := *base
		restart(t, &c)
		var now, least time.Duration // least is the lowest that elapsed less real time has been
		var signed []*control.Report
		stopwatches, began := make([]control.Stopwatch, 5), c.State.Elapsed()
		for i := range stopwatches {
			stopwatches[i] = stopwatches[i].After(c.State, now)
		}
		for range 60 {
			now += rapid.SampledFrom([]time.Duration{0, 0, 100 * time.Millisecond, 900 * time.Millisecond, time.Minute}).Draw(t, "pause")
			for broker := range wire.MemberID(7) {
				body := &wire.Report{Height: c.State.Height(), Clock: rapid.Int64().Draw(t, "calendar"), Steady: c.State.Steady() + int64(day)}
				if broker < 5 {
					body.Steady = stopwatches[broker].Read(now, body.Clock)
				}
				signed = append(signed, control.SignReport(c.Keys.Cluster, c.Keys.Notary(wire.Seat(broker)), body))
			}
			from := 7 * rapid.IntRange(0, len(signed)/7-1).Draw(t, "reports")
			before := c.State.Elapsed()
			for range rapid.IntRange(0, 3).Draw(t, "blocks") {
				c.State.Apply(c.Block(signed[from : from+7]))
				for i := range stopwatches {
					stopwatches[i] = stopwatches[i].After(c.State, now)
				}
			}
			restarted := rapid.IntRange(0, 4).Draw(t, "restarted")
			stopwatches[restarted] = control.Stopwatch{}.After(c.State, now)

			least = min(least, time.Duration(before-began)-now)
			if gain := time.Duration(c.State.Elapsed()-began) - now - least; gain > time.Second {
				t.Fatalf("elapsed time gained %v", gain)
			}
		}
	})
}

func TestTimeThatJumpedUnderTheFirstRulesComesRightAfterTheSwitch(t *testing.T) {
	c := newChain(func(c *wire.Cluster) { c.Rules = 0 })
	current := lasting(t, c, identity.Relay, time.Hour)
	c.Skew = int64(400 * day)
	jumped := c.Decide(nil)
	c.Skew = 0
	if stuck := run(c, 2*time.Second); stuck.Time != jumped.Time || stuck.Elapsed != jumped.Elapsed {
		t.Fatal("the first rules have changed")
	}
	full := c.State.Snapshot() // as after some minutes of load, since no id expires
	full.Used = append(full.Used, &wire.UsedRequests{Second: jumped.Time/int64(time.Second) + 1, Ids: make([]byte, 16<<17)})
	var err error
	if c.State, err = control.Restore(c.Keys.Cluster, full); err != nil {
		t.Fatal(err)
	}
	executed := c.Ping(admin(c, 0))
	switched := c.Decide(nil, append(c.Change(func(c *wire.Cluster) { c.Rules = 2 }), executed)...)
	if switched.Cluster.Rules() != 2 {
		t.Fatalf("the proposal got %v", switched.Results)
	}
	restart(t, c)

	since := c.Now + int64(time.Second)
	after := run(c, 2*time.Second)
	if elapsed := time.Duration(after.Elapsed - switched.Elapsed); after.Time != c.Now || after.Settled != c.Now || elapsed != 2*time.Second {
		t.Errorf("block time is %v off, and 2 s count as %v", time.Duration(after.Time-c.Now), elapsed)
	}
	if c.State.Check(c.Block(c.Reports(), executed)) == nil {
		t.Error("a request of before the switch can execute again")
	}
	if refusal := do(c, c.Ping(current)).Refusal; refusal != nil {
		t.Error(refusal)
	}
	if is := after.Steps.Since(since); is(jumped.Height, jumped.Time) || !is(after.Height, after.Time) {
		t.Errorf("a look-up by time is misled by the steps %v", after.Steps)
	}
}

func TestALookUpByTimeSkipsNothingAndIgnoresAPastStep(t *testing.T) {
	for _, step := range steps {
		t.Run(step.String(), func(t *testing.T) {
			c := newChain()
			var blocks []*control.Decided
			var moments []int64
			for _, skew := range []time.Duration{0, step, 0} {
				c.Skew = int64(skew)
				for range 10 {
					blocks, moments = append(blocks, run(c, 100*time.Millisecond)), append(moments, c.Now)
				}
			}
			for i, moment := range moments {
				since := blocks[len(blocks)-1].Steps.Since(moment)
				var got string
				for _, b := range blocks {
					got += fmt.Sprint(since(b.Height, b.Time))[:1]
				}
				first := slices.Index([]byte(got), 't')
				wrong := i >= 10 && i < 20 // the moment has no block of its own, so the answer may be early
				if slices.Contains([]byte(got[max(first, 0):]), 'f') || first > i || first < i && !wrong {
					t.Errorf("since block %d: %s", i, got)
				}
			}
		})
	}
}

func TestALookUpByTimeIgnoresClocksThatWereAheadAtTheFounding(t *testing.T) {
	for _, founding := range []identity.Rules{identity.FifthRules, identity.NewestRules} {
		c := newChain(func(c *wire.Cluster) { c.Rules = uint32(founding) })
		run(c, time.Second)
		c.Skew = -int64(time.Hour) // they are put right
		before := run(c, time.Second)
		if founding != identity.NewestRules {
			c.Decide(nil, c.Change(func(c *wire.Cluster) { c.Rules = uint32(identity.NewestRules) })...)
		}
		restart(t, c)
		after := run(c, time.Second)
		if is := after.Steps.Since(after.Time); is(before.Height, before.Time) || !is(after.Height, after.Time) {
			t.Errorf("founded under rules %d, a look-up is misled by the steps %v", founding, after.Steps)
		}
	}
}

// The stopwatches have stopped while the leader waited, and the liars say that no time has passed.
func TestALateLeaderAndLiarsCannotDateABlockBeforeItsHonestReports(t *testing.T) {
	c := newChain()
	c.Decide(nil)
	old := c.Reports()
	c.Advance(1900 * time.Millisecond)
	if got := c.State.Apply(c.Block(append(c.Reports()[:3], old[3:]...))); got.Time != c.Now {
		t.Errorf("the block is dated %v before them", time.Duration(c.Now-got.Time))
	}
}

// A broker that restarts has a stopwatch that is behind, so one block's step can be longer than the time that passed.
func TestWithRightClocksABlockIsDatedWhenItsReportsWereMade(t *testing.T) {
	base := newChain()
	rapid.Check(t, func(t *rapid.T) {
		c := *base
		restart(t, &c)
		var now time.Duration
		stopwatches := slices.Repeat([]control.Stopwatch{control.Stopwatch{}.After(c.State, now)}, 7)
		for range 20 {
			now += time.Duration(rapid.IntRange(1, 900).Draw(t, "pause")) * time.Millisecond
			var reports []*control.Report
			for _, broker := range rapid.Permutation([]wire.Seat{0, 1, 2, 3, 4, 5, 6}).Draw(t, "reporters")[:5] {
				if rapid.Bool().Draw(t, "restarted") {
					stopwatches[broker] = control.Stopwatch{}.After(c.State, now)
				}
				body := &wire.Report{Height: c.State.Height(), Clock: c.Now + int64(now), Steady: stopwatches[broker].Read(now, 0)}
				reports = append(reports, control.SignReport(c.Keys.Cluster, c.Keys.Notary(broker), body))
			}
			if late := time.Duration(c.State.Apply(c.Block(reports)).Time-c.Now) - now; late != 0 {
				t.Fatalf("the block is dated %v late", late)
			}
			for i := range stopwatches {
				stopwatches[i] = stopwatches[i].After(c.State, now)
			}
		}
	})
}

func TestLiarsAndOneFastClockCannotGoOnPushingBlockTime(t *testing.T) {
	c := newChain()
	for ahead := range time.Duration(60) {
		c.Skew = 0
		c.Advance(100 * time.Millisecond)
		right, before := c.Reports()[:2], c.State.Time()
		c.Skew = int64(ahead * 200 * time.Millisecond)
		got := c.State.Apply(c.Block(append(right, c.Reports()[2:]...)))
		if restart(t, c); got.Time < before || got.Time-c.Now > int64(time.Second) {
			t.Fatalf("block time moved by %v, and is %v ahead", time.Duration(got.Time-before), time.Duration(got.Time-c.Now))
		}
	}
}

// afterAnOutage wants a true date from a quorum of which one clock is slow, a minute after the last block.
func afterAnOutage(t *testing.T, slow time.Duration, reports func(*controltest.Chain) []*control.Report) {
	c := newChain()
	c.Advance(time.Minute)
	right := reports(c)[1:]
	c.Skew = -int64(slow)
	if got := c.State.Apply(c.Block(append(right, c.Report(0)))); got.Time != c.Now {
		t.Errorf("the block is dated %v early", time.Duration(c.Now-got.Time))
	}
}

func TestAClockThatIsBehindTheLastBlockHoldsNoDateBack(t *testing.T) {
	afterAnOutage(t, time.Hour, func(c *controltest.Chain) []*control.Report { return c.Reports() })
}

// sureReports are those of a quorum who have heard that most calendars agree with theirs.
func sureReports(c *controltest.Chain) (reports []*control.Report) {
	for _, r := range c.Reports() {
		r.Body.SureOfClock = true
		reports = append(reports, control.SignReport(c.Keys.Cluster, c.Keys.Notary(r.Broker()), r.Body))
	}
	return reports
}

func TestAClockThatIsSlowByLessThanAnOutageHoldsNoDateBack(t *testing.T) {
	afterAnOutage(t, 30*time.Second, sureReports)
}

func TestLiarsThatSeemBothBehindAndAheadCountOnce(t *testing.T) {
	c := newChain()
	reports := []*control.Report{c.Report(0)}
	c.Skew = int64(time.Hour)
	reports = append(reports, c.Reports()[1:]...)
	c.Skew = -int64(time.Hour)
	if got := c.State.Apply(c.Block(append(reports, c.Report(1), c.Report(2)))); got.Time != c.Now {
		t.Errorf("block time moved by %v", time.Duration(got.Time-c.Now))
	}
}

// The leader fills the block with reports from before the outage, and so do the liars.
func TestALyingLeaderCannotDateABlockBeforeAnOutage(t *testing.T) {
	for fresh, moves := range map[int]bool{2: false, 3: true} {
		c := newChain()
		old := c.Reports()
		c.Advance(time.Minute)
		if got := c.State.Apply(c.Block(append(sureReports(c)[:fresh], old[fresh:]...))); (got.Time == c.Now) != moves {
			t.Errorf("with %d brokers sure of the time, the block is dated %v early", fresh, time.Duration(c.Now-got.Time))
		}
	}
}

func TestASureReportCountsNoMoreUnderTheFifthRulesThanItDoesForTheirRelease(t *testing.T) {
	if c := newChain(func(c *wire.Cluster) { c.Rules = uint32(identity.FifthRules) }); c.State.Counts(sureReports(c)[0]) {
		t.Error("it counts")
	}
}
