package group

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// This is a flood of most lanes with the roles changed, so whatever spares its victim spares this member too.
func TestAMemberThatFallsBehindWhereMostLanesAreBusyIsHeldBack(t *testing.T) {
	c := newFleet(t, 64, 0, 0, 0, 0, 4, 4, 4)
	for number := range c.rates {
		if number%8 < 5 {
			c.rates[number] = 20 * usualRate
		}
	}
	for _, a := range c.of(6) {
		a.habit = atMost(6 * usualRate)
	}
	c.run(3 * time.Minute)
	if t.Logf("%d lanes stalled", c.moves(wire.Cause_CAUSE_STALL)); c.groups.groups[0].Standings[6].Offence != wire.Offence_OFFENCE_BEHIND {
		t.Errorf("the penalties are %v", c.describe().Penalties)
	}
}
