package broker_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// The disks are full of events that may not go. A worker rejects each small one, with the
// longest reason, which would leave more in history than the whole reserve.
func TestAWorkerCannotFillTheReserveWithValidCommits(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and takes minutes under the race detector")
	}
	const events = 96 * group.MaxRejections
	keys := identitytest.New(4, 1, func(c *wire.Cluster) {
		c.Settings.RetentionBytes, c.Settings.CheckpointBytes = 1<<30, 1<<20
		c.Groups[0].SessionTimeout = int64(time.Minute)
	})
	l := &loaded{Cluster: brokertest.Start(t, keys.Cheap(), 1), t: t}
	for _, n := range l.Nodes {
		n.Machine.Disk.SetCapacity(40 << 20)
	}
	writer, _ := l.Client(0, identity.Producer)
	producer.Open(producer.Config{Client: writer}, time.Minute, func(p *producer.Producer, _ error) { l.producer = p })
	l.Await("the producer opens", 5*time.Second, func() bool { return l.producer != nil })
	for range events / group.MaxRejections {
		if _, _, err := l.producer.Add(nil, slices.Repeat([]lane.Fields{{Lane: lane.ID{Topic: 1}}}, group.MaxRejections)); err != nil {
			t.Fatal(err)
		}
		l.RunFor(10 * time.Millisecond)
	}
	for l.append(500_000, time.Second) {
	}

	core, _ := l.Client(3, identity.Worker)
	submit := func(op *wire.GroupRequest) *wire.GroupResult {
		return l.request(core, &wire.Request{Op: &wire.Request_Group{Group: op}}, 2*time.Second).GetGroup()
	}
	id := submit(&wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: identitytest.Group}}}).GetWorker()
	f := fetch.New(fetch.Config{
		Client: core, Topic: 1, Group: identitytest.Group, Worker: wire.WorkerID(id), Ready: func(uint32) {}, Failed: func(uint32, error) {},
	})
	f.Open(0, 1, 0)
	l.RunFor(time.Second)
	var committed uint64
	for ; committed < events; committed += group.MaxRejections {
		entry := &wire.LaneCommit{Epoch: 1, Offset: committed + group.MaxRejections}
		for offset := committed; offset < entry.Offset; offset++ {
			entry.Rejections = append(entry.Rejections, &wire.Rejection{Offset: offset, Reason: strings.Repeat("x", group.MaxReasonBytes)})
		}
		var vouchers []*wire.Signed
		f.Vouch([]fetch.Span{{From: committed, To: entry.Offset}}, func(v fetch.Vouched) { vouchers = v.Vouchers })
		l.Await("the sources vouch", 5*time.Second, func() bool { return vouchers != nil })
		commit := &wire.Commit{Worker: id, Vouchers: vouchers, Lanes: []*wire.LaneCommit{entry}}
		if submit(&wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}}) == nil {
			break
		}
		l.RunFor(50 * time.Millisecond)
	}

	if committed < 4*group.MaxRejections {
		t.Fatalf("only %d events were committed", committed)
	}
	l.RunFor(4 * time.Minute)
	l.expectRequestsExecuted()
	if s := l.status(0); s.Checkpoint+1024 < s.Height {
		t.Errorf("after %d rejections, the latest checkpoint is at %d of %d", committed, s.Checkpoint, s.Height)
	}
}

// afterBurst sends 14 MB at once into a size of 4 MiB.
func afterBurst(t *testing.T, capacity int64) *loaded {
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 4 << 20, CheckpointBytes: 1 << 20})
	for _, n := range l.Nodes {
		n.Machine.Disk.SetCapacity(capacity)
	}
	l.burst()
	return l
}

func (l *loaded) burst() {
	var producers []*producer.Producer
	for member := range wire.MemberID(4) {
		core, _ := l.Client(member, identity.Producer)
		producer.Open(producer.Config{Client: core}, time.Minute, func(p *producer.Producer, _ error) { producers = append(producers, p) })
	}
	l.Await("the producers open", 5*time.Second, func() bool { return len(producers) == 4 })
	for _, n := range l.Nodes {
		n.Machine.Latency = 50 * time.Millisecond // so that all is stored before any is ordered
	}
	for _, p := range slices.Repeat(producers, 4) {
		if _, _, err := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1}, Value: make([]byte, 900_000)}}); err != nil {
			l.t.Fatal(err)
		}
	}
	l.RunFor(10 * time.Second)
}

