package order_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Two of four restart, so the voters are no quorum. The liar among them claims the slowest disk there is.
func TestALiarCannotSetHowLongRestartedBrokersWaitToVote(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
		if pong := frame.GetPong(); pong != nil && from == 3 {
			pong.SyncTime = int64(time.Hour)
		}
	}
	for _, b := range c.brokers[:2] {
		b.process.Kill()
		c.start(b)
	}
	c.awaitVoting(5*time.Second, c.brokers...)
}

// One of four is down, so the liar is in every quorum. On a new link, it answers no ping for 20 s, and then only the first.
func TestALiarCannotRaiseTheLeastDelayPastASecond(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	answers := false
	c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
		if pong := frame.GetPong(); pong != nil && from == 3 {
			if pong.Nonce = 1; !answers {
				frame.Content = &wire.OrderFrame_Due{Due: &wire.OrderDue{}}
			}
		}
	}
	c.brokers[3].process.Kill()
	c.start(c.brokers[3])
	c.RunFor(20 * time.Second)
	answers = true
	c.RunFor(3 * time.Second)
	c.atMost("the least delay with all up", c.brokers[0].order.LeastDelay(), 50*time.Millisecond)
	c.brokers[2].process.Kill()
	c.RunFor(3 * time.Second)
	c.atMost("the least delay", c.brokers[0].order.LeastDelay(), time.Second)
}
