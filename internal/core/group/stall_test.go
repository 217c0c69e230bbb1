package group

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// An attack is what members 5 and 6 do before each block.
type attack func(c *crowd, since time.Duration)

func occupy(workers int, h habit) attack {
	return func(c *crowd, since time.Duration) {
		for i := 0; since == 0 && i < 2*workers; i++ {
			c.add(wire.MemberID(5+i%2), h)
		}
	}
}

// flap joins perBlock workers in each block, and kills each after a while.
func flap(perBlock int, stay time.Duration, h habit) attack {
	joined := map[time.Duration][]*actor{}
	return func(c *crowd, since time.Duration) {
		for i := range perBlock {
			if a := c.add(wire.MemberID(5+i%2), h); a != nil {
				joined[since] = append(joined[since], a)
			}
		}
		for _, a := range joined[since-stay] {
			c.expire(a.client)
		}
	}
}

// trickle keeps a few workers, each of which leaves just before its lanes count as stalled.
func trickle() attack {
	joined := map[time.Duration]*actor{}
	return func(c *crowd, since time.Duration) {
		if since%time.Second == 0 {
			joined[since] = c.add(wire.MemberID(5+since/time.Second%2), idle)
		}
		if a := joined[since-4*time.Second]; a != nil {
			c.expire(a.client)
		}
	}
}

// relay has old, well-behaved workers wait in line, so that the two members can pass
// stalled lanes back and forth.
func relay(c *crowd, since time.Duration) {
	const wave = 226
	if since == 0 {
		for i := range 24 * wave {
			c.add(wire.MemberID(5+i/wave%2), honest)
		}
		c.run(time.Duration(shortSession))
	}
	for _, a := range c.actors {
		if a.peer.Member < 5 {
			continue
		}
		if a.habit = idle; since > 0 && since%(4*time.Second) == 0 && len(c.grants(a.client)) > 0 {
			c.expire(a.client)
		}
	}
}

func TestLanesAreOnTimeSoonAfterAnAttackAndStaySo(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	for name, attack := range map[string]attack{
		"a few idle workers":           occupy(2, idle),
		"a fair share idle":            occupy(12, idle),
		"a fair share dripping":        occupy(12, drips),
		"most workers idle":            occupy(500, idle),
		"idle, but quick to obey":      occupy(12, func(_ uint32, committed, _ uint64) (uint64, bool) { return committed, true }),
		"fast flapping":                flap(10, 500*time.Millisecond, idle),
		"leaving before the age":       flap(2, 4*time.Second, drips),
		"slow flapping":                flap(2, 25*time.Second, idle),
		"flapping under the limit":     trickle(),
		"passing lanes back and forth": relay,
		"at half pace":                 occupy(12, atMost(usualRate)),
		"one lane kept, one not": occupy(12, func(lane uint32, committed, end uint64) (uint64, bool) {
			return []uint64{committed, end}[lane%2], false
		}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCrowd(newFixture(t, 256), 30, 5)
			var lastBad time.Duration
			worst, longest := 1.0, 3*time.Duration(c.config().StallAge)
			if name == "flapping under the limit" {
				longest = time.Duration(c.config().StallAge)
			}
			for since := time.Duration(0); since < 90*time.Second; since += blockPeriod {
				attack(c, since)
				c.step()
				if worst = min(worst, c.timely()); c.timely() < 0.95 {
					lastBad = since
				}
				if lag := c.worstLag(); lag > longest {
					t.Fatalf("after %v, an event has waited %v", since, lag)
				}
			}
			t.Logf("%.0f%% on time at worst, and under 95%% until %v", 100*worst, lastBad)
			limit := 15 * time.Second
			if name == "one lane kept, one not" { // the second member stalls only what is taken from the first
				limit *= 2
			}
			if name == "flapping under the limit" { // no lane gets overdue, so only their flaps hold them back
				limit = 21 * time.Second
			}
			if lastBad > limit {
				t.Errorf("that is more than %v", limit)
			}
			if i := slices.IndexFunc(c.describe().Penalties, func(p *wire.GroupPenaltyInfo) bool { return p.Member < 5 }); i >= 0 {
				t.Errorf("an honest member has %v", c.describe().Penalties[i])
			}
		})
	}
}

