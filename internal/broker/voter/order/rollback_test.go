package order_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// rollback has liars decide blocks while the last brokers are away, and then act as if they had not. The honest brokers
// after the liars restart with them, the first few on old disks that nobody marked. Some that remember are then cut off.
type rollback struct{ n, liars, old, away, cut int }

func (r rollback) restarted() int { return r.liars + max(r.old, 1) }

// play leaves the cluster just after the restarts.
func (r rollback) play(c *cluster) {
	machines := func(brokers []*broker) (all []*simhost.Machine) {
		for _, b := range brokers {
			all = append(all, b.Machine)
		}
		return all
	}
	c.run()
	c.Partition(machines(c.brokers[r.n-r.away:])...)
	c.RunFor(10 * time.Millisecond)
	var earlier []simhost.Snapshot
	for _, b := range c.brokers[:r.liars+r.old] {
		c.gang, earlier = append(c.gang, b.id), append(earlier, b.Disk.Snapshot()) // any of them may be caught voting twice
	}
	c.RunFor(4 * time.Second) // until the cut connections have given up what they held

	for id, b := range c.brokers[:r.restarted()] {
		if b.PowerLoss(); id < len(earlier) {
			b.Disk.Restore(earlier[id])
		}
	}
	c.Heal()
	c.Partition(machines(c.brokers[r.restarted():][:r.cut])...)
	c.start(c.brokers[:r.restarted()]...)
}

// Two quorums share n-2f brokers, so a fork takes as many liars and old disks together.
func TestFewerLiarsAndOldDisksThanTwoQuorumsShareForkNothing(t *testing.T) {
	t.Parallel()
	for _, r := range []rollback{
		{n: 7, liars: 2}, {n: 7, liars: 1, old: 1}, {n: 8, liars: 2, old: 1}, {n: 9, liars: 2, old: 2}, {n: 5, liars: 1, old: 1}, {n: 6, liars: 1, old: 2},
	} {
		// With more away nothing is decided, and with more cut off the rest are no quorum.
		r.away = identity.MostFaulty(r.n)
		for r.cut = 1; r.cut <= r.away; r.cut++ {
			t.Run(fmt.Sprintf("%+v", r), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, r.n, 1)
				r.play(c)
				c.RunFor(20 * time.Second) // which fails on a fork
				c.Heal()
				// Peers now show the old disks up. Their brokers wait to rejoin, which takes a quorum of others.
				c.RunFor(10 * time.Second)
				if quorum.Count(c.brokers, (*broker).voting) >= c.keys.Cluster.Quorum() || r.liars+r.old <= r.away {
					c.awaitProgress(time.Minute, c.brokers...)
				}
			})
		}
	}
}

func TestAnUnmarkedOldDiskBesideTwoLiarsForksNothing(t *testing.T) {
	known.Bug(t)
	c := newCluster(t, 7, 1)
	rollback{n: 7, liars: 2, old: 1, away: 2, cut: 2}.play(c)
	c.RunFor(20 * time.Second) // which fails on a fork
}

// This is the stated limit. It also shows that the test above would notice a fork.
func TestOneMoreOldDiskCanForkTheLog(t *testing.T) {
	t.Parallel()
	for _, r := range []rollback{{n: 7, liars: 2, old: 1, away: 2, cut: 2}, {n: 8, liars: 2, old: 2, away: 2, cut: 2}} {
		watch := &forkWatch{TB: t}
		c := newCluster(watch, r.n, 1)
		r.play(c)
		if !c.RunUntil(20*time.Second, func() bool { return watch.forked }) {
			t.Errorf("%+v forked nothing", r)
		}
	}
}

// forkWatch notes the failure that a cluster reports at a fork.
type forkWatch struct {
	testing.TB
	forked bool
}

func (w *forkWatch) Fatalf(format string, args ...any) {
	if w.forked = w.forked || strings.Contains(format, "forked"); !w.forked {
		w.TB.Fatalf(format, args...)
	}
}
