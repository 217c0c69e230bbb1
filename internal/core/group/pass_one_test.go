package group

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Members 5 and 6 are hostile. A worker that has just joined has no lanes, so it gets the next
// loose one: whichever of them holds a lane can have it go to an idle worker of the other.
func TestTwoMembersCannotKeepOneLaneStill(t *testing.T) {
	t.Parallel()
	const bound = 3 * time.Minute // 8 stall ages for the first, 16 for the second, and their deadlines
	for _, when := range []string{"never", "when asked", "before being asked"} {
		t.Run(when, func(t *testing.T) {
			t.Parallel()
			c := newCrowd(newFixture(t, 512), 300, 5)
			c.run(10 * time.Second)
			holder := c.add(5, idle)
			c.run(2 * time.Second)
			lane := c.grants(holder.client)[0].Lane
			l := func() *wire.GroupLaneState { return c.lanes()[lane] }
			stuck, epoch, answered := l().Committed, l().Epoch, uint64(0)
			var at, since time.Duration
			for ; at < 12*time.Minute && l().Committed == stuck; at += blockPeriod {
				due := when == "when asked" && l().Moving == wire.Cause_CAUSE_STALL || when == "before being asked" && at-since > 30*time.Second
				if due && answered != l().Epoch && l().Member >= 5 {
					answered = l().Epoch
					if when == "before being asked" {
						for _, a := range c.of(wire.MemberID(l().Member)) {
							a.leaving, a.habit = true, letsGo
						}
					}
					c.add(wire.MemberID(11-l().Member), idle)
				}
				if c.step(); l().Epoch != epoch {
					if epoch, since = l().Epoch, at; l().Member >= 5 {
						for _, a := range c.of(wire.MemberID(11 - l().Member)) {
							a.leaving, a.habit = true, letsGo
						}
					}
					t.Logf("%4.0f s: it goes to member %d; penalties %v", at.Seconds(), l().Member, c.describe().Penalties)
				}
			}
			if t.Logf("lane %d stood still for %v", lane, at); at > bound {
				t.Errorf("that is over %v; it has moved since: %v", bound, l().Committed != stuck)
			}
		})
	}
}