func TestStalledLanesAreTakenThoughEveryHonestWorkerIsBehindToo(t *testing.T) {
	t.Parallel()
	for name, attack := range map[string]attack{"idle": occupy(12, idle), "dripping": occupy(12, drips), "most workers idle": occupy(500, idle)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCrowd(newFixture(t, 256), 30, 5)
			c.setHabit(atMost(usualRate)) // half of what comes between commits
			c.run(20 * time.Second)
			attack(c, 0)
			var lastBad time.Duration
			for since := time.Duration(0); since < 90*time.Second; since += blockPeriod {
				if c.step(); quorum.Count(c.lanes(), func(l *wire.GroupLaneState) bool { return l.Member >= 5 }) > 256/20 {
					lastBad = since
				}
			}
			if t.Logf("they held over 5%% of lanes until %v", lastBad); lastBad > 30*time.Second {
				t.Error("that is more than 30 s")
			}
			if i := slices.IndexFunc(c.describe().Penalties, func(p *wire.GroupPenaltyInfo) bool { return p.Member < 5 }); i >= 0 {
				t.Errorf("an honest member has %v", c.describe().Penalties[i])
			}
		})
	}
}

func TestAnOwnerThatCatchesUpNowAndThenKeepsItsLanesOnlyWithinTheStallAge(t *testing.T) {
	for beyond, keeps := range map[time.Duration]bool{-500 * time.Millisecond: true, 1200 * time.Millisecond: false} {
		c := newCrowd(newFixture(t, 64), 6, 6)
		laggard := c.add(6, honest)
		for range 4 {
			c.run(2 * blockPeriod)
			laggard.habit = idle
			c.run(time.Duration(c.config().StallAge) + beyond - 2*blockPeriod)
			laggard.habit = honest
		}
		if taken := c.moves(wire.Cause_CAUSE_STALL); (taken == 0) != keeps {
			t.Errorf("catching up %v past the stall age, it had %d lanes taken", beyond, taken)
		}
	}
}

func TestAMemberThatIsHeldBackShows(t *testing.T) {
	c := newCrowd(newFixture(t, 16), 3, 3)
	c.add(6, idle)
	for c.moves(wire.Cause_CAUSE_DEADLINE) == 0 {
		c.step()
	}
	if penalties := c.describe().Penalties; len(penalties) != 1 || penalties[0].Member != 6 || penalties[0].Offence == wire.Offence_OFFENCE_NONE || penalties[0].Reason != "" {
		t.Errorf("penalties are %v", penalties)
	}
}

func TestALoneMembersWorkersShareEvenlyWhateverItsStanding(t *testing.T) {
	c := newCrowd(newFixture(t, 16), 1, 1)
	for range 2 * flapsPerMinute {
		c.expire(c.join(0))
		c.run(time.Second)
	}
	second := c.add(0, honest)
	if c.run(time.Second); len(c.describe().Penalties) != 1 || len(c.grants(second.client)) != 8 {
		t.Errorf("with penalties %v, its second worker has %v", c.describe().Penalties, c.grants(second.client))
	}
}

func TestAStallerStaysHeldBackUntilAMinuteAfterItMendsItsWays(t *testing.T) {
	c := newCrowd(newFixture(t, 16), 4, 4)
	staller := c.add(6, idle)
	c.run(3 * time.Minute)
	penalties := c.describe().Penalties
	if len(penalties) != 1 || penalties[0].Member != 6 || penalties[0].Lanes > 1 || penalties[0].Offence == wire.Offence_OFFENCE_NONE || penalties[0].Reason != "" {
		t.Fatalf("penalties are %v", penalties)
	}
	staller.habit = honest
	c.run(61 * time.Second)
	if penalties, held := c.describe().Penalties, len(c.grants(staller.client)); len(penalties) > 0 || held < 3 {
		t.Errorf("after mending its ways it holds %d lanes, with penalties %v", held, penalties)
	}
}

func TestEvenOneStalledLaneMovesInTheEnd(t *testing.T) {
	c := newCrowd(newFixture(t, 8), 7, 6)
	c.add(6, idle)
	stallAge := time.Duration(c.config().StallAge)
	// A member that is held back gets a lane to try now and then, so this ends once it has lost the latest.
	for since := time.Duration(0); since < patience*stallAge || c.held(6) > 0; since += blockPeriod {
		if c.step(); c.worstLag() > 2*stallAge {
			t.Fatalf("an event has waited %v", c.worstLag())
		}
	}
	c.run(2 * blockPeriod)
	if c.timely() < 1 || len(c.describe().Penalties) != 1 {
		t.Errorf("%.2f of lanes are on time, with penalties %v", c.timely(), c.describe().Penalties)
	}
}

