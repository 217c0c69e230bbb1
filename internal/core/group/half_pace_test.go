package group

import (
	"testing"
	"time"
)

// Nobody floods the lane: it gets what every other lane gets. Its owner commits three fifths
// of that, and keeps up in another lane that is a little busier than usual.
func TestALaneThatIsNotFloodedIsTakenFromAnOwnerThatFallsEverFurtherBehind(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	c := newCrowd(newFixture(t, 512), 255, 6)
	owner := c.add(6, honest)
	c.run(5 * time.Second)
	grants := c.grants(owner.client)
	if len(grants) != 2 {
		t.Fatalf("the worker has %d lanes", len(grants))
	}
	slow, busy := grants[0].Lane, grants[1].Lane
	c.rates[busy] = 2 * usualRate
	owner.habit = func(lane uint32, committed, end uint64) (uint64, bool) {
		if lane == slow {
			return min(committed+2*usualRate*3/5, end), true
		}
		return end, true
	}
	c.run(3 * time.Minute)
	if l := c.lanes()[slow]; l.Owner == owner.id {
		behind := time.Duration((c.ends[slow]-l.Committed)/usualRate) * blockPeriod
		t.Errorf("the lane is %v behind, with a stall age of %v, and has not moved; penalties: %v",
			behind, time.Duration(c.config().StallAge), c.describe().Penalties)
	}
}
