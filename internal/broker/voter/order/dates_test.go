package order_test

import (
	"testing"
	"time"
)

// A leader whose clock is fast stands for one that lies about it.
func TestAnEagerBundleIsDatedBetweenItsArrivalAndItsDecision(t *testing.T) {
	t.Parallel()
	for _, fast := range []time.Duration{0, 80 * time.Millisecond} {
		c := newCluster(t, 7, 1)
		c.brokers[0].Skew = fast
		c.runFar()
		c.openStream()
		c.RunFor(time.Second)
		eager := 0
		for number := range 20 {
			arrived := c.Now()
			c.hold(uint64(number), c.brokers...)
			c.await(time.Second, "the bundle", func() bool { return c.bundles > number })
			if date := time.Unix(0, c.tip.Time); date.Before(arrived) || date.After(c.Now()) {
				t.Errorf("with the leader %v fast, a bundle was decided after %v, and dated after %v", fast, c.Now().Sub(arrived), date.Sub(arrived))
			}
			eager += len(c.tip.Block.Eager)
			c.RunFor(37 * time.Millisecond)
		}
		if c.wantTerm(c.brokers[1], 0); eager == 0 {
			t.Errorf("with the leader %v fast, no bundle was eager", fast)
		}
	}
}

func TestALeaderWhoseClockIsFarOffHoldsNoBundleUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	c.brokers[0].Skew = 900 * time.Millisecond
	c.runFar()
	c.openStream()
	c.RunFor(time.Second)
	c.hold(0, c.brokers...)
	c.await(200*time.Millisecond, "the bundle", func() bool { return c.bundles > 0 })
	c.wantTerm(c.brokers[1], 0)
}
