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

func (c *cluster) wantTrueDate(number int, holders ...*broker) {
	c.t.Helper()
	arrived := c.Now()
	c.hold(uint64(number), holders...)
	c.await(10*time.Second, "the bundle", func() bool { return c.bundles > number })
	if date := time.Unix(0, c.tip.Time); date.Before(arrived) || date.After(c.Now()) {
		c.t.Errorf("a bundle was dated %v after its arrival", date.Sub(arrived))
	}
}

// wantTrueDateAfterAnOutage has five of seven brokers go on. Some of them last through the outage, and some come back slow.
func wantTrueDateAfterAnOutage(t *testing.T, lasting, slow int) {
	c := running(t, 7, 1)
	c.openStream()
	for _, b := range c.brokers[lasting:] {
		b.process.Kill()
	}
	c.RunFor(20 * time.Second)
	for _, b := range c.brokers[5-slow:] {
		b.Skew = -10 * time.Second
	}
	c.start(c.brokers[lasting:5]...)
	c.wantTrueDate(0, c.brokers[:5]...)
}

func TestAfterAnOutageSlowClocksInABareQuorumHoldNoDateBack(t *testing.T) {
	t.Parallel()
	wantTrueDateAfterAnOutage(t, 0, 1)
	wantTrueDateAfterAnOutage(t, 4, 1)
	wantTrueDateAfterAnOutage(t, 3, 2)
}

func TestFourFastClocksOfSevenMoveNoDate(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.openStream()
	for _, b := range c.brokers[:4] {
		b.Skew = time.Hour
	}
	for range 30 {
		if c.RunFor(100 * time.Millisecond); time.Unix(0, c.tip.Time).After(c.Now()) {
			t.Fatal("block time has followed them")
		}
	}
}

func TestThreeBrokersThatComeBackWithFastClocksMoveNoDate(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	for _, b := range c.brokers[2:] {
		b.process.Kill()
		b.Skew = time.Hour
	}
	c.RunFor(5 * time.Second)
	c.start(c.brokers[2:5]...)
	c.awaitProgress(10*time.Second, c.brokers[:5]...)
	if c.RunFor(3 * time.Second); c.Now().Sub(time.Unix(0, c.tip.Time)).Abs() > time.Second {
		t.Error("block time is wrong")
	}
}

// bareQuorumInDoubt has three right clocks beside two slow ones after an outage. They look like three fast clocks beside two right ones.
func bareQuorumInDoubt(c *cluster, lasting int) {
	c.openStream()
	for _, b := range c.brokers[lasting:] {
		b.process.Kill()
	}
	c.RunFor(20 * time.Second)
	c.brokers[3].Skew, c.brokers[4].Skew = -10*time.Second, -10*time.Second
	c.start(c.brokers[lasting:5]...)
}

func TestAfterMostRestartTwoSlowClocksInABareQuorumHoldNoDateBack(t *testing.T) {
	t.Parallel()
	cures := map[string]func(*cluster){
		"a sixth broker":       func(c *cluster) { c.start(c.brokers[5]) },
		"a clock that is true": func(c *cluster) { c.brokers[4].Skew = 0 },
	}
	for name, cure := range cures {
		for lasting := range 3 {
			c := running(t, 7, 1)
			bareQuorumInDoubt(c, lasting)
			arrived := c.Now()
			c.hold(0, c.brokers[:5]...)
			c.RunFor(5 * time.Second)
			c.awaitProgress(10*time.Second, c.brokers[:5]...) // requests go on meanwhile
			if c.bundles > 0 {
				t.Fatalf("with %d lasting, a bundle was ordered while block time was %v behind", lasting, c.Now().Sub(time.Unix(0, c.tip.Time)))
			}
			cure(c)
			c.await(10*time.Second, "the bundle, after "+name, func() bool { return c.bundles > 0 })
			if date := time.Unix(0, c.tip.Time); date.Before(arrived) || date.After(c.Now()) {
				t.Errorf("after %s, a bundle was dated %v after its arrival", name, date.Sub(arrived))
			}
		}
	}
}

func TestWrongClocksStopNoBundleWhileBlockTimeIsRight(t *testing.T) {
	t.Parallel()
	for _, skews := range [][2]time.Duration{{time.Hour, time.Hour}, {-time.Hour, -time.Hour}, {time.Hour, -time.Hour}, {1100 * time.Millisecond, 300 * time.Millisecond}} {
		c := running(t, 7, 1)
		c.openStream()
		c.brokers[5].process.Kill()
		c.brokers[6].process.Kill()
		c.brokers[3].Skew, c.brokers[4].Skew = skews[0], skews[1]
		c.RunFor(3 * time.Second)
		c.hold(0, c.brokers[:5]...)
		c.await(time.Second, "the bundle", func() bool { return c.bundles > 0 })
	}
}

// Every calendar that a broker hears is then over a second behind its own.
func TestSlowLinksAreNotTakenForWrongClocks(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.openStream()
	c.Latency.Min, c.Latency.Max = 1200*time.Millisecond, 1300*time.Millisecond
	c.RunFor(30 * time.Second)
	c.hold(0, c.brokers...)
	c.await(2*time.Minute, "the bundle", func() bool { return c.bundles > 0 })
}
