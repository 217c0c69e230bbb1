package group

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

func TestAPauseInEventsGivesAnOwnerThatStallsOneLaneNoMoreTime(t *testing.T) {
	c := newFleet(t, 64, 2, 2, 2, 2, 2, 2, 2)
	owner, stallAge := c.of(6)[0], time.Duration(c.config().StallAge)
	stalled := c.grants(owner.client)[0].Lane
	owner.habit = func(lane uint32, committed, end uint64) (uint64, bool) {
		if lane == stalled {
			return min(end, committed+usualRate/4), true
		}
		return end, true
	}
	c.run(4 * stallAge)
	clear(c.rates)
	if c.run((patience - 1) * stallAge); age(c.env, c.lanes()[stalled]) > (patience+1)*int64(stallAge) {
		t.Errorf("an event has waited for %v", time.Duration(age(c.env, c.lanes()[stalled])))
	}
}

func TestAFloodOfSessionsKeepsNothingThatItWonInASmallGroupsOverload(t *testing.T) {
	wantFloodUndone(t, true)
}

func TestAFloodOfSessionsKeepsNothingThoughWorkersStateNoSpeeds(t *testing.T) {
	known.Bug(t)
	wantFloodUndone(t, false)
}

func wantFloodUndone(t *testing.T, withSpeeds bool) {
	c := newFleet(t, 128, 1, 1, 1, 1, 1, 1, 26)
	c.limitWorkers(6, 0, 1, 2, 3, 4, 5)
	c.run(time.Minute)
	c.setHabit(honest)
	if withSpeeds {
		c.stateSpeeds(32)
	}
	if c.run(11 * time.Minute); c.held(6) > 128/3 {
		t.Errorf("it holds %d of 128 lanes", c.held(6))
	}
}

// stateSpeeds has each worker say, as a real one would, that it can handle so many usual lanes.
func (c *crowd) stateSpeeds(lanes uint64) {
	for _, a := range c.actors {
		a.pace = wire.Encode(&wire.Pace{Speed: lanes * usualRate * uint64(RatePeriod/blockPeriod)})
	}
}

func TestASmallGroupKeepsItsStepWhileItsWorkersSayThatTheyNeedIt(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	c := newFleet(t, 128, 14, 1, 1, 1, 1, 1, 1)
	c.limitWorkers(13, 0, 1, 2, 3, 4, 5, 6)
	c.stateSpeeds(13)
	for _, liar := range c.of(5, 6) {
		liar.pace = wire.Encode(&wire.Pace{Speed: MaxSpeed})
	}
	c.run(45 * time.Second)
	for second := range 6 * 60 {
		if c.run(time.Second); c.timely() < 1 {
			t.Fatalf("lanes are late again after %d s", second)
		}
	}
}

func TestAfterABurstOnlyALaneThatGotMoreThanMostHasTheLongerPatience(t *testing.T) {
	for _, times := range []uint64{1, 3} {
		c := fleetOf(newFixture(t, 64, underSixthRules), 2, 2, 2, 2, 2, 2, 2)
		owner, stallAge := c.of(6)[0], time.Duration(c.config().StallAge)
		slow := c.grants(owner.client)[0].Lane
		owner.habit = func(lane uint32, committed, end uint64) (uint64, bool) {
			return min(end, committed+uint64(1+1<<20*oneIf(lane != slow))), true
		}
		c.rates[slow] *= times
		c.run(time.Second)
		clear(c.rates)
		if c.run((patience + 1) * stallAge); (c.lanes()[slow].Owner == owner.id) != (times > 1) {
			t.Errorf("with %d times the usual events, the lane is %v", times, c.lanes()[slow])
		}
	}
}
