package group

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Every worker has some lane that is busier than most, and so seems flooded as soon as it falls behind.
func TestLatenessThatMostMembersShareIsExcusedThoughKeysAreUneven(t *testing.T) {
	t.Parallel()
	c := newFleet(t, 256, 2, 2, 2, 2, 2, 2, 2)
	for _, a := range c.actors {
		c.rates[c.grants(a.client)[0].Lane] = 10 * usualRate
	}
	for _, a := range c.of(0, 1, 2, 3, 4) {
		a.habit = func(lane uint32, committed, end uint64) (uint64, bool) {
			return min(end, committed+c.rates[lane]), true // half of what comes
		}
	}
	wantNobodyBlamed(t, c)
}

// A busy lane is a small part of what its worker gets, so it does not explain why that is late with others.
func TestLatenessInAThirdOfMostMembersLanesIsExcusedThoughKeysAreUneven(t *testing.T) {
	t.Parallel()
	c := newFleet(t, 512, 2, 2, 2, 2, 2, 2, 2)
	for _, a := range c.actors {
		c.rates[c.grants(a.client)[0].Lane] = 5 * usualRate
	}
	late := map[uint32]bool{}
	for _, a := range c.of(0, 1, 2, 3, 4) {
		for i, g := range c.grants(a.client) {
			late[g.Lane] = i%3 == 0
		}
		a.habit = func(lane uint32, committed, end uint64) (uint64, bool) {
			if late[lane] {
				return min(end, committed+c.rates[lane]), true
			}
			return end, true
		}
	}
	wantNobodyBlamed(t, c)
}

func wantNobodyBlamed(t *testing.T, c *crowd) {
	if c.run(30 * time.Second); c.moves(wire.Cause_CAUSE_STALL) > 0 || len(c.describe().Penalties) > 0 {
		t.Errorf("%d lanes were taken, and the penalties are %v", c.moves(wire.Cause_CAUSE_STALL), c.describe().Penalties)
	}
}
