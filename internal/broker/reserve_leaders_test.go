package broker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/liar"
)

// The blocks of rounds that fail are in vote logs too, and bring no checkpoint nearer.
func TestTheReserveForVotesHoldsTheBlocksOfHostileLeaders(t *testing.T) {
	const diskSize, flood = 128 << 20, 24 << 20
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 40, CheckpointBytes: 1 << 20})
	var lies liar.Tally
	l.Nodes[3].Kill()
	l.Restart(3, func(cfg *broker.Config) {
		cfg.Network, _ = liar.Wrap(liar.Config{
			Loop: cfg.Loop, Network: cfg.Network, Trust: cfg.Trust, Notary: cfg.Notary,
			Lies: []string{"equivocate", "misreport"}, Tally: &lies, Active: func() bool { return true },
		})
	})
	l.Await("all vote", 5*time.Second, l.AllVoting)
	honest := l.Nodes[:3]
	for _, n := range honest {
		n.Machine.Disk.SetCapacity(diskSize)
		loop.Every(n.Loop, 50*time.Millisecond, func() {
			if n.Broker.Leads() {
				n.Broker.Resign()
			}
		})
	}
	l.leaveOn(honest, diskSize/2)
	l.leaveOn(honest, 0)
	if ordered := l.flood(flood); ordered < flood || lies.Counts()["equivocate"] == 0 {
		t.Fatalf("%d MiB of blocks were ordered beside the lies %v: %v", ordered>>20, lies.Counts(), l.status(0))
	}
	l.expectRequestsExecuted()
}
