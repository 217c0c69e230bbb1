package order_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestFailedLeaderIsReplacedInHalfASecond(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*cluster, *broker){
		"killed":      func(_ *cluster, b *broker) { b.process.Kill() },
		"frozen":      func(_ *cluster, b *broker) { b.process.Freeze() },
		"powered off": func(_ *cluster, b *broker) { b.PowerLoss() },
		"disk stuck":  func(_ *cluster, b *broker) { b.SyncTime = time.Hour },
		"deaf": func(c *cluster, b *broker) {
			for _, other := range c.brokers {
				c.Cut(other.Machine, b.Machine)
			}
		},
	}
	for name, fault := range faults {
		for _, leaders := range []int{1, 2} {
			if leaders == 2 && (name == "disk stuck" || name == "deaf") {
				continue // each of these costs a timeout of its own
			}
			t.Run(name, func(t *testing.T) {
				c := running(t, 7, 1)
				for _, b := range c.brokers[:leaders] {
					fault(c, b)
				}
				c.RunFor(2 * time.Second)
				c.atMost("stall", c.stall(), 400*time.Millisecond)
				c.wantTerm(c.brokers[6], uint64(leaders))
			})
		}
	}
}

func TestResignationHandsOverAtOnce(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.brokers[1].order.Resign()
	c.RunFor(100 * time.Millisecond)
	c.wantTerm(c.brokers[6], 0)
	c.brokers[0].order.Resign()
	c.RunFor(time.Second)
	c.atMost("stall", c.stall(), 25*time.Millisecond)
	c.wantTerm(c.brokers[0], 2)
}

// sites are four places, with round trips of 20 to 64 ms between them. A frame takes the
// sum of its ends' latencies, so two machines in one site are no closer than that.
var sites = []time.Duration{4 * time.Millisecond, 6 * time.Millisecond, 14 * time.Millisecond, 18 * time.Millisecond}

func spread(c *cluster) {
	for i, b := range c.brokers {
		b.Latency = sites[i%len(sites)]
	}
}

func TestHonestLeaderIsKept(t *testing.T) {
	t.Parallel()
	conditions := map[string]func(*cluster){
		"across sites": spread,
		"on slow disks": func(c *cluster) {
			for _, b := range c.brokers {
				b.SyncTime = 40 * time.Millisecond
			}
		},
		"on a starved machine": func(c *cluster) {
			c.Scheduling = simhost.Delay{Max: 2 * time.Millisecond, Rare: 0.02, Spike: 60 * time.Millisecond}
			c.Work = c.Scheduling
		},
		"when the whole machine pauses": func(c *cluster) {
			for at := time.Second; at < 10*time.Second; at += 2 * time.Second {
				for _, b := range c.brokers {
					c.After(at, b.process.Freeze)
					c.After(at+time.Second, b.process.Thaw)
				}
			}
		},
	}
	for name, apply := range conditions {
		t.Run(name, func(t *testing.T) {
			c := running(t, 7, 1)
			apply(c)
			c.RunFor(12 * time.Second)
			c.awaitProgress(2*time.Second, c.brokers...)
			c.wantTerm(c.brokers[3], 0)
		})
	}
}

func TestFrozenLeaderIsReplacedAcrossSites(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	spread(c)
	c.RunFor(2 * time.Second)
	c.brokers[0].process.Freeze()
	c.RunFor(3 * time.Second)
	c.atMost("stall", c.stall(), time.Second)
	c.wantTerm(c.brokers[3], 1)
}

func TestRequestsSentOnlyToFollowersDoNotDeposeTheLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	c.start(c.brokers...)
	c.awaitProgress(2*time.Second, c.brokers...)
	for range 200 {
		c.submit(c.request(6), c.brokers[1:]...)
		c.RunFor(30 * time.Millisecond)
	}
	c.RunFor(time.Second)
	if len(c.sent) > 0 {
		t.Errorf("%d requests were never ordered", len(c.sent))
	}
	c.wantTerm(c.brokers[3], 0)
}

func TestFloodOfRequestsDoesNotDeposeTheLeader(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	for range 3000 { // more than a member's queue holds, in another order at the leader
		c.submit(c.request(3), c.brokers[0])
		c.submit(c.request(3), c.brokers[1:]...)
	}
	c.RunFor(3 * time.Second)
	c.wantTerm(c.brokers[2], 0)
}

func TestBundleAfterAGapStartsNoTimer(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.openStream()
	c.hold(6, c.brokers...)
	c.RunFor(3 * time.Second)
	c.wantTerm(c.brokers[3], 0)
}
