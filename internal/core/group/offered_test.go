package group

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// owe has some brokers state that they have yet to send the owners of some lanes what lies so far past the committed offsets.
func (c *crowd) owe(brokers []wire.MemberID, past uint64, owed func(number uint32, l *wire.GroupLaneState) bool) {
	debts := &wire.Debts{}
	for _, a := range c.actors {
		debt := &wire.Debt{Worker: a.id}
		for _, grant := range c.grants(a.client) {
			if l := c.lanes()[grant.Lane]; owed(grant.Lane, l) {
				debt.Lanes, debt.Offsets = append(debt.Lanes, grant.Lane), append(debt.Offsets, l.Committed+past)
			}
		}
		debts.Workers = append(debts.Workers, debt)
	}
	c.state(brokers, wire.Encode(debts))
}

func (c *crowd) state(brokers []wire.MemberID, debts []byte) {
	for _, broker := range brokers {
		if _, refusal := c.execute(c.broker(broker), &wire.GroupRequest{Op: &wire.GroupRequest_Silence{Silence: &wire.Silence{Time: c.env.Steady - int64(c.brokersTrail), Debts: debts}}}); refusal != nil {
			c.tb.Fatal(refusal)
		}
	}
}

// firstTaking runs, with statements twice a second, until a lane is asked back for stalling or the time is up.
func (c *crowd) firstTaking(within time.Duration, statements func()) (after time.Duration) {
	asked := func(l *wire.GroupLaneState) bool { return l.Moving == wire.Cause_CAUSE_STALL }
	for ; after < within && !slices.ContainsFunc(c.lanes(), asked); after += blockPeriod {
		if after%(500*time.Millisecond) == 0 {
			statements()
		}
		c.step()
	}
	return after
}

func ofMember(members ...uint32) func(uint32, *wire.GroupLaneState) bool {
	return func(_ uint32, l *wire.GroupLaneState) bool { return slices.Contains(members, l.Member) }
}

// Member 6 commits nothing, and the others keep up.
func TestALaneStaysOnlyIfAnHonestBrokerWithholdsItsNextEvent(t *testing.T) {
	t.Parallel()
	liars, three := []wire.MemberID{5, 6}, []wire.MemberID{0, 1, 2}
	for name, test := range map[string]struct {
		statements  func(*crowd)
		least, most time.Duration
	}{
		"no broker says anything":             {func(*crowd) {}, 5 * time.Second, 6500 * time.Millisecond},
		"f brokers owe it events":             {func(c *crowd) { c.owe(liars, 0, ofMember(6)) }, 5 * time.Second, 6500 * time.Millisecond},
		"f brokers owe every member events":   {func(c *crowd) { c.owe(liars, 0, ofMember(0, 1, 2, 3, 4, 5, 6)) }, 5 * time.Second, 6500 * time.Millisecond},
		"f+1 brokers owe it events":           {func(c *crowd) { c.owe(three, 0, ofMember(6)) }, 80 * time.Second, 90 * time.Second},
		"it has yet to commit what they sent": {func(c *crowd) { c.owe(three, 1, ofMember(6)) }, 5 * time.Second, 6500 * time.Millisecond},
		"one owes it, and others only f members": {func(c *crowd) {
			c.owe(three[:1], 0, ofMember(6))
			c.owe(three[1:], 1, ofMember(5, 6))
		}, 5 * time.Second, 6500 * time.Millisecond},
		"one owes it, and f others are short": {func(c *crowd) {
			c.owe(three[:1], 0, ofMember(6))
			c.owe(three[1:], 1, ofMember(0, 1, 2))
		}, 20 * time.Second, 45 * time.Second},
		"all are short, and it asks none": {func(c *crowd) { c.owe([]wire.MemberID{0, 1, 2, 3, 4}, 1, ofMember(0, 1, 2)) }, 5 * time.Second, 6500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newFleet(t, 64, 1, 1, 1, 1, 1, 1, 1)
			c.of(6)[0].habit = idle
			if after := c.firstTaking(2*time.Minute, func() { test.statements(c) }); after < test.least || after > test.most {
				t.Errorf("a lane was taken after %v", after)
			}
		})
	}
}

