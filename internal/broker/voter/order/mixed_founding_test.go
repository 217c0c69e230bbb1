package order_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Brokers 2 and 3 act as the third release does, which is never seen to ask for an enrolment and gives none.
func TestANewLogSaysThatPeersOfAnEarlierReleaseCannotEnrolIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1, func(c *wire.Cluster) { c.Rules = uint32(identity.ThirdRules) })
	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		if hello := frame.GetHello(); hello != nil && max(from, to) >= 2 {
			hello.LogToEnrol = nil
		}
	}
	c.start(c.brokers...)
	c.RunFor(5 * time.Second)
	u := c.brokers[0].order.Health().Unenrolled
	if c.brokers[0].voting() || u == nil || *u != (order.Unenrolled{Has: 1, Needs: 2, Earlier: 2}) || !strings.Contains(u.String(), "earlier release") {
		t.Errorf("voting: %v, and it says %#v", c.brokers[0].voting(), u)
	}
}