// outlastsBursts reports whether appends go on after this burst and three more. By chance, one may fall into steps that fit.
func (l *loaded) outlastsBursts(limit time.Duration) bool {
	for range 3 {
		if !l.append(100, limit) {
			return false
		}
		l.burst()
	}
	return l.append(100, limit)
}

func (l *loaded) expectSizeKept() {
	l.t.Helper()
	admin, _ := l.Client(0, identity.Admin)
	topic := l.request(admin, &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: 1}}}, 5*time.Second).GetTopic()
	if kept := topic.GetRetention().GetKeptBytes(); kept < 4<<20 {
		l.t.Errorf("the disks keep only %d bytes", kept)
	}
}

// After a stall, one block can order several times checkpoint_bytes.
func TestDisksThatOneBlockHasFilledGetTheirRoomBack(t *testing.T) {
	for _, capacity := range []int64{24 << 20, 1 << 30} {
		l := afterBurst(t, capacity)
		for range 3 {
			if !l.append(900_000, 20*time.Second) {
				t.Fatalf("appends still wait: %v", l.status(0))
			}
		}
		l.expectSizeKept()
	}
}

// These disks cannot hold the size beside one bundle of every relay.
func TestDisksTooSmallForOneStepLoseNothingAndAVoteFreesThem(t *testing.T) {
	for name, shorten := range map[string]func(*wire.Settings){
		"size": func(s *wire.Settings) { s.RetentionBytes /= 4 },
		"age":  func(s *wire.Settings) { s.RetentionAge = int64(10 * time.Second) },
	} {
		l := afterBurst(t, 12<<20)
		l.expectSizeKept()
		if l.outlastsBursts(10 * time.Second) {
			t.Fatal("the disks are not full")
		}
		l.expectSizeKept()
		next := control.Unchanged(l.Keys.Cluster)
		shorten(next.Settings)
		l.Carry(next, 0, 1, 2)
		if !l.append(100, time.Minute) {
			t.Errorf("the %s is less, and nothing is appended: %v", name, l.status(0))
		}
	}
}

// Broker 3 is full, and writes checkpoints without their chapters. They are stable all the
// same, and broker 0 may be hostile, so broker 2 must not leave broker 1 the only honest copy.
func TestAFullBrokersCheckpointLetsNobodySkipItsChapter(t *testing.T) {
	l := startLoaded(t, 4, keepAll())
	l.appendMany(1, 100)
	failing := true
	l.Nodes[2].Kill()
	l.Restart(2, func(cfg *broker.Config) { cfg.Network = failingPulls{cfg.Network, &failing} })
	l.Await("it votes", 5*time.Second, l.AllVoting)
	l.Cut(l.Relay(0).Machine, l.Nodes[2].Machine)
	l.Await("it waits for a bundle", time.Minute, func() bool { return l.status(1).Executed > l.status(2).Executed+1 })
	l.Nodes[3].Machine.Disk.SetCapacity(256 << 20)
	l.leaveOn(l.Nodes[3:], 8<<20)
	l.appendMany(45, 2000)

	l.Await("it has jumped", time.Minute, func() bool { return l.status(2).Checkpoint > 0 })
	suffix := fmt.Sprintf("-%016d", l.status(2).Checkpoint)
	hasChapter := func(id int) bool {
		names, _ := l.Nodes[id].Machine.Disk.Mount().List()
		return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "chapter-") && strings.HasSuffix(name, suffix) })
	}
	if hasChapter(3) || !hasChapter(2) {
		t.Errorf("the full broker has the chapter: %v, and the one that jumped: %v", hasChapter(3), hasChapter(2))
	}
}

// They have the size, a quarter more and twice checkpoint_bytes, with 5 MiB to spare.
func TestSmallDisksWithNoRoomForABurstGoOnTakingAppends(t *testing.T) {
	known.Bug(t)
	if l := afterBurst(t, 12<<20); !l.outlastsBursts(2 * time.Minute) {
		t.Errorf("appends still wait: %v", l.status(0))
	}
}