// Sources send member 6 an event a block in each lane, of which the last 20 are recent. A prompt owner is ahead of their statements.
func TestALaneThatTricklesStaysOnlyIfItsOwnerCommitsWhatItWasSent(t *testing.T) {
	t.Parallel()
	for trails, stays := range map[int64]bool{0: true, 15: true, 30: false, -5: true, -30: false} {
		c := newFleet(t, 64, 1, 1, 1, 1, 1, 1, 1)
		owner, from, began := c.of(6)[0], int64(c.ends[0]), c.env.Height
		sent := func() int64 { return from + int64(c.env.Height-began) }
		owner.habit = func(_ uint32, committed, end uint64) (uint64, bool) {
			return min(end, max(committed, uint64(sent()-trails))), true
		}
		after := c.firstTaking(time.Minute, func() {
			debt := &wire.Debt{Worker: owner.id}
			for _, grant := range c.grants(owner.client) {
				debt.Lanes, debt.Offsets, debt.Recent = append(debt.Lanes, grant.Lane), append(debt.Offsets, uint64(sent())), append(debt.Recent, 20)
			}
			c.state([]wire.MemberID{0, 1, 2}, wire.Encode(&wire.Debts{Workers: []*wire.Debt{debt}}))
		})
		if stays != (after == time.Minute) || !stays && after > 10*time.Second {
			t.Errorf("with commits %d behind the sources, a lane was taken after %v", trails, after)
		}
	}
}

// Two members have found a way to make honest brokers owe them events, and try what else they can.
func TestFalseDebtsCostOnlyTime(t *testing.T) {
	t.Parallel()
	for name, trick := range map[string]func(c *crowd, since time.Duration){
		"they commit nothing": func(*crowd, time.Duration) {},
		"they gain now and then": func(c *crowd, since time.Duration) {
			for _, a := range c.of(5, 6) {
				if a.habit = idle; since%(20*time.Second) > 15*time.Second {
					a.habit = atMost(4 * usualRate)
				}
			}
		},
		"they pass their lanes on": func(c *crowd, since time.Duration) {
			if a := c.of(5, 6)[0]; since > 0 && since%(30*time.Second) == 0 {
				c.bury(a)
				c.add(a.peer.Member, idle)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, since := newFleet(t, 28, 1, 1, 1, 1, 1, 1, 1), time.Duration(0)
			for _, a := range c.of(5, 6) {
				a.habit = idle
			}
			for ; since < 6*time.Minute; since += 500 * time.Millisecond {
				trick(c, since)
				c.owe([]wire.MemberID{0, 1, 2}, 0, ofMember(5, 6))
				if c.run(500 * time.Millisecond); c.worstLag() > 100*time.Second {
					t.Fatalf("after %v, an event has waited %v", since, c.worstLag())
				}
			}
		})
	}
}

func TestDebtsToMostMembersExcuseThemForGood(t *testing.T) {
	c := newFleet(t, 28, 1, 1, 1, 1, 1, 1, 1)
	for _, a := range c.of(0, 1, 2, 3, 4) {
		a.habit = idle
	}
	if after := c.firstTaking(4*time.Minute, func() { c.owe([]wire.MemberID{0, 1, 2}, 0, ofMember(0, 1, 2, 3, 4)) }); after < 4*time.Minute {
		t.Errorf("a lane was taken after %v", after)
	}
}

func TestALaneIsTakenSoonAfterItsEventsAreOfferedAgain(t *testing.T) {
	c := newFleet(t, 64, 1, 1, 1, 1, 1, 1, 1)
	c.of(6)[0].habit = idle
	c.firstTaking(time.Minute, func() { c.owe([]wire.MemberID{0, 1, 2}, 0, ofMember(6)) })
	c.state([]wire.MemberID{0, 1, 2}, nil)
	if after := c.firstTaking(time.Minute, func() {}); after < 5*time.Second || after > SilenceLifetime+6*time.Second {
		t.Errorf("a lane was taken after %v", after)
	}
}

