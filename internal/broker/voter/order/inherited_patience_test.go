package order_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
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

// Liar 3 says that it votes and does not, so a restarted follower is in every quorum. That one may have written in this term, and
// sits it out. The leader never complains, so all wait for the other follower, whose patience is at its most.
func TestPatienceDoesNotKeepATermThatARestartedBrokerSitsOut(t *testing.T) {
	t.Parallel()
	restartUnderPatience(t, 3)
}

// A liar could claim as many restarts, so followers stop heeding them.
func TestPatienceKeepsNoTermHoweverOftenABrokerRestarts(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	restartUnderPatience(t, 8)
}

func restartUnderPatience(t *testing.T, times int) {
	c := running(t, 4, 1)
	for term := range uint64(16) {
		resignation := agree.Sign(c.keys.Notary(wire.Seat(term%4)), c.complaint(term))
		for _, b := range c.brokers {
			b.order.Step(&wire.Agreement{Vote: resignation.Signed})
		}
		c.RunFor(50 * time.Millisecond)
	}
	c.gang = []wire.Seat{3}
	c.withhold(func(from, _ wire.Seat, _ agree.Claim) bool { return from == 3 })
	c.wantTerm(c.brokers[2], 16)
	c.measure()
	for range times {
		c.brokers[1].process.Kill()
		c.start(c.brokers[1])
		c.awaitProgress(2*time.Minute, c.brokers[:3]...)
	}
	c.atMost("stall", c.stall(), 2*time.Second)
}
