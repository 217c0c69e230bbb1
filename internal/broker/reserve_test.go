package broker_test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// leave has another program take all but so many free bytes of every disk.
func (l *loaded) leave(bytes int64) { l.leaveOn(l.Nodes, bytes) }

func (l *loaded) leaveOn(nodes []*brokertest.Node, bytes int64) {
	l.t.Helper()
	for _, n := range nodes {
		folder := n.Machine.Disk.Mount()
		free, _, err := folder.Space()
		if err == nil {
			err = disk.Publish(folder, fmt.Sprint("other-", bytes), func(f disk.File) error { return f.Allocate(free - bytes) })
		}
		if err != nil {
			l.t.Fatal(err)
		}
	}
	l.RunFor(300 * time.Millisecond)
}

// flood has each of the last f members put the largest request in block after block. It
// returns the bytes ordered, once that is enough or no more are. Only execution refuses them.
func (l *loaded) flood(enough int) (ordered int) {
	const size = control.MaxRequestBytes - 2<<10
	stopped := false
	for member := l.Keys.Cluster.Quorum(); member < len(l.Nodes); member++ {
		core, _ := l.Client(wire.MemberID(member), identity.Producer)
		var send func()
		send = func() {
			open := &wire.OpenProducer{Name: strings.Repeat("x", size)}
			core.Submit(&wire.Request{Op: &wire.Request_OpenProducer{OpenProducer: open}}, 3*time.Second, func(_ *wire.Result, err error) {
				if stopped = stopped || !errors.Is(err, client.ErrInvalid) || ordered >= enough; !stopped {
					ordered += size
					send()
				}
			})
		}
		send()
	}
	l.Await("the flood ends", 10*time.Minute, func() bool { return stopped })
	return ordered
}

func (l *loaded) expectRequestsExecuted() {
	l.t.Helper()
	admin, _ := l.Client(0, identity.Admin)
	if l.request(admin, &wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}}, 30*time.Second) == nil {
		l.t.Errorf("no request is executed: %v", l.status(0))
	}
}

func TestTheReserveForVotesHoldsTheLargestBlocks(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and takes minutes under the race detector")
	}
	for name, c := range map[string]struct {
		brokers         int
		disk            int64
		checkpointBytes uint64
		flood           int
	}{
		"small disks":       {7, 128 << 20, 1 << 20, 24 << 20},
		"large checkpoints": {4, 1 << 30, 1 << 30, 140 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLoaded(t, c.brokers, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 40, CheckpointBytes: c.checkpointBytes})
			for _, n := range l.Nodes {
				n.Machine.Disk.SetCapacity(c.disk)
			}
			l.leave(c.disk / 2) // the disk is filling
			l.leave(0)
			if ordered := l.flood(c.flood); ordered < c.flood {
				t.Fatalf("the cluster stopped after %d MiB of blocks: %v", ordered>>20, l.status(0))
			}
			l.expectRequestsExecuted()
		})
	}
}

// refusing is a disk that has no room for one kind of file, for as long as a test says.
type refusing struct {
	disk.FS
	prefix string
	full   *bool
}

func (d refusing) Rename(from, to string) error {
	if *d.full && strings.HasPrefix(to, d.prefix) {
		return syscall.ENOSPC
	}
	return d.FS.Rename(from, to)
}

// Nothing that frees votes may wait for another vote or block, or for the room that votes took.
func TestAClusterGoesOnAfterVotesHaveTakenAllTheirRoom(t *testing.T) {
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 30, CheckpointBytes: 4 << 20})
	late := true
	for id, n := range l.Nodes {
		n.Kill()
		n.Machine.Disk.SetCapacity(64 << 20)
		l.Restart(wire.MemberID(id), func(cfg *broker.Config) { cfg.Disk = refusing{cfg.Disk, "checkpoint-", &late} })
	}
	l.Await("all vote", 5*time.Second, l.AllVoting)
	l.leave(16 << 20)
	l.leave(0)
	if ordered := l.flood(64 << 20); l.status(0).Checkpoint > 0 || ordered < 4<<20 || ordered > 8<<20 {
		t.Fatalf("%d bytes were ordered, and the broker is %v", ordered, l.status(0))
	}
	l.RunFor(10 * time.Second)
	late = false
	l.expectRequestsExecuted()
}

func TestLargeOldBlocksDoNotTakeTheRoomOfPayloads(t *testing.T) {
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 30, CheckpointBytes: 1 << 20})
	for _, n := range l.Nodes {
		n.Machine.Disk.SetCapacity(128 << 20)
	}
	l.RunFor(time.Second)
	before := l.status(0).DiskRoom
	l.flood(48 << 20)
	if taken := before - l.status(0).DiskRoom; taken > 24<<20 {
		t.Errorf("48 MiB of blocks under stable checkpoints take %d MiB", taken>>20)
	}
}

// Only a later floor can make room, and the broker cannot execute up to one.
func TestABrokerWithNoRoomForAChapterJumpsAndFreesWhatHasExpired(t *testing.T) {
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 2 << 20, CheckpointBytes: 20_000})
	full := false
	l.Nodes[3].Kill()
	l.Nodes[3].Machine.Disk.SetCapacity(64 << 20)
	l.Restart(3, func(cfg *broker.Config) { cfg.Disk = refusing{cfg.Disk, "chapter-", &full} })
	l.Await("all vote", 5*time.Second, l.AllVoting)
	l.Nodes[3].Machine.Latency = 20 * time.Millisecond // so its checkpoints are never its peers' latest
	full = true
	for range 1000 {
		l.appendMany(1, 50_000)
		l.RunFor(20 * time.Millisecond)
	}
	if s := l.status(3); s.DiskLow || s.StoredBytes > 30<<20 {
		t.Errorf("of 50 MB, it holds %d MiB, at checkpoint %d of %d", s.StoredBytes>>20, s.Checkpoint, l.status(0).Checkpoint)
	}
}
