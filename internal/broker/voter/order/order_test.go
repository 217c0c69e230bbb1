package order_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestRequestsAreOrderedInThreeMessagesAndThreeSyncs(t *testing.T) {
	t.Parallel()
	for _, n := range []int{4, 7} {
		c := newCluster(t, n, 1)
		const delay, sync = 5 * time.Millisecond, time.Millisecond
		c.Latency.Min, c.Latency.Max, c.Latency.Rare = delay, delay, 0
		c.Scheduling, c.Work = simhost.Delay{}, simhost.Delay{}
		for _, b := range c.brokers {
			b.SyncTime = sync
		}
		c.start(c.brokers...)
		c.awaitProgress(2*time.Second, c.brokers...)
		c.load(70 * time.Millisecond)
		c.RunFor(2 * time.Second)
		c.atMost("median wait", percentile(c.waits, 50).Round(sync/10), 3*delay+3*sync)
		c.wantTerm(c.brokers[0], 0)
	}
}

func TestBundleIsOrderedOnceAQuorumHoldsIt(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.openStream()
	c.hold(0, c.brokers[3:]...)
	c.RunFor(time.Second)
	if c.bundles != 0 {
		t.Fatal("a bundle with four holders was ordered")
	}
	c.hold(0, c.brokers[2])
	c.await(20*time.Millisecond, "the bundle", func() bool { return c.bundles == 1 })
}

func TestBusyBrokersReportOnlyWithTheirVotes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	c.Latency.Min, c.Latency.Max, c.Latency.Rare = 3*time.Millisecond, 3*time.Millisecond, 0
	c.run()
	c.openStream()
	blocks, reports := len(c.chain), c.brokers[0].reports
	c.holdEvery(time.Millisecond)
	c.await(25*time.Millisecond, "the last bundle", func() bool { return c.bundles == steadyBundles })
	blocks, reports = len(c.chain)-blocks, c.brokers[0].reports-reports
	// Each of six peers casts two votes a block. The first block's reports had none to go with.
	if most := 6 * 2 * (blocks + 2); reports > most {
		t.Errorf("the leader got %d reports in %d blocks, want at most %d", reports, blocks, most)
	}
}

func TestIdleClusterMakesAFewBlocksASecond(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	c.start(c.brokers...)
	c.RunFor(10 * time.Second)
	if blocks := len(c.chain); blocks < 20 || blocks > 60 {
		t.Errorf("%d blocks in 10 s", blocks)
	}
	c.wantTerm(c.brokers[0], 0)
}

func TestFailedSyncSilencesTheBroker(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	c.brokers[3].process.Kill()
	c.brokers[2].Disk.FailSyncAt(1)
	c.RunFor(100 * time.Millisecond)
	height := len(c.chain)
	c.RunFor(time.Second)
	if c.brokers[2].failure == nil || len(c.chain) != height {
		t.Errorf("failure %v; height went from %d to %d", c.brokers[2].failure, height, len(c.chain))
	}
}

func TestPausedBrokerCatchesUpAndBlamesNobody(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	paused := c.brokers[4]
	paused.process.Freeze()
	c.RunFor(8 * time.Second)
	paused.process.Thaw()
	c.awaitProgress(time.Second, paused)
	c.RunFor(time.Second)
	if paused.order.Complained() {
		t.Error("it complained of the leader")
	}
	c.atMost("stall", c.stall(), 50*time.Millisecond)
}

func TestQuorumReturns(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{300 * time.Millisecond, 20 * time.Second} {
		c := running(t, 7, 1)
		c.Partition(c.brokers[0].Machine, c.brokers[1].Machine, c.brokers[2].Machine)
		c.RunFor(outage)
		c.Heal()
		c.awaitProgress(2*time.Second, c.brokers...)
	}
}
