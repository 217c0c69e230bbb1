package order_test

import (
	"fmt"
	"testing"
	"time"
)

// The liars vote at once and complain, and the leader keeps no pace of its own.
func TestTheBrakeHoldsOnceMoreThanFApplyItAndDeposesNobody(t *testing.T) {
	t.Parallel()
	for _, lagging := range []int{2, 3, 4} {
		t.Run(fmt.Sprint(lagging, " followers lag"), func(t *testing.T) {
			t.Parallel()
			c := running(t, 7, 1)
			c.backComplaints()
			c.brokers[0].hasty = true
			for _, backlog := range []time.Duration{time.Minute, 0, time.Minute} {
				for _, b := range c.brokers[1 : 1+lagging] {
					b.order.SetBacklog(backlog)
				}
				c.RunFor(5 * time.Second)
				if blocks, braked := c.blocksInASecond(), backlog > 0 && lagging > 2; braked && blocks > 5 || !braked && blocks < 50 {
					t.Errorf("%d blocks a second, with a backlog of %v", blocks, backlog)
				}
			}
			c.wantTerm(c.brokers[3], 0)
		})
	}
}
