package group

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

var modelSeeds = flag.Uint64("model-seeds", 20, "how many seeds each test of the stalling model plays")

// contest is a crowd in which members 5 and 6 may be hostile. It keeps its own record of when events
// came, so that delays are judged by nothing that the rules measure.
type contest struct {
	*crowd
	rand     *rand.Rand
	hostile  []wire.MemberID
	stallAge time.Duration
	history  [][]uint64 // each lane's end after every block
}

// eachSeed plays mixes of one to five honest members and one or two hostile ones.
func eachSeed(t *testing.T, play func(t *testing.T, c *contest)) {
	skipIfShort(t)
	for seed := range *modelSeeds {
		playSeed(t, seed, play)
	}
}

func playSeed(t *testing.T, seed uint64, play func(t *testing.T, c *contest)) {
	t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
		t.Parallel()
		c := &contest{rand: rand.New(rand.NewPCG(seed, 0)), hostile: []wire.MemberID{5, 6}[seed/5%2:]}
		sizes := make([]int, 7)
		for member := range 1 + seed%5 {
			sizes[member] = 2 + c.rand.IntN(6)
		}
		for _, member := range c.hostile {
			sizes[member] = oneOf(c.rand, 1, 4, 40)
		}
		c.crowd = newFleet(t, oneOf(c.rand, 16, 64, 128), sizes...)
		c.stallAge, c.history, c.records = time.Duration(c.config().StallAge), make([][]uint64, len(c.ends)), nil
		t.Logf("%d lanes, and the workers %v", len(c.ends), sizes)
		play(t, c)
	})
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// advance runs one block, and returns the longest that an uncommitted event has waited.
func (c *contest) advance() (longest time.Duration) {
	c.step()
	for number, l := range c.lanes() {
		c.history[number] = append(c.history[number], c.ends[number])
		ends := c.history[number]
		came := sort.Search(len(ends), func(block int) bool { return ends[block] > l.Committed })
		longest = max(longest, time.Duration(len(ends)-came)*blockPeriod)
	}
	return longest
}

// trick returns a way to be late, in all of a worker's lanes or in a few.
func (c *contest) trick() habit {
	obeys, spared := c.rand.IntN(2) == 0, oneOf[uint32](c.rand, 1, 1, 2, 8, 16)
	pace, lag := oneOf[uint64](c.rand, 0, 1, usualRate/4, usualRate, 2*usualRate-8, 3*usualRate), c.rand.Uint64N(800)*usualRate
	late := oneOf(c.rand,
		func(committed, _ uint64) uint64 { return committed + pace },
		func(committed, end uint64) uint64 { return max(committed+pace, end-min(end, lag)) }, // it then stays as late
		func(committed, end uint64) uint64 { return committed + (end-committed)/64 },         // it gains on a quiet lane for ever
	)
	return func(lane uint32, committed, end uint64) (uint64, bool) {
		if lane%spared != 0 {
			return end, obeys
		}
		return min(end, late(committed, end)), obeys
	}
}

// scheme has the hostile members change their tricks, their workers or the rates of their lanes.
func (c *contest) scheme(rates ...uint64) {
	member := oneOf(c.rand, c.hostile...)
	switch c.rand.IntN(4) {
	case 0:
		h := c.trick()
		for _, a := range c.of(member) {
			a.habit = h
		}
	case 1: // their lanes pass to the other's new workers, or to their own
		h, heir := c.trick(), oneOf(c.rand, c.hostile...)
		for _, a := range c.of(member) {
			c.expire(a.client)
			c.add(heir, h)
		}
		c.add(member, h)
	case 2:
		c.setRates(oneOf(c.rand, rates...))
	}
}

// setRates is for the lanes that hostile members have now. All others get the usual rate.
func (c *contest) setRates(rate uint64) {
	for number, l := range c.lanes() {
		if c.rates[number] = usualRate; slices.Contains(c.hostile, wire.MemberID(l.Member)) {
			c.rates[number] = rate
		}
	}
}