// stuck makes all workers wait on the given lanes, or on all, in a call that they cannot leave.
func stuck(lanes ...uint32) habit {
	return func(lane uint32, committed, end uint64) (uint64, bool) {
		if len(lanes) == 0 || slices.Contains(lanes, lane) {
			return committed, false
		}
		return end, true
	}
}

// atMost is a worker that handles so many events of a lane between commits.
func atMost(n uint64) habit {
	return func(_ uint32, committed, end uint64) (uint64, bool) { return min(end, committed+n), true }
}

// everyThirdSlow keeps up with two lanes of three, and handles half of what comes in the third.
func everyThirdSlow(lane uint32, committed, end uint64) (uint64, bool) {
	if lane%3 == 0 {
		return atMost(usualRate)(lane, committed, end)
	}
	return end, true
}

func TestSlowLanesAtOtherMembersAreLittleCover(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		slow  []wire.MemberID
		habit habit
	}{
		"half pace, beside f slow members": {[]wire.MemberID{0, 1}, atMost(usualRate)},
		"idle, beside all":                 {[]wire.MemberID{0, 1, 2, 3, 4}, idle},
		"dripping, beside all":             {[]wire.MemberID{0, 1, 2, 3, 4}, drips},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newFleet(t, 256, 6, 6, 6, 6, 6, 6, 6)
			for _, a := range c.of(test.slow...) {
				a.habit = everyThirdSlow
			}
			for _, a := range c.of(5, 6) {
				a.habit = test.habit
			}
			var lastBad time.Duration
			for since := time.Duration(0); since < time.Minute; since += blockPeriod {
				if c.step(); c.lateAt(5, 6) > 256/20 {
					lastBad = since
				}
			}
			if t.Logf("they kept over 5%% of lanes late until %v", lastBad); lastBad > 30*time.Second {
				t.Error("that is more than 30 s")
			}
		})
	}
}

func TestFloodingAFewLanesOfOtherMembersIsNoCover(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		others uint64
		rules  func(*wire.Cluster)
	}{
		"which slows no others":                                    {6 * usualRate, func(*wire.Cluster) {}},
		"which slows no others, under the sixth rules":             {6 * usualRate, underSixthRules},
		"which slows their workers' others, under the sixth rules": {usualRate * 11 / 10, underSixthRules},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			floodForCover(t, test.others, test.rules)
		})
	}
}

func TestAFloodThatSlowsOtherMembersLanesIsNoCover(t *testing.T) {
	floodForCover(t, usualRate*11/10, func(*wire.Cluster) {})
}

// floodForCover floods a few lanes at three members, whose workers then commit so much of their others.
func floodForCover(t *testing.T, others uint64, rules func(*wire.Cluster)) {
	c := fleetOf(newFixture(t, 256, rules), 6, 6, 6, 6, 6, 6, 6)
	c.setHabit(atMost(6 * usualRate))
	for _, a := range c.of(0, 1, 2) {
		flooded := c.grants(a.client)[0].Lane
		c.rates[flooded] = 20 * usualRate
		if a.id%3 == 0 {
			a.habit = func(lane uint32, committed, end uint64) (uint64, bool) {
				if lane == flooded {
					return atMost(6*usualRate)(lane, committed, end)
				}
				return atMost(others)(lane, committed, end)
			}
		}
	}
	for _, a := range c.of(5, 6) {
		a.habit = atMost(usualRate)
	}
	var lastBad time.Duration
	for since := time.Duration(0); since < time.Minute; since += blockPeriod {
		c.step()
		late := c.lateAt(5, 6)
		for number, l := range c.lanes() { // a flooded lane comes to them late, in its turn
			late -= oneIf(c.rates[number] > usualRate && l.Member >= 5)
		}
		if late > 256/20 {
			lastBad = since
		}
	}
	if t.Logf("they kept over 5%% of lanes late until %v", lastBad); lastBad > 30*time.Second {
		t.Error("that is more than 30 s")
	}
}

// A lane that is catching up commits more than most while it is late, as a flooded one does.
func TestAnUnevenBacklogMovesNothingThoughEachWorkerGainsFastInSomeLane(t *testing.T) {
	t.Parallel()
	c := newFleet(t, 256, 3, 3, 3, 3, 3, 3, 3)
	c.setHabit(stuck())
	c.run(10 * time.Second)
	c.records = nil
	c.setHabit(func(lane uint32, committed, end uint64) (uint64, bool) {
		return atMost(usualRate*[]uint64{1, 3, 12, 12, 12}[lane%5])(lane, committed, end)
	})
	if c.run(30 * time.Second); len(c.records) > 0 {
		t.Errorf("%d lanes moved", len(c.records))
	}
}

