package worker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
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
