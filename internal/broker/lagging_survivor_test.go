package broker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/repair"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// noRepair is a network on which a broker can fetch no checkpoint.
type noRepair struct{ transport.Network }

func (n noRepair) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	if ch.Name != repair.Channel.Name {
		n.Network.Dial(l, ch, to, open, failed)
	}
}

// Only broker 3 can execute after the recovery. The others order blocks for a while, in which it
// writes many checkpoints that nobody else signs for, and then all restart and forget the plan.
func TestBrokersThatOrderAfterARecoveryCatchUpFromTheOnlyOneThatExecutes(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(4 * time.Second), RetentionBytes: 1 << 30, CheckpointBytes: 20_000})
	l.appendMany(30, 2000)
	l.RunFor(8 * time.Second) // until the first bundles are gone
	for id := range wire.MemberID(3) {
		l.Nodes[id].Machine.Disk.Wipe()
	}
	for id := range wire.MemberID(3) {
		l.Restart(id, func(cfg *broker.Config) { cfg.Network = noRepair{cfg.Network} })
	}
	l.RunFor(2 * time.Second)
	l.apply(l.plan(3))
	for range 12 {
		last := l.status(3).Checkpoint
		l.Await("the survivor's next checkpoint", time.Minute, func() bool { return l.status(3).Checkpoint > last })
	}
	if s := l.status(0); s.Checkpoint > 0 {
		t.Fatalf("a wiped broker has caught up already: %v", s)
	}
	for id := range wire.MemberID(4) {
		l.Nodes[id].Kill()
		l.Restart(id)
	}
	l.Await("every broker votes", 30*time.Second, l.AllVoting)
	if !l.append(2000, 20*time.Second) {
		t.Fatal("nothing is acknowledged after the recovery")
	}
}
