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
