package worker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Each store freezes by itself, at a member that is needed because two others are dead.
func TestOneFrozenStoreCostsUnderASecond(t *testing.T) {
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
