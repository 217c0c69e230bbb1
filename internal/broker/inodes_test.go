package broker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Another program takes every inode of two of four disks, and again whenever one is freed.
func TestBrokersWithNoInodesLeftGoOnVoting(t *testing.T) {
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 30, CheckpointBytes: 1 << 20})
	full := l.Nodes[2:]
	for _, n := range full {
		n.Machine.Disk.SetInodes(600)
	}
	l.RunFor(time.Second)
	taken := 0
	take := func(n *brokertest.Node) {
		for err := error(nil); err == nil; taken++ {
			_, err = n.Machine.Disk.Mount().Create(fmt.Sprint("other-", taken), 0)
		}
	}
	for round := range 6 {
		for _, n := range full {
			take(n)
		}
		if round == 3 {
			full[0].Kill()
			l.Restart(2)
			l.Await("all vote", 10*time.Second, l.AllVoting)
		}
		if ordered := l.flood(3 << 20); ordered < 3<<20 {
			t.Fatalf("round %d: the cluster stopped: %v", round, l.status(3))
		}
	}
	if s := l.status(3); !s.DiskLow || s.Checkpoint == 0 {
		t.Errorf("the broker is %v", s)
	}
	for _, n := range full {
		n.Machine.Disk.SetInodes(6000)
	}
	if !l.append(100, 20*time.Second) {
		t.Errorf("with inodes again, nothing is appended: %v", l.status(3))
	}
}
