package worker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/liar"
)

// One of the first worker's two sources lies, and the other's events are held up on their way. Neither sends anything that
// the other could be late with, so the worker cannot tell its lanes from quiet ones.
func TestAWorkerThatIsSentNothingAsksEveryBrokerBeforeItsLanesStall(t *testing.T) {
	c := start(t, 4, 50*time.Millisecond)
	withholding := false
	for _, id := range []wire.Seat{1, 2} {
		c.Nodes[id].Kill()
		c.Restart(id, func(b *broker.Config) {
			b.Network, b.Disk = liar.Wrap(liar.Config{
				Loop: b.Loop, Network: b.Network, Disk: b.Disk, Trust: b.Trust, Credential: b.Credential, Notary: b.Notary,
				Lies: []string{"withhold"}, Tally: &liar.Tally{}, Active: func() bool { return withholding },
			})
		})
		c.Await("every broker votes", 10*time.Second, c.AllVoting)
	}
	members := c.settle(3)
	c.RunFor(45 * time.Second) // for spares to go
	number := members[0].anyLane()
	withholding = true
	c.RunFor(15 * time.Second)
	c.wantUndisturbed(members...)
	if gap := c.gap[number]; gap < 2*time.Second || gap > 4*time.Second {
		t.Errorf("its lane stood for %v, and the warning is due after 3 s", gap)
	}
	withholding = false
	c.RunFor(45 * time.Second)
	if spares := members[0].process.Loop.Measures().Snapshot().Value(fetch.SparesGauge); spares > 0 {
		t.Errorf("it still has %v spare sources", spares)
	}
	c.wantEachEventOnce()
}

func TestAWarningAddsNoSourceForAHungCall(t *testing.T) {
	c := start(t, 4, 50*time.Millisecond)
	hung := c.settle(3)[0]
	c.RunFor(45 * time.Second)
	hung.handle = slowOnce(hung.anyLane(), time.Minute)
	c.Await("it loses the lane", 10*time.Second, func() bool {
		if spares := hung.process.Loop.Measures().Snapshot().Value(fetch.SparesGauge); spares > 0 {
			t.Fatalf("it has %v spare sources", spares)
		}
		return len(hung.losses) > 0
	})
}