func TestDebtsOfBrokersThatGoQuietCountOnlyAFewSecondsLonger(t *testing.T) {
	c := newFleet(t, 64, 1, 1, 1, 1, 1, 1, 1)
	c.of(6)[0].habit = idle
	c.firstTaking(time.Minute, func() { c.owe([]wire.MemberID{0, 1, 2}, 0, ofMember(6)) })
	if after := c.firstTaking(time.Minute, func() {}); after > SilenceLifetime+lastWordLasts+6*time.Second {
		t.Errorf("a lane was taken after %v", after)
	}
}

// Three brokers keep member 6 waiting, and are too busy to say so in good time.
func TestOverloadedBrokersDebtsCountThoughTheyComeLateOrSeldom(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		trail time.Duration
		every int // of the times at which a statement is due
	}{
		"they execute 5 s late":       {5 * time.Second, 1},
		"they each speak once in 5 s": {0, 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, due := newFleet(t, 64, 1, 1, 1, 1, 1, 1, 1), 0
			c.of(6)[0].habit, c.brokersTrail = idle, test.trail
			after := c.firstTaking(time.Minute, func() {
				for broker := range wire.MemberID(3) {
					if (due+3*int(broker))%test.every == 0 {
						c.owe([]wire.MemberID{broker}, 0, ofMember(6))
					}
				}
				due++
			})
			if after < time.Minute {
				t.Errorf("a lane was taken after %v", after)
			}
		})
	}
}

func TestOnlyDebtsMayBeStatedByAnOldBlock(t *testing.T) {
	c := newFleet(t, 4, 1, 1)
	for _, statement := range []*wire.Silence{
		{Time: c.env.Steady - int64(DebtsMayTrail)},
		{Time: c.env.Steady + 1},
		{Time: c.env.Steady - int64(SilenceLifetime), Workers: []uint64{c.actors[0].id}},
		{Time: c.env.Steady - int64(SilenceLifetime), Unheard: wire.PackIDs(c.actors[0].id)},
	} {
		if _, refusal := c.execute(c.broker(0), &wire.GroupRequest{Op: &wire.GroupRequest_Silence{Silence: statement}}); refusal == nil {
			t.Errorf("%v was taken", statement)
		}
	}
}

// Each worker has three sources, of which one sends a lane nothing for 15 s while others get all that they can handle.
func TestABacklogThatBrokersRationMovesNoLane(t *testing.T) {
	t.Parallel()
	for _, stated := range []bool{true, false} {
		c := newFleet(t, 256, 3, 3, 3, 3, 3, 3, 3)
		c.setHabit(stuck())
		c.run(time.Minute)
		began := c.env.Elapsed
		starved := func(lane uint32) bool { return (c.env.Elapsed-began)/int64(15*time.Second)%3 == int64(lane%3) }
		c.setHabit(func(lane uint32, committed, end uint64) (uint64, bool) {
			return atMost(uint64(6*usualRate*oneIf(!starved(lane))))(lane, committed, end)
		})
		after := c.firstTaking(45*time.Second, func() {
			for broker := range wire.MemberID(5 * oneIf(stated)) {
				c.owe([]wire.MemberID{broker}, 0, func(lane uint32, _ *wire.GroupLaneState) bool { return starved(lane) && lane%5 == uint32(broker) })
			}
		})
		if moved := after < 45*time.Second || c.moves(wire.Cause_CAUSE_STALL) > 0; moved == stated {
			t.Errorf("with statements %t, the first lane was taken after %v", stated, after)
		}
	}
}

