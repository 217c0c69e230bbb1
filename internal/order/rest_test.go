package order_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/wire"
)

// starvedLeader returns a busy cluster whose leader's timers run late.
func starvedLeader(t *testing.T, prepare func(*cluster)) *cluster {
	c := newCluster(t, 7, 1)
	c.brokers[0].TimerLag = 4 * time.Millisecond
	prepare(c)
	c.run()
	c.load(2 * time.Millisecond)
	return c
}

func TestLeaderShortOfProcessorsMakesFewerBlocksAndIsKept(t *testing.T) {
	t.Parallel()
	blocks := func(c *cluster) int {
		c.RunFor(3 * time.Second)
		c.wantTerm(c.brokers[3], 0)
		return len(c.chain)
	}
	starved := blocks(starvedLeader(t, func(*cluster) {}))
	if usual := blocks(starvedLeader(t, func(c *cluster) { c.brokers[0].TimerLag = 0 })); starved > usual/2 {
		t.Errorf("it made %d blocks, against %d with time to spare", starved, usual)
	}
}

// The leader then takes the one slow broker for part of every quorum, and its followers do not.
func TestLiarsThatLookSlowOnlyToTheLeaderCannotMakeItRestTooLong(t *testing.T) {
	t.Parallel()
	c := starvedLeader(t, func(c *cluster) {
		c.Latency.Max, c.Work.Max = 200*time.Microsecond, 100*time.Microsecond
		for _, b := range c.brokers {
			b.SyncTime = 100 * time.Microsecond
		}
		c.brokers[4].SyncTime = 20 * time.Millisecond
		c.edit = func(from, to wire.MemberID, frame *wire.OrderFrame) {
			if pong := frame.GetPong(); pong != nil && from >= 5 && to == 0 {
				pong.SyncTime = int64(time.Second)
			}
		}
	})
	c.RunFor(5 * time.Second)
	c.wantTerm(c.brokers[3], 0)
}
