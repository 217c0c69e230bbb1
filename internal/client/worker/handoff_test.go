package worker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A new owner's first events are read as old ones, though they are not.
func TestAHandoffIsShortThoughOneOfTheNewOwnersHomesStops(t *testing.T) {
	c := start(t, 4, 5*time.Millisecond, identitytest.Stores(1))
	c.settle(2)
	for after := time.Duration(0); after < 4*time.Millisecond; after += time.Millisecond / 2 {
		joiner := c.work(2)
		c.Await("it has joined", time.Second, func() bool { return len(joiner.sessions) > 0 })
		for len(joiner.held) == 0 {
			c.RunFor(time.Millisecond / 4)
		}
		c.RunFor(after)
		home := c.Nodes[joiner.sessions[0]%wire.WorkerID(len(c.Nodes))].Stores[0]
		home.Freeze()
		c.RunFor(200 * time.Millisecond)
		home.Thaw()
		c.RunFor(100 * time.Millisecond)
		joiner.Leave()
		c.Await("it has left", time.Second, func() bool { return joiner.stopped })
		c.RunFor(300 * time.Millisecond)
	}
	if gap := slices.Max(c.gap[:]); gap > 60*time.Millisecond {
		t.Errorf("a lane paused for %v", gap)
	}
	c.wantEachEventOnce()
}