// The busiest lanes are left long after most members have caught up.
func TestTheLastLanesOfABacklogStayWhileTheirOwnersGain(t *testing.T) {
	t.Parallel()
	for name, arriving := range map[string]bool{"under load": true, "on a quiet topic": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCrowd(newFixture(t, 128), 0, 1)
			c.rates[3], c.rates[4] = 3*usualRate, 3*usualRate
			if c.run(time.Minute); !arriving {
				clear(c.rates)
			}
			for i := range 14 {
				c.add(wire.MemberID(i%7), atMost(8*usualRate))
			}
			c.run(200 * time.Second)
			if taken := c.moves(wire.Cause_CAUSE_STALL); taken > 0 || len(c.describe().Penalties) > 0 || c.lateAt(0, 1, 2, 3, 4, 5, 6) > 0 {
				t.Errorf("%d lanes were taken, %d are late, and the penalties are %v", taken, c.lateAt(0, 1, 2, 3, 4, 5, 6), c.describe().Penalties)
			}
		})
	}
}

// As Kafka's consumers do, each worker finishes one lane before it begins the next. Some take three times as long as others.
func TestWorkersThatGoThroughABacklogLaneByLaneKeepTheirLanes(t *testing.T) {
	t.Parallel()
	for _, members := range []int{1, 2, 7} {
		c := newCrowd(newFixture(t, 128), 0, 1)
		c.run(10 * time.Second)
		clear(c.rates)
		c.run(10 * time.Second)
		workers := max(members, 2)
		for i := range workers {
			a := c.add(wire.MemberID(i%members), nil)
			speed := uint64(1+2*(i%2)) * 64 * usualRate / uint64(workers) / 2
			a.habit = func(lane uint32, committed, end uint64) (uint64, bool) {
				grants := c.grants(a.client)
				first := slices.IndexFunc(grants, func(g *wire.Grant) bool { return c.lanes()[g.Lane].Committed < c.ends[g.Lane] })
				return min(end, committed+speed*uint64(oneIf(first >= 0 && grants[first].Lane == lane))), true
			}
		}
		if after := c.firstTaking(2*time.Minute, func() {}); after < 2*time.Minute || c.lateAt(0, 1, 2, 3, 4, 5, 6) > 0 {
			t.Errorf("among %d members, a lane was taken after %v, and %d are late", members, after, c.lateAt(0, 1, 2, 3, 4, 5, 6))
		}
	}
}

func TestAStalledLaneWaitsOutNoHandoffDeadline(t *testing.T) {
	c := newFleet(t, 64, 1, 1, 1, 1, 1, 1, 1)
	c.of(6)[0].habit = idle
	c.firstTaking(time.Minute, func() {})
	if c.run(time.Duration(c.config().StallAge) / 5); c.held(6) > 0 {
		t.Errorf("it still has %d lanes", c.held(6))
	}
}

func TestOneLateLaneIsForgivenAndASecondIsNot(t *testing.T) {
	c := newFleet(t, 64, 1, 1, 1, 1, 1, 1, 1)
	owner := c.of(6)[0]
	for _, want := range []int{0, 1} {
		owner.habit = stuck(c.grants(owner.client)[0].Lane)
		if c.run(20 * time.Second); len(c.describe().Penalties) != want {
			t.Fatalf("the penalties are %v, and should be %d", c.describe().Penalties, want)
		}
	}
}

func TestAHungWorkerLosesItsLanesToItsColleagues(t *testing.T) {
	t.Parallel()
	for lanes, workers := range map[int]int{3: 2, 16: 2, 40: 5} {
		t.Run(fmt.Sprint(lanes, " lanes"), func(t *testing.T) {
			t.Parallel()
			c := newFleet(t, lanes, workers)
			hung, stallAge := c.actors[0], time.Duration(c.config().StallAge)
			hung.habit = stuck()
			if c.run(2*stallAge + 3*time.Second); len(c.grants(hung.client)) > 0 || c.timely() < 1 {
				t.Fatalf("it has %v, and %.2f of lanes are on time", c.grants(hung.client), c.timely())
			}
			for range time.Minute / blockPeriod {
				if c.step(); len(c.grants(hung.client)) > 2 || c.worstLag() > 3*stallAge {
					t.Fatalf("it has %v again, and an event has waited %v", c.grants(hung.client), c.worstLag())
				}
			}
			hung.habit = honest
			if c.run(8 * time.Minute); len(c.grants(hung.client)) < lanes/workers || len(c.describe().Penalties) > 0 {
				t.Errorf("once it is well it has %v, and the penalties are %v", c.grants(hung.client), c.describe().Penalties)
			}
		})
	}
}