// honestLosses counts the lanes that were taken from honest workers, none of which ever ends.
func (c *contest) honestLosses() (lost int) {
	for _, r := range c.records {
		honest := slices.ContainsFunc(c.of(0, 1, 2, 3, 4), func(a *actor) bool { return a.id == r.Previous })
		lost += oneIf(honest && (r.Cause == wire.Cause_CAUSE_STALL || r.Cause == wire.Cause_CAUSE_DEADLINE))
	}
	return lost
}

func (c *contest) blamesAnHonestMember() bool {
	return slices.ContainsFunc(c.groups.groups[0].Standings[:5], func(s *wire.GroupStanding) bool { return s.Offence == wire.Offence_OFFENCE_BEHIND })
}

// The bound is that of docs/groups.md.
func TestNoMixOfMembersLetsHostileOwnersPassTheBoundsOrHarmHonestOnes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ rates []uint64 }{
		"in lanes no busier than others": {[]uint64{usualRate, usualRate, 0}},
		"in lanes that they pad":         {[]uint64{usualRate, 3 * usualRate, 20 * usualRate, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(t *testing.T, c *contest) { c.playMix(t, test.rates...) })
		})
	}
}

// An honest heir that needs seconds to gain on a padded backlog has what a hostile owner left of their two turns.
func TestPaddedLanesNeitherPassTheBoundsNorCostASlowHeirItsLanes(t *testing.T) {
	known.Bug(t)
	for _, seed := range []uint64{32, 97} {
		playSeed(t, seed, func(t *testing.T, c *contest) { c.playMix(t, usualRate, 3*usualRate, 20*usualRate, 0) })
	}
}

// playMix has the hostile members try their tricks, in lanes with some of those rates.
func (c *contest) playMix(t *testing.T, rates ...uint64) {
	for _, a := range c.of(0, 1, 2, 3, 4) {
		a.habit = func(lane uint32, committed, end uint64) (uint64, bool) {
			return min(end, committed+max(8*c.rates[lane], 8*usualRate, (end-committed)/10)), true
		}
	}
	// They open with two minutes of one trick, since most of their schemes give lanes away.
	first, period := oneOf(c.rand, c.trick(), atMost(usualRate/2), atMost(usualRate)), oneOf(c.rand, 10, 40, 300, 1000)
	c.setRates(oneOf(c.rand, rates...))
	for _, a := range c.of(c.hostile...) {
		a.habit = first
	}
	var longest time.Duration
	for since := time.Duration(0); since < 6*time.Minute; since += blockPeriod {
		if since >= 2*time.Minute && c.rand.IntN(period) == 0 {
			c.scheme(rates...)
		}
		if longest = max(longest, c.advance()); c.blamesAnHonestMember() {
			t.Fatalf("the penalties are %v", c.describe().Penalties)
		}
	}
	bound := time.Duration(1+len(c.hostile)) * c.stallAge
	if t.Logf("the longest delay was %v", longest); longest > bound || c.honestLosses() > 0 {
		t.Errorf("the bound is %v, and honest workers lost %d lanes", bound, c.honestLosses())
	}
}

// startFlood floods one, a few or a quarter of the lanes. Honest workers have room for three times
// what comes otherwise, and any one of them would fall behind in a flooded lane.
func (c *contest) startFlood(few int) {
	c.setHabit(atMost(6 * usualRate))
	for _, a := range c.of(c.hostile...) {
		a.habit = oneOf(c.rand, honest, a.habit)
	}
	for range oneOf(c.rand, 1, few, len(c.rates)/4) {
		c.rates[c.rand.IntN(len(c.rates))] = 20 * usualRate
	}
}

