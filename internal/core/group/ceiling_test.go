package group

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Every worker can handle four times the lanes that an even spread would give it.
func TestMembersOfUnequalSizeKeepUp(t *testing.T) {
	for _, sizes := range [][]int{{100, 1}, {100, 5}, {30, 10}, {100, 5, 5, 5, 5, 5, 5}, {60, 30, 15, 8, 4, 2, 1}} {
		c := newCrowd(newFixture(t, 256), 0, 1)
		for member, n := range sizes {
			for range n {
				c.add(wire.MemberID(member), honest)
			}
		}
		capacity := uint64(4 * 2 * usualRate * 256 / len(c.actors))
		for _, a := range c.actors {
			a.habit = func(lane uint32, committed, end uint64) (uint64, bool) {
				return atMost(capacity/uint64(len(c.grants(a.client))))(lane, committed, end)
			}
		}
		c.run(15 * time.Second)
		idle := slices.ContainsFunc(c.actors, func(a *actor) bool { return len(c.grants(a.client)) == 0 })
		if c.timely() < 1 || len(c.describe().Penalties) > 0 || c.moves(wire.Cause_CAUSE_STALL) > 0 || idle && len(sizes) < 7 {
			t.Errorf("with %v workers, %.2f of lanes are on time, with penalties %v; some have no lane: %v", sizes, c.timely(), c.describe().Penalties, idle)
		}
	}
}
