package order_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func idle(t *testing.T) *cluster {
	c := newCluster(t, 7, 1)
	c.start(c.brokers...)
	c.awaitVoting(2*time.Second, c.brokers...)
	c.RunFor(2 * time.Second)
	return c
}

func TestAnIdleBrokerSendsLittleAndKeepsTime(t *testing.T) {
	t.Parallel()
	c := idle(t)
	var frames int
	c.edit = func(from, to wire.Seat, _ *wire.OrderFrame) {
		if from == 3 && to == 4 {
			frames++
		}
	}
	steady := c.brokers[3].order.Steady()
	c.RunFor(10 * time.Second)
	// A block takes a ping with a report, its answer and two votes.
	if frames > 4*26 {
		t.Errorf("%d frames to one peer in 10 s", frames)
	}
	c.atMost("the error of steady time", (time.Duration(c.brokers[3].order.Steady()-steady) - 10*time.Second).Abs(), 10*time.Millisecond)
}

func TestALeaderThatFreezesWhileIdleIsReplacedOnceThereIsWork(t *testing.T) {
	t.Parallel()
	for wait := time.Duration(0); wait < 400*time.Millisecond; wait += 130 * time.Millisecond {
		c := idle(t)
		c.brokers[0].process.Freeze()
		c.RunFor(wait)
		c.submit(c.request(1), c.brokers...)
		c.await(250*time.Millisecond, "the request", func() bool { return len(c.sent) == 0 })
	}
}

func TestAnIdleLeadersSilenceIsNotHeldAgainstIt(t *testing.T) {
	t.Parallel()
	c := idle(t)
	for i := range 12 {
		c.RunFor(time.Second + time.Duration(i)*37*time.Millisecond)
		// It hears of the request late, as if the client had told only the followers.
		c.brokers[0].Latency = 20 * time.Millisecond
		c.submit(c.request(1), c.brokers[1:]...)
		c.await(time.Second, "the request", func() bool { return len(c.sent) == 0 })
		c.brokers[0].Latency = 0
	}
	c.wantTerm(c.brokers[3], 0)
}
