package order_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestMoreThanFComplaintsOfTheLastTermStopNothing(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	for _, id := range []wire.Seat{4, 5, 6} {
		c.complainForEver(id)
	}
	c.RunFor(time.Second)
	c.awaitProgress(time.Second, c.brokers...)
	c.wantTerm(c.brokers[3], 0)
}

func TestLiarsThatMisreportThemselvesNeitherDeposeNorShieldALeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	c.gang = []wire.Seat{5, 6}
	c.brokers[5].lies, c.brokers[6].lies = []string{"misreport"}, []string{"misreport"}
	c.run()
	c.lying = true
	c.RunFor(3 * time.Second)
	c.wantTerm(c.brokers[2], 0)
	for _, b := range c.brokers[:5] {
		if b.behind || b.order.Health().Shortage > 0 || b.order.Health().Target > uint64(len(c.chain)) {
			t.Errorf("broker %d believed the liars: behind %v, %+v", b.id, b.behind, b.order.Health())
		}
	}
	c.lying = false
	c.gang = []wire.Seat{0, 6} // the leader freezes in place of one liar
	c.brokers[5].lies = nil
	c.brokers[5].process.Kill()
	c.start(c.brokers[5])
	c.awaitVoting(2*time.Second, c.brokers...)
	c.lying = true
	c.RunFor(2 * time.Second)
	c.measure()
	c.brokers[0].process.Freeze()
	c.RunFor(2 * time.Second)
	c.atMost("stall", c.stall(), 400*time.Millisecond)
}

// With one liar ahead for ever, an honest peer that is one step ahead makes a broker look behind.
func TestACensorIsReplacedByBrokersThatAreAlwaysAStepBehind(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	c.gang, c.brokers[0].lies = []wire.Seat{0}, []string{"censor"}
	c.run()
	c.openStream()
	c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
		// Broker 1's word stands for that of an honest peer whom the liar serves first.
		if ping := frame.GetPing(); ping != nil && from <= 1 {
			ping.Height += 15
		}
	}
	c.RunFor(200 * time.Millisecond)
	c.lying = true
	c.hold(0, c.brokers...)
	c.await(10*time.Second, "the bundle", func() bool { return c.bundles == 1 })
}