// The colleague goes round its lanes in 6 s, so it is always late with most of them.
func TestAHungWorkerLosesItsLanesToAColleagueThatIsLateButAdvances(t *testing.T) {
	t.Parallel()
	c := newFleet(t, 60, 2)
	c.setHabit(func(lane uint32, committed, end uint64) (uint64, bool) {
		if c.env.Height/2%30 == uint64(lane/2) {
			return end, true
		}
		return committed, true
	})
	c.run(20 * time.Second)
	hung := c.actors[0]
	hung.habit = stuck()
	if c.run(3 * time.Duration(c.config().StallAge)); len(c.grants(hung.client)) > 0 {
		t.Errorf("it still has %d lanes", len(c.grants(hung.client)))
	}
}

// Each call takes 0.8 s, and so the speed that a worker states is what its few lanes get.
func TestAWorkerWithLongCallsRegainsItsLanesAfterAStall(t *testing.T) {
	t.Parallel()
	c := newFleet(t, 64, 2)
	stalled := c.actors[0]
	stalled.habit = stuck()
	if c.run(15 * time.Second); len(c.grants(stalled.client)) > 0 {
		t.Fatal("it kept a lane")
	}
	for _, a := range c.actors {
		a.habit = c.inCalls(800*time.Millisecond, 100*usualRate)
	}
	for range 2 * 60 {
		c.stateSpeeds(128)
		stalled.pace = wire.Encode(&wire.Pace{Speed: uint64(1+len(c.grants(stalled.client))) * usualRate * perLane})
		c.run(time.Second)
	}
	c.wantEven()
}

// The owner's backlog is nobody's fault, and a member that has yet to get a lane does not show otherwise.
func TestAJoinInABurstTakesNoLaneFromTheOwner(t *testing.T) {
	t.Parallel()
	for joins := time.Second; joins < 4*time.Second; joins += 300 * time.Millisecond {
		c := newFleet(t, 8, 1)
		clear(c.rates)
		c.actors[0].habit = c.inCalls(2*time.Second, 125)
		for number := range c.ends {
			c.ends[number] += 3750
		}
		c.run(joins)
		c.add(1, c.inCalls(2*time.Second, 250))
		if c.run(time.Minute); c.moves(wire.Cause_CAUSE_STALL)+c.moves(wire.Cause_CAUSE_DEADLINE) > 0 {
			t.Errorf("after a join at %v, lanes were taken", joins)
		}
	}
}

func TestAGroupOfOneMemberMovesNothingForALongCallOrAnOutageOfAllItsWorkers(t *testing.T) {
	for name, h := range map[string]habit{"a long call": stuck(3), "an outage": stuck(), "overload": atMost(usualRate)} {
		c := newFleet(t, 16, 3)
		c.setHabit(h)
		if after := c.firstTaking(35*time.Second, func() {}); after < 35*time.Second {
			t.Errorf("in %s, a lane was taken after %v", name, after)
		}
	}
}

func TestWorkersOfOneMemberThatComeBackOneByOneKeepTheirLanes(t *testing.T) {
	c := newFleet(t, 16, 3)
	c.setHabit(stuck())
	c.run(time.Minute)
	for _, a := range c.actors {
		a.habit = honest
		c.run(2 * time.Second)
	}
	if taken := c.moves(wire.Cause_CAUSE_STALL) + c.moves(wire.Cause_CAUSE_DEADLINE); taken > 0 {
		t.Errorf("%d lanes were taken", taken)
	}
}

