package worker_test

import (
	"testing"
	"time"
)

func TestAWorkerOnAMachineThatGrowsEverSlowerKeepsItsLanes(t *testing.T) {
	c := start(t, 4, 50*time.Millisecond)
	members := c.settle(2)
	for _, wait := range []time.Duration{1300 * time.Millisecond, 4 * time.Second} {
		members[0].process.Freeze()
		c.RunFor(wait)
		members[0].process.Thaw()
		c.RunFor(time.Second)
	}
	c.wantUndisturbed(members...)
	c.wantEachEventOnce()
}
