package group

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Member 6 floods one lane of each of its own workers, and one of each worker of some other members, which keep up with
// the rest. docs/groups.md gives it one stall age in lanes that are no busier than most, and one for the handoff.
func TestFloodsBuyAHostileOwnerNoTimeInItsOtherLanes(t *testing.T) {
	t.Parallel()
	for _, rules := range []identity.Rules{identity.ThirdRules, identity.NewestRules} {
		for _, victims := range [][]wire.MemberID{{0, 1}, {0, 1, 2, 3, 4, 5}} {
			t.Run(fmt.Sprint("rules ", rules, ", beside ", len(victims)), func(t *testing.T) {
				t.Parallel()
				c := newCrowd(newFixture(t, 128, func(c *wire.Cluster) { c.Rules = uint32(rules) }), 14, 7)
				c.setHabit(atMost(6 * usualRate))
				for _, a := range c.of(append(victims, 6)...) {
					c.rates[c.grants(a.client)[0].Lane] = 20 * usualRate
				}
				c.checkDelayBesideFloods(t, 6, time.Minute)
			})
		}
	}
}

// Flooded lanes pass from one member to the next, and each is held back for a moment as it loses one.
// The two honest members keep up with all their other lanes, so the third has no trouble to share.
func TestALastingFloodIsNoExcuseForAHostileOwnerAmongFewMembers(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, r := newCrowd(newFixture(t, 64), 6, 3), rand.New(rand.NewPCG(seed, 0))
			c.setHabit(atMost(6 * usualRate))
			for range 16 {
				c.rates[r.IntN(len(c.rates))] = 20 * usualRate
			}
			for _, a := range c.of(2) {
				c.rates[c.grants(a.client)[0].Lane] = 20 * usualRate
			}
			c.checkDelayBesideFloods(t, 2, 2*time.Minute)
		})
	}
}

// checkDelayBesideFloods has a member toil in flooded lanes, and get through a quarter of what comes to its others.
func (c *crowd) checkDelayBesideFloods(t *testing.T, hostile wire.MemberID, lasts time.Duration) {
	for _, a := range c.of(hostile) {
		a.habit = func(lane uint32, committed, end uint64) (uint64, bool) {
			if c.rates[lane] > usualRate {
				return min(end, committed+6*usualRate), false
			}
			return min(end, committed+usualRate/2), false
		}
	}
	var longest time.Duration
	for range lasts / blockPeriod {
		c.step()
		for number, l := range c.lanes() {
			if c.rates[number] == usualRate {
				longest = max(longest, time.Duration((c.ends[number]-l.Committed)/usualRate)*blockPeriod)
			}
		}
	}
	if t.Logf("the longest delay was %v", longest); longest > 2*time.Duration(c.config().StallAge)+2*time.Second {
		t.Error("that is more than a stall age and a handoff")
	}
}

func TestAFloodedLaneMovesOnWithoutItsMemberBeingHeldBack(t *testing.T) {
	t.Parallel()
	c := newCrowd(newFixture(t, 64), 8, 4)
	c.setHabit(atMost(6 * usualRate))
	c.rates[0] = 20 * usualRate
	l := c.lanes()[0]
	first, epoch := l.Member, l.Epoch
	for range 100 * time.Second / blockPeriod {
		if c.step(); len(c.groups.groups[0].penalties(c.env)) > 0 {
			t.Fatalf("an honest member has %v", c.describe().Penalties)
		}
	}
	if l.Epoch == epoch || l.Epoch > epoch+5 { // f+1 members have a stall age each, and each later one doubles its age
		t.Errorf("after %d moves, the lane of member %d is at member %d", l.Epoch-epoch, first, l.Member)
	}
}

// Its next owner goes in the very block in which the last one does, so that the lane is planned anew.
func TestAFloodedLaneThatWasAskedBackNeverStaysWithItsMember(t *testing.T) {
	t.Parallel()
	c := newCrowd(newFixture(t, 64), 8, 4)
	c.setHabit(func(_ uint32, committed, end uint64) (uint64, bool) { return min(end, committed+6*usualRate), false })
	c.rates[0] = 20 * usualRate
	l := c.lanes()[0]
	first := l.Member
	for i := 0; l.Moving != wire.Cause_CAUSE_STALL && i < int(100*time.Second/blockPeriod); i++ {
		c.step()
	}
	c.add(wire.MemberID(first), honest)
	going := []uint64{l.Owner, l.Target}
	for _, a := range c.actors {
		if slices.Contains(going, a.id) {
			c.groups.groups[0].end(c.env, c.groups.sessions[wire.WorkerID(a.id)], wire.Cause_CAUSE_SILENCE)
		}
	}
	if c.step(); l.Member == first {
		t.Error("the lane went to a new worker of the same member")
	}
}
