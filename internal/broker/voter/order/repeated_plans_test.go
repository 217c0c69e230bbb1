package order_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Admins who see no progress plan again. Each plan ends a term, and none shows that a leader needed longer.
func TestRepeatedPlansBuyTheNextLeaderNoTime(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	c.withhold(func(_, _ wire.Seat, claim agree.Claim) bool { return claim.Kind == agree.Write })
	c.RunFor(50 * time.Millisecond)
	var term uint64
	for range 8 {
		term = c.recover(c.brokers...).Term
		c.RunFor(50 * time.Millisecond)
		c.wantTerm(c.brokers[1], term)
	}
	c.await(2*time.Second, "the next leader", func() bool { return c.brokers[1].term() > term })
}