func TestDebtsLeaveNothingBehindAndCountForNothingBeforeTheSeventhRules(t *testing.T) {
	for _, rules := range []identity.Rules{identity.SixthRules, identity.SeventhRules} {
		c := fleetOf(newFixture(t, 16, func(c *wire.Cluster) { c.Rules = uint32(rules) }), 1, 1, 1, 1, 1, 1, 1)
		before := c.groups.Snapshot()
		c.owe([]wire.MemberID{0, 1, 2}, 0, ofMember(0, 1, 2, 3))
		if same := proto.Equal(before, c.groups.Snapshot()); same != (rules < identity.SeventhRules) {
			t.Errorf("under rules %d, the state is the same: %t", rules, same)
		}
		c.state([]wire.MemberID{0, 1, 2}, nil)
		c.run(SilenceLifetime + time.Second)
		g := c.groups.Snapshot().Groups[0]
		if len(g.ShortUntil)+len(g.LastWords) > 0 || slices.ContainsFunc(g.Lanes, func(l *wire.GroupLaneState) bool { return l.Clock != nil || len(l.OwedUntil) > 0 }) {
			t.Errorf("under rules %d, the state is %v", rules, g)
		}
	}
}

func TestMalformedDebtsChangeNothing(t *testing.T) {
	c := newFleet(t, 4, 1, 1)
	owner, other := c.actors[0], c.actors[1]
	lane := c.grants(owner.client)[0].Lane
	at, before := c.lanes()[lane].Committed, c.groups.Snapshot()
	for _, debt := range []*wire.Debt{
		{Worker: other.id, Lanes: []uint32{lane}, Offsets: []uint64{at}},
		{Worker: 99, Lanes: []uint32{lane}, Offsets: []uint64{at}},
		{Worker: owner.id, Lanes: []uint32{4}, Offsets: []uint64{at}},
		{Worker: owner.id, Lanes: []uint32{lane, lane}, Offsets: []uint64{at}},
		{Worker: owner.id, Lanes: slices.Repeat([]uint32{lane}, MaxDebts+1), Offsets: slices.Repeat([]uint64{at}, MaxDebts+1)},
	} {
		c.state([]wire.MemberID{0}, wire.Encode(&wire.Debts{Workers: []*wire.Debt{debt}}))
	}
	if c.state([]wire.MemberID{0}, []byte{0x0a, 0x7f}); !proto.Equal(before, c.groups.Snapshot()) {
		t.Error("the state has changed")
	}
}

// Lanes that are late at the vote have clocks from then on, and nobody answers at once for all their age.
func TestTheUpgradeTakesNoLaneAtOnce(t *testing.T) {
	c := fleetOf(newFixture(t, 64, underSixthRules), 1, 1, 1, 1, 1, 1, 1)
	c.setHabit(stuck(3))
	c.run(20 * time.Second)
	c.change(func(c *wire.Cluster) { c.Rules = uint32(identity.SeventhRules) })
	if after := c.firstTaking(time.Minute, func() {}); after < 2*time.Second || after > 4*time.Second {
		t.Errorf("the lane was taken after %v", after)
	}
}

func TestALaneIsAwaitedOnlyWhileItsNextEventIsOwed(t *testing.T) {
	t.Parallel()
	for _, ahead := range []uint64{0, 1000} {
		c := newCrowd(newFixture(t, 8), 7, 1)
		c.run(5 * time.Second)
		for number := range c.ends {
			c.ends[number] += 2000
		}
		c.owe([]wire.MemberID{0}, ahead, func(uint32, *wire.GroupLaneState) bool { return true })
		served := c.groups.Commits(c.env)[0].Served
		if len(served) == 0 || slices.ContainsFunc(served, func(l ServedLane) bool { return (l.Awaited != nil) != (ahead == 0) }) {
			t.Errorf("with debts %d past the commits, the lanes are %v", ahead, served)
		}
	}
}
