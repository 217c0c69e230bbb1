package group

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/known"
)

// While no events come, any lane that advances passes for a busy one.
func TestAPauseInEventsGivesAnOwnerThatStallsOneLaneNoMoreTime(t *testing.T) {
	known.Bug(t)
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
	known.Bug(t)
	c := newFleet(t, 128, 1, 1, 1, 1, 1, 1, 26)
	c.limitWorkers(6, 0, 1, 2, 3, 4, 5)
	c.run(time.Minute)
	c.setHabit(honest)
	if c.run(11 * time.Minute); c.held(6) > 128/3 {
		t.Errorf("it holds %d of 128 lanes", c.held(6))
	}
}