func (c *contest) flood(t *testing.T, few int) {
	c.startFlood(few)
	for since := time.Duration(0); since < 3*time.Minute; since += blockPeriod {
		if c.step(); c.blamesAnHonestMember() || since == c.stallAge && c.honestLosses() > 0 {
			t.Fatalf("after %v, honest workers have lost %d lanes, and the penalties are %v", since, c.honestLosses(), c.describe().Penalties)
		}
	}
	for _, r := range c.records {
		if (r.Cause == wire.Cause_CAUSE_STALL || r.Cause == wire.Cause_CAUSE_DEADLINE) && c.rates[r.Lane] == usualRate {
			t.Fatalf("a lane with no flood was taken: %v", r)
		}
	}
	t.Logf("%d lanes moved", len(c.records))
}

// Up to a quarter of the lanes are flooded.
func TestNoFloodHasAnHonestMemberBlamed(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, c *contest) { c.flood(t, min(12, len(c.rates)/4)) })
}

// Over half the lanes may be flooded. An honest member can then look like a slow hostile one.
func TestAWideFloodHoldsNoMemberBackForOverAMinuteAfterItsBacklog(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, c *contest) {
		for range 2 {
			c.startFlood(len(c.rates) / 2)
		}
		c.run(time.Minute)
		t.Logf("an honest member is blamed: %t", c.blamesAnHonestMember())
		c.setRates(usualRate)
		c.setHabit(honest)
		c.run(time.Minute + c.stallAge)
		if lag := c.worstLag(); lag >= c.stallAge || len(c.describe().Penalties) > 0 {
			t.Errorf("the worst lag is %v, and the penalties are %v", lag, c.describe().Penalties)
		}
	})
}

// In these seeds about half of 16 lanes are flooded, and a hostile member keeps up with any that it gets.
func TestAFloodOfHalfTheLanesHasNoHonestMemberBlamed(t *testing.T) {
	known.Bug(t)
	for _, seed := range []uint64{47, 132, 150} {
		playSeed(t, seed, func(t *testing.T, c *contest) { c.flood(t, 12) })
	}
}

// No member could keep up with the lane, so its moves gain nothing.
func TestALastingFloodTakesNoLaneFromAnHonestWorker(t *testing.T) {
	known.Bug(t)
	c := newFleet(t, 64, 2, 2, 2, 2, 2, 2, 2)
	c.setHabit(atMost(6 * usualRate))
	c.rates[3] = 20 * usualRate
	if c.run(3 * time.Minute); c.moves(wire.Cause_CAUSE_STALL) > 0 {
		t.Errorf("%d lanes were taken", c.moves(wire.Cause_CAUSE_STALL))
	}
}

// From outside, this is an owner that pads its lane and holds it back.
func TestALastingFloodMovesItsLaneAtMostOnceInEightStallAges(t *testing.T) {
	const lasting = 10 * time.Minute
	c := newFleet(t, 64, 2, 2, 2, 2, 2, 2, 2)
	c.setHabit(atMost(6 * usualRate))
	c.rates[3] = 20 * usualRate
	c.run(lasting)
	if moves, most := c.moves(wire.Cause_CAUSE_STALL), int(lasting/time.Duration(8*c.config().StallAge)); moves > most {
		t.Errorf("lanes were taken %d times, and the bound is %d", moves, most)
	}
}

// The honest members get through nine tenths of what comes, and the hostile ones through a quarter.
func TestHostileOwnersAreAtMostTwiceAsLateAsHonestOnesThatAreBehind(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, c *contest) {
		c.setHabit(atMost(2 * usualRate * 9 / 10))
		for _, a := range c.of(c.hostile...) {
			a.habit = atMost(usualRate / 2)
		}
		for range 5 * time.Minute / blockPeriod {
			c.step()
			var honest, hostile time.Duration
			for number, l := range c.lanes() {
				if lag := time.Duration((c.ends[number]-l.Committed)/usualRate) * blockPeriod; l.Member < 5 {
					honest = max(honest, lag)
				} else {
					hostile = max(hostile, lag)
				}
			}
			if hostile > 2*honest+13*c.stallAge {
				t.Fatalf("honest members are %v behind, and hostile ones %v", honest, hostile)
			}
		}
	})
}
