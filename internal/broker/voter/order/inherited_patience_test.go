package order_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// loadBySteadyTime is load with requests that are dated as a client would, since an outage leaves steady time behind the calendar.
func (c *cluster) loadBySteadyTime() {
	r, err := c.clients[2].SignRequest(c.keys.Cluster, &wire.Request{
		Nonce:   fmt.Append(nil, c.Rand().Uint64()),
		Expires: c.brokers[3].order.Steady() + int64(control.Lifetime),
		Op:      &wire.Request_Ping{Ping: &wire.Ping{}},
	})
	c.must(err)
	c.submit(r, c.brokers...)
	c.After(100*time.Millisecond, c.loadBySteadyTime)
}

// While honest broker 6 is down, liars 0 and 1 cast no vote, so term after term fails. When it is back
// liar 0 leads, and leaves a second between blocks. Without the outage it is replaced in seconds.
func TestALeaderInheritsNoSlownessFromAnOutage(t *testing.T) {
	for name, term := range map[string]uint64{"with no outage": 0, "after an outage": 14} {
		t.Run(name, func(t *testing.T) {
			c := running(t, 7, 1)
			c.gang = []wire.Seat{0, 1}
			if term > 0 {
				c.brokers[6].process.Kill()
				c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
					// Liar 1 makes up each quorum of complaints. Liar 0 must not, or it would resign its own term.
					if from < 2 && frame.GetAgreement() != nil {
						complaint := agree.Sign(c.keys.Notary(1), c.complaint(1<<18))
						frame.Content = &wire.OrderFrame_Agreement{Agreement: &wire.Agreement{Vote: complaint.Signed}}
					}
				}
				c.await(10*time.Minute, "liar 0 leads again", func() bool { return c.brokers[3].term() == term })
				t.Log("the outage took", c.Elapsed())
				c.edit = nil
				c.start(c.brokers[6])
			}
			c.loadBySteadyTime()
			c.dawdle(time.Second)
			from, before := c.Elapsed(), len(c.chain)
			c.RunUntil(5*time.Minute, func() bool { return c.brokers[3].term() > term })
			t.Log(len(c.chain)-before, "blocks were decided in its term")
			c.atMost("the time for which the slow leader stayed", c.Elapsed()-from, 10*time.Second)
		})
	}
}
