package group

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// newFleet has the given number of honest workers at each member, past the age at which ending is a flap.
func newFleet(t *testing.T, lanes int, sizes ...int) *crowd {
	return fleetOf(newFixture(t, lanes), sizes...)
}

// underSixthRules is for what the judge of the fourth to sixth rules allows, and the later one does not.
func underSixthRules(c *wire.Cluster) { c.Rules = uint32(identity.SixthRules) }

func fleetOf(f *fixture, sizes ...int) *crowd {
	c := newCrowd(f, 0, 1)
	for member, n := range sizes {
		for range n {
			c.add(wire.MemberID(member), honest)
		}
	}
	c.run(time.Duration(shortSession))
	return c
}

// limitWorkers lets each worker of some members handle the events of so many lanes, and no more.
func (c *crowd) limitWorkers(lanes int, members ...wire.MemberID) {
	for _, a := range c.of(members...) {
		a.habit = func(lane uint32, committed, end uint64) (uint64, bool) {
			return atMost(uint64(2*usualRate*lanes/len(c.grants(a.client))))(lane, committed, end)
		}
	}
}

// worstLag is that of the lane that is furthest behind.
func (c *crowd) worstLag() (worst time.Duration) {
	for number, l := range c.lanes() {
		worst = max(worst, time.Duration((c.ends[number]-l.Committed)/c.rates[number])*blockPeriod)
	}
	return worst
}

// Every worker can handle twice the lanes that an even spread would give it, but not what the ceiling does.
func TestSmallMembersAreNotLeftBehindBesideALargeOneWithRoom(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	for _, sizes := range [][]int{{98, 5, 5, 5, 5, 5, 5}, {125, 1, 1, 1}, {127, 1}, {59, 59, 2, 2, 2, 2, 2}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			t.Parallel()
			c := newFleet(t, 256, sizes...)
			c.limitWorkers(4, 0, 1, 2, 3, 4, 5, 6)
			var worst time.Duration
			late := 0
			const seconds = 120
			for range seconds {
				if c.run(time.Second); c.timely() < 0.95 {
					late++
				}
				worst = max(worst, c.worstLag())
			}
			t.Logf("over 5%% of lanes were late for %d s of %d, and the worst lag was %v", late, seconds, worst)
			if worst > 30*time.Second || late > seconds/3 {
				t.Error("the group does not keep up")
			}
		})
	}
}

func TestMembersThatFloodSessionsGainNothingByBeingHeldBack(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	for _, sizes := range [][]int{{0, 0, 0, 0, 0, 200, 30}, {30, 0, 0, 0, 0, 200, 200}, {6, 6, 6, 6, 6, 200, 200}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			t.Parallel()
			c := newFleet(t, 128, sizes...)
			flooders := []wire.MemberID{5, 6}[:sizes[6]/200+1]
			before := c.held(5)
			for range 3 {
				c.crashLoop(20*time.Second, flooders...)
				c.run(45 * time.Second)
			}
			if c.held(5) > before {
				t.Errorf("one went from %d lanes to %d", before, c.held(5))
			}
		})
	}
}

func TestTwoMembersOfSevenGetHalfTheLanesAtMost(t *testing.T) {
	c := newFleet(t, 128, 6, 6, 6, 6, 6, 200, 200)
	if c.held(5, 6) > 64 {
		t.Errorf("they hold %d of 128", c.held(5, 6))
	}
}

func TestACrashLoopAtTheLargeMemberDoesNotBurdenTheSmallOnes(t *testing.T) {
	c := newFleet(t, 256, 100, 1, 1, 1, 1, 1, 1)
	before := c.held(0)
	c.crashLoop(30*time.Second, 0)
	if c.run(time.Second); len(c.describe().Penalties) != 1 || c.held(0) < before*9/10 {
		t.Errorf("it went from %d lanes to %d, with penalties %v", before, c.held(0), c.describe().Penalties)
	}
}

func TestAFloodOfSessionsWinsNothingFromOtherTrouble(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(*crowd){
		"a database outage at all the others": func(c *crowd) {
			for _, a := range c.of(0, 1, 2, 3, 4, 5) {
				a.habit = idle
			}
		},
		"two slow members": func(c *crowd) { c.limitWorkers(1, 0, 1) },
		"commits every 5 s": func(c *crowd) {
			for _, a := range c.of(0, 1, 2, 3, 4, 5) {
				a.habit = func(_ uint32, committed, end uint64) (uint64, bool) {
					if (c.env.Height+7*a.id)%52 < 2 {
						return end, true
					}
					return committed, true
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newFleet(t, 128, 6, 6, 6, 6, 6, 6, 200)
			trouble(c)
			for range 60 {
				if c.run(time.Second); c.held(6) > 128/3+1 {
					t.Fatalf("it holds %d of 128 lanes", c.held(6))
				}
			}
		})
	}
}

func TestJoiningAndLeavingCannotFillHistoryWithMoves(t *testing.T) {
	t.Parallel()
	for pause, admitted := range map[time.Duration]bool{blockPeriod: false, time.Second: true} {
		f, refused := newFixture(t, 4096), 0
		for range 80 {
			c, refusal := f.tryJoin(f.peer(0))
			if refusal != nil {
				refused++
			}
			f.wait(pause)
			f.expire(c)
			f.wait(pause)
			f.records = nil
		}
		if admitted && refused > 0 || !admitted && refused < 35 {
			t.Errorf("with a join every %v, %d of 80 were refused", 2*pause, refused)
		}
	}
}

func TestAnEasedCeilingComesBack(t *testing.T) {
	t.Parallel()
	c := newFleet(t, 128, 58, 1, 1, 1, 1, 1, 1)
	before := c.held(0)
	c.limitWorkers(3, 1, 2, 3, 4, 5, 6)
	if c.run(time.Minute); c.held(0) <= before {
		t.Fatalf("the large member still has %d lanes", c.held(0))
	}
	c.setHabit(honest)
	c.run(10 * time.Second)
	clear(c.rates)
	if c.run(3 * 5 * time.Minute); c.held(0) != before {
		t.Errorf("the large member had %d lanes, and has %d once its three steps should have been taken back", before, c.held(0))
	}
}

// Every worker can handle twice the lanes that an even spread would give it.
func TestASmallLopsidedGroupIsLateOnlyOnce(t *testing.T) {
	t.Parallel()
	c := newFleet(t, 128, 14, 1, 1, 1, 1, 1, 1)
	c.limitWorkers(13, 0, 1, 2, 3, 4, 5, 6)
	c.run(45 * time.Second)
	for second := range 11 * 60 {
		if c.run(time.Second); c.timely() < 1 {
			t.Fatalf("lanes are late again after %d s", second)
		}
	}
	c.setHabit(honest)
	for range 30 {
		c.add(0, honest)
	}
	if c.run(10 * time.Second); c.held(0) != 128/4 {
		t.Errorf("with a flood of sessions, the large member holds %d lanes", c.held(0))
	}
}

func skipIfShort(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("it runs on one thread, and takes minutes under the race detector")
	}
}
