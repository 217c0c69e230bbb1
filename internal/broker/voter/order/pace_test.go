package order_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// quick returns a busy cluster in which a height takes about a millisecond.
func quick(t *testing.T) *cluster {
	c := newCluster(t, 7, 1)
	c.Latency = simhost.Delay{Max: 200 * time.Microsecond}
	c.Work, c.Scheduling = simhost.Delay{Max: 50 * time.Microsecond}, simhost.Delay{}
	for _, b := range c.brokers {
		b.SyncTime = 50 * time.Microsecond
	}
	c.run()
	c.load(2 * time.Millisecond)
	return c
}

func (c *cluster) blocksInASecond() int {
	before := len(c.chain)
	c.RunFor(time.Second)
	return len(c.chain) - before
}

func TestALeaderKeepsThePaceAndItsPlace(t *testing.T) {
	t.Parallel()
	c := quick(t)
	c.RunFor(2 * time.Second)
	if blocks := c.blocksInASecond(); blocks < 100 || blocks > 126 {
		t.Errorf("%d blocks a second", blocks)
	}
	c.wantTerm(c.brokers[3], 0)
}

// The alarm is first set for the later time at which a block would go ahead of an undecided one.
func TestALeaderWithStoresKeepsItsQuickerPace(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1, identitytest.Stores(1))
	c.Latency, c.Work = simhost.Delay{Max: 200 * time.Microsecond}, simhost.Delay{}
	c.start(c.brokers...)
	c.awaitVoting(time.Second, c.brokers...)
	c.RunFor(time.Second)
	c.measure()
	for range 50 {
		c.submit(c.request(0), c.brokers...)
		c.await(time.Second, "the request", func() bool { return len(c.sent) == 0 })
	}
	c.atMost("median wait", percentile(c.waits, 50), 5*time.Millisecond)
}

func TestFollowersDoNotLetAHastyLeaderMultiplyBlocks(t *testing.T) {
	t.Parallel()
	c := quick(t)
	c.brokers[0].hasty = true
	if blocks := c.blocksInASecond(); blocks < 150 || blocks > 201 {
		t.Errorf("%d blocks a second", blocks)
	}
}

// starved returns a busy cluster in which the timers of the leader and the next few run late.
func starved(t *testing.T, brokers int, prepare func(*cluster)) *cluster {
	c := newCluster(t, 7, 1)
	for _, b := range c.brokers[:brokers] {
		b.TimerLag = 4 * time.Millisecond
	}
	prepare(c)
	c.run()
	c.brokers[0].order.Endure()
	c.load(2 * time.Millisecond)
	return c
}

func TestBlocksAreFewerOnlyIfMostBrokersAreShortOfProcessors(t *testing.T) {
	t.Parallel()
	blocks := func(brokers int) int {
		c := starved(t, brokers, func(*cluster) {})
		c.RunFor(3 * time.Second)
		c.wantTerm(c.brokers[3], 0)
		return len(c.chain)
	}
	if usual, few, most := blocks(0), blocks(3), blocks(4); most > usual/2 || few < usual*3/4 {
		t.Errorf("%d blocks with time to spare, %d with three brokers starved, and %d with four", usual, few, most)
	}
}

func TestBlocksKeepTheirPaceWhileOnlyHostsMakeTimersLate(t *testing.T) {
	t.Parallel()
	blocks := func(robbed bool) int {
		c := starved(t, 7, func(c *cluster) {
			for _, b := range c.brokers {
				b.robbed = robbed
			}
		})
		c.RunFor(2 * time.Second)
		c.wantTerm(c.brokers[3], 0)
		return c.blocksInASecond()
	}
	if robbed, full := blocks(true), blocks(false); robbed < 2*full {
		t.Errorf("%d blocks a second on crowded hosts, and %d on full machines", robbed, full)
	}
}

func TestALeaderStillLeavesACrowdedHost(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.brokers[0].TimerLag, c.brokers[0].robbed = 4*time.Millisecond, true
	c.RunFor(5 * time.Second)
	c.wantTerm(c.brokers[3], 1)
}

// The leader then takes the one slow broker for part of every quorum, and its followers do not.
func TestLiarsThatLookSlowOnlyToTheLeaderCannotMakeItRestTooLong(t *testing.T) {
	t.Parallel()
	c := starved(t, 4, func(c *cluster) {
		c.Latency.Max, c.Work.Max = 200*time.Microsecond, 100*time.Microsecond
		for _, b := range c.brokers {
			b.SyncTime = 100 * time.Microsecond
		}
		c.brokers[4].SyncTime = 20 * time.Millisecond
		c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
			if pong := frame.GetPong(); pong != nil && from >= 5 && to == 0 {
				pong.SyncTime = int64(time.Second)
			}
		}
	})
	c.RunFor(5 * time.Second)
	c.wantTerm(c.brokers[3], 0)
}

