package worker_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// Each store freezes by itself, at a member that is needed because two others are dead.
func TestOneFrozenStoreCostsUnderASecond(t *testing.T) {
	t.Parallel()
	for store := range 10 {
		t.Run(fmt.Sprint(store), func(t *testing.T) {
			c := startWithTwoMembersDead(t)
			c.Nodes[store/2].Stores[store%2].Freeze()
			c.RunFor(4 * time.Second)
			if gap := slices.Max(c.gap[:]); gap >= time.Second {
				t.Errorf("a lane paused for %v", gap)
			}
			c.wantEachEventOnce()
		})
	}
}

// The members must fetch again all that the frozen stores took since the last checkpoint.
func TestFrozenStoresCostNoMoreLongAfterACheckpoint(t *testing.T) {
	c := startWithTwoMembersDead(t)
	c.RunFor(20 * time.Second)
	for m, n := range c.Nodes[:5] {
		k := busiestStore(n)
		if m == 2 { // events whose every copy is gone could not be delivered
			k = 1 - k
		}
		n.Stores[k].Freeze()
	}
	c.RunFor(4 * time.Second)
	c.wantPausesOfAboutASecond()
}

// Crowded hosts lose their cores for 5 to 50 ms at a time. Here every store does, for a fiftieth of the time.
func TestStoresThatAllFreezeBrieflyHardlyLengthenTheTail(t *testing.T) {
	const ms = time.Millisecond
	c := start(t, 7, 4*ms, identitytest.Stores(6))
	var waits []time.Duration
	for _, m := range c.settle(lanes) {
		m.handle = func(call worker.Call) (time.Duration, error) {
			for _, e := range call.Events {
				waits = append(waits, c.Elapsed()-time.Duration(e.Origin.Time))
			}
			return 0, nil
		}
	}
	random, thawAt := rand.New(rand.NewPCG(1, 2)), map[*simhost.Process]int{}
	for now := 1; now < 5000; now++ {
		for _, n := range c.Nodes {
			for _, s := range n.Stores {
				if thawAt[s] == now {
					s.Thaw()
				} else if thawAt[s] < now && random.IntN(1400) == 0 && now < 4900 {
					s.Freeze()
					thawAt[s] = now + 5 + random.IntN(45)
				}
			}
		}
		c.RunFor(ms)
	}
	slices.Sort(waits)
	if tail := waits[len(waits)*99/100] - waits[len(waits)/2]; tail > 5*ms {
		t.Errorf("from block to handler, the p99 is %v over the median", tail)
	}
	c.wantEachEventOnce()
}