// outage stops every worker for a while.
func outage(c *crowd) {
	c.setHabit(stuck())
	c.run(40 * time.Second)
	// Workers come back one by one, and take a while to catch up.
	for _, a := range c.actors {
		a.habit = atMost(8 * usualRate)
		if a.id%4 == 0 {
			c.step()
		}
	}
	c.run(20 * time.Second)
}

func TestHonestTroubleIsNotPunished(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(*crowd){
		"a rolling replacement": func(c *crowd) {
			c.run(time.Duration(shortSession))
			c.replace(slices.Clone(c.actors))
		},
		"a machine with all of a member's workers goes silent": func(c *crowd) {
			c.run(time.Duration(shortSession))
			lost := c.of(0)
			for _, a := range lost {
				a.habit = idle
			}
			c.run(time.Duration(c.config().SessionTimeout) + 300*time.Millisecond)
			for _, a := range lost {
				c.expire(a.client)
			}
		},
		"a flooded lane": func(c *crowd) {
			c.setHabit(atMost(10 * usualRate))
			c.rates[3] = 20 * usualRate
			c.run(80 * time.Second)
		},
		"many flooded lanes of one member": func(c *crowd) {
			c.setHabit(atMost(10 * usualRate))
			for number, l := range c.lanes() {
				if l.Member == 0 {
					c.rates[number] = 20 * usualRate
				}
			}
			c.run(40 * time.Second)
		},
		"more events than any worker can handle": func(c *crowd) {
			for i, a := range c.actors {
				a.habit = atMost(2 * usualRate / uint64(2+i%6))
			}
			c.rates[3], c.rates[4] = 20*usualRate, 1
			c.run(time.Minute)
		},
		"a 30 s handler": func(c *crowd) {
			c.setHabit(stuck(3))
			c.run(30 * time.Second)
		},
		"a backlog of which a third of the lanes are served last": func(c *crowd) {
			c.setHabit(stuck())
			c.run(3 * time.Second)
			c.setHabit(everyThirdSlow)
			c.run(30 * time.Second)
		},
		"a database outage": outage,
		"a database outage as quiet lanes get events": func(c *crowd) {
			clear(c.rates[:8])
			c.run(30 * time.Second)
			copy(c.rates[:8], c.rates[8:])
			outage(c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// From outside, these are owners that hold lanes back. So f+1 members try each, and its later moves are ever rarer.
			mayTake := map[string]int{"a flooded lane": 4, "many flooded lanes of one member": 3 * 19, "a 30 s handler": 3}[name]
			c := newCrowd(newFixture(t, 128), 75, 7)
			trouble(c)
			c.setHabit(honest)
			c.run(2 * time.Second)
			taken, penalties := c.moves(wire.Cause_CAUSE_STALL)+c.moves(wire.Cause_CAUSE_DEADLINE), c.describe().Penalties
			if taken > mayTake || len(penalties) > 0 || c.timely() < 1 {
				t.Errorf("%d lanes were taken, %.2f are on time, and penalties are %v", taken, c.timely(), penalties)
			}
		})
	}
}

func TestALaneThatNobodyCanAdvanceBlamesNobodyAndMovesEverLess(t *testing.T) {
	c := newCrowd(newFixture(t, 16), 7, 7)
	c.setHabit(func(lane uint32, committed, end uint64) (uint64, bool) {
		offset, _ := stuck(3)(lane, committed, end)
		return offset, true
	})
	c.run(5 * time.Minute)
	// Three members have a stall age each, and each later one doubles its age.
	if moves, penalties := c.moves(wire.Cause_CAUSE_STALL), c.describe().Penalties; moves != 7 || len(penalties) > 0 {
		t.Errorf("it moved %d times, and penalties are %v", moves, penalties)
	}
	if lag := time.Duration(c.describe().Lanes[3].Lag); (lag - 5*time.Minute).Abs() > time.Second {
		t.Errorf("its lag is shown as %v", lag)
	}
}

func TestAnAutoscalerDisturbsOnlyTheLanesThatMove(t *testing.T) {
	c := newCrowd(newFixture(t, 64), 2, 2)
	for workers := 3; workers <= 40; workers++ {
		c.records = nil
		c.add(wire.MemberID(workers%7), honest)
		for range 5 {
			if c.step(); c.timely() < 1 {
				t.Fatalf("a lane fell behind with %d workers", workers)
			}
		}
		if len(c.records) != 64/workers {
			t.Fatalf("worker %d moved %d lanes", workers, len(c.records))
		}
	}
}