func TestBrokersReportOnceForEachBlock(t *testing.T) {
	t.Parallel()
	c := quick(t)
	c.openStream()
	blocks, reports := len(c.chain), c.brokers[0].reports
	c.holdEvery(time.Millisecond)
	c.await(12*time.Millisecond, "the last bundle", func() bool { return c.bundles == steadyBundles })
	blocks, reports = len(c.chain)-blocks, c.brokers[0].reports-reports
	if most := 6 * (blocks + 4); reports > most {
		t.Errorf("the leader got %d reports in %d blocks, want at most %d", reports, blocks, most)
	}
}

func TestFollowersReadReportsInProposals(t *testing.T) {
	t.Parallel()
	c, frames := quick(t), 0
	c.openStream()
	c.edit = func(_, to wire.Seat, frame *wire.OrderFrame) {
		if to == 3 && frame.Report != nil {
			frames++
		}
	}
	blocks, reports := len(c.chain), c.brokers[3].reports
	c.holdEvery(time.Millisecond)
	if blocks, reports = len(c.chain)-blocks, c.brokers[3].reports-reports; frames > blocks || reports < 5*blocks {
		t.Errorf("in %d blocks a follower had %d reports, of which %d came from their brokers", blocks, reports, frames)
	}
}

// No request is waiting, and the leader alone was told of the last bundle.
func TestALeaderThatFreezesWithTheOnlyReportsIsReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	c.start(c.brokers...)
	c.awaitVoting(time.Second, c.brokers...)
	c.openStream()
	c.hold(0, c.brokers...)
	c.await(time.Second, "the first bundle", func() bool { return c.bundles == 1 })
	c.brokers[0].process.Freeze()
	c.hold(1, c.brokers[1:]...)
	c.await(300*time.Millisecond, "the second", func() bool { return c.bundles == 2 })
}

// holdSteadily returns the mean time between blocks, and a bundle's mean wait, over a second of bundles.
func (c *cluster) holdSteadily() (gap, wait time.Duration) {
	c.openStream()
	blocks := len(c.chain)
	wait = c.holdEvery(time.Second / steadyBundles)
	return time.Second / time.Duration(len(c.chain)-blocks), wait
}

func TestLateTimersDoNotMakeBundlesMissTheirBlock(t *testing.T) {
	t.Parallel()
	c := starved(t, 7, func(*cluster) {})
	c.RunFor(2 * time.Second)
	if gap, wait := c.holdSteadily(); gap < 20*time.Millisecond || wait > gap {
		t.Errorf("bundles took %v to be ordered, with %v between blocks", wait, gap)
	}
}

// Each proposal starts the schedule again, and nothing is due from a leader until it has been reported.
func TestAHastyLeaderCannotPutReportsOff(t *testing.T) {
	t.Parallel()
	for _, c := range []*cluster{quick(t), starved(t, 7, func(*cluster) {})} {
		c.RunFor(2 * time.Second)
		c.brokers[0].hasty = true
		if gap, wait := c.holdSteadily(); wait > 3*gap {
			t.Errorf("bundles took %v to be ordered, with %v between blocks", wait, gap)
		}
	}
}

// A height takes longer than the gap here, so each block goes ahead of the last one's decision, and of its ACCEPTs.
func TestAReportIsInTimeForABlockThatGoesAhead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1, identitytest.Stores(1))
	c.Latency = simhost.Delay{Min: 1800 * time.Microsecond, Max: 2200 * time.Microsecond}
	c.Work, c.Scheduling = simhost.Delay{}, simhost.Delay{}
	for _, b := range c.brokers {
		b.SyncTime = 2700 * time.Microsecond
	}
	c.run()
	c.RunFor(2 * time.Second)
	c.openStream()
	apart := 0
	c.edit = func(_, to wire.Seat, frame *wire.OrderFrame) {
		if to != 0 && frame.Report != nil && frame.Content == nil {
			apart++
		}
	}
	// A hop to the leader, half a gap and a height take 15 ms.
	c.atMost("the mean wait", c.holdEvery(time.Millisecond), 31*time.Millisecond/2)
	if apart > 100 {
		t.Errorf("followers got %d reports in frames of their own", apart)
	}
}
