package broker_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// The disks are full of events that may not go. A worker rejects each small one, with the
// longest reason, which would leave more in history than the whole reserve.
func TestAWorkerCannotFillTheReserveWithValidCommits(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and takes minutes under the race detector")
	}
	t.Parallel()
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
		Client: core, Topic: 1, Group: identitytest.Group, Worker: wire.WorkerID(id), Ready: func(wire.Strand) {}, Failed: func(wire.Strand, error) {},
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
		f.Vouch([]fetch.StrandSpan{{From: committed, To: entry.Offset}}, func(v fetch.Vouched) { vouchers = v.Vouchers })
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
	for member := range wire.Seat(4) {
		core, _ := l.Client(wire.MemberID(member), identity.Producer)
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

// These disks cannot hold the size beside one more event.
func TestDisksTooSmallForOneStepLoseNothingAndAVoteFreesThem(t *testing.T) {
	t.Parallel()
	for name, shorten := range map[string]func(*wire.Settings){
		"size": func(s *wire.Settings) { s.RetentionBytes /= 4 },
		"age":  func(s *wire.Settings) { s.RetentionAge = int64(10 * time.Second) },
	} {
		l := afterBurst(t, 9<<20)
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

// docs/sizing.md asks for 39 MiB here. The disks of 12 MiB below have no room for a burst.
func TestDisksOfTheSizeThatTheManualAsksForOutlastBursts(t *testing.T) {
	if l := afterBurst(t, 39<<20); !l.outlastsBursts(2 * time.Minute) {
		t.Errorf("appends still wait: %v", l.status(0))
	}
}

// They have the size, a quarter more and twice checkpoint_bytes, with 5 MiB to spare.
func TestSmallDisksWithNoRoomForABurstGoOnTakingAppends(t *testing.T) {
	t.Parallel()
	l := afterBurst(t, 12<<20)
	if !l.outlastsBursts(2 * time.Minute) {
		t.Errorf("appends still wait: %v", l.status(0))
	}
	l.expectSizeKept()
}

func afterThinning(t *testing.T) *loaded {
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 10 << 20, CheckpointBytes: 5 << 20})
	for _, n := range l.Nodes {
		n.Machine.Disk.SetCapacity(12 << 20)
	}
	l.appendMany(6, 900_000)
	next := control.Unchanged(l.Keys.Cluster)
	next.Settings.RetentionBytes, next.Settings.CheckpointBytes = 4<<20, 1<<20
	l.Carry(next, 0, 1, 2)
	l.RunFor(10 * time.Second)
	return l
}

// Each disk keeps a chapter for want of room for its extract, and has given up that chapter's expired bundles.
func TestAFullDiskThatHasEveryKeptEventMissesNoHistory(t *testing.T) {
	t.Parallel()
	l := afterThinning(t)
	for id := range l.Nodes {
		if missing := l.status(id).MissingBlocks; missing > 0 {
			t.Errorf("broker %d misses %d blocks", id, missing)
		}
	}
}

// New events get five eighths of a small disk, and that is the size and one more event. So each burst goes through one at a time.
func TestDisksOfTwiceTheSizeOutlastBurstsOfLargeEvents(t *testing.T) {
	t.Parallel()
	burstOnDisksOfTwiceTheSize(t, 1, 2*time.Minute)
}

func TestDisksOfTwiceTheSizeGoOnWithinHalfAMinuteOfABurst(t *testing.T) {
	known.Bug(t)
	for seed := uint64(1); seed <= 8 && !t.Failed(); seed++ { // about one in four is in time
		burstOnDisksOfTwiceTheSize(t, seed, 30*time.Second)
	}
}

func burstOnDisksOfTwiceTheSize(t *testing.T, seed uint64, limit time.Duration) {
	l := startSeeded(t, 4, seed, func(c *wire.Cluster) {
		c.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 8 << 20, CheckpointBytes: 2 << 20}
	})
	for _, n := range l.Nodes {
		n.Machine.Disk.SetCapacity(16 << 20)
	}
	if l.burst(); !l.outlastsBursts(limit) {
		t.Errorf("appends still wait: %v", l.status(0))
	}
}

// One step has more than the disks can copy, so they give up its expired bundle first.
func TestAChapterThatHasGivenUpExpiredBundlesKeepsTheRestThroughAPowerLoss(t *testing.T) {
	t.Parallel()
	l := afterThinning(t)
	for id, n := range l.Nodes {
		names := n.Machine.Disk.SyncedNames()
		if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "incomplete-") }) {
			t.Fatalf("no chapter has given up a bundle: %v", names)
		}
		n.Machine.Disk.PowerLoss()
		l.Restart(wire.Seat(id))
	}
	l.Await("they vote", time.Minute, l.AllVoting)
	for start := uint64(1); start <= 6; start++ {
		l.RunFor(5 * time.Second)
		for _, offset := range []uint64{start, start + 4} {
			if got := l.ask(&wire.Query{Question: &wire.Query_Event{Event: &wire.EventQuery{Topic: 1, Offset: offset}}}); got.Event == nil {
				t.Fatalf("event %d gives %v", offset, got)
			}
		}
		if !l.append(900_000, time.Minute) {
			t.Fatalf("appends wait: %v", l.status(0))
		}
	}
	l.awaitNoGaps()
}

// abandoner is one hostile relay. It opens a stream, sends bundles from number 1 on, so that none can
// be ordered, and opens the next stream, which closes that one.
type abandoner struct {
	l       *loaded
	core    *client.Client
	batches []*batch.Batch // in each bundle
	count   uint64         // bundles in each stream
	every   time.Duration  // between bundles
	stopped bool
}

func (a *abandoner) round() {
	if a.stopped {
		return
	}
	open := &wire.OpenStream{Address: "abandoner:7400", Key: a.core.Credential.Peer.Key[:]}
	a.core.Submit(&wire.Request{Op: &wire.Request_OpenStream{OpenStream: open}}, time.Second, func(result *wire.Result, _ error) {
		stream := wire.StreamID(result.GetStream().GetId())
		var conns []transport.Conn
		for id := range wire.Seat(len(a.l.Nodes)) {
			a.core.Network.Dial(a.core.Loop, channel.Stream, channel.Stream.ServersOf(a.l.Keys.Cluster, wire.MemberID(id))[0], func(c transport.Conn) transport.Handler {
				transport.Send(c, &wire.ToIntake{Stream: uint64(stream)})
				conns = append(conns, c)
				return transport.Handler{}
			}, func(error) {})
		}
		var send func(number uint64)
		send = func(number uint64) {
			if number > a.count {
				for _, c := range conns {
					c.Close()
				}
				a.round()
				return
			}
			b := batchtest.Bundle(a.l.Keys.Cluster, a.core.Credential, stream, number, a.batches...)
			for _, c := range conns {
				c.Send(nil, b.Bytes)
			}
			a.core.Loop.After(a.every, func() { send(number + 1) })
		}
		a.core.Loop.After(20*time.Millisecond, func() { send(1) })
	})
}

// The disks have eight times retention_bytes, and honest members append 1 KB five times a second.
func TestOneRelayThatAbandonsItsBundlesCannotStopAppends(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays twenty minutes of load")
	}
	t.Parallel()
	const retention, capacity = 32 << 20, 256 << 20
	for name, c := range map[string]struct {
		hostile bool
		stores  int
		size    int
		count   uint64
		every   time.Duration
	}{
		"no hostile relay": {},
		// This stays under the allowance of 1 MiB a second.
		"large bundles":           {hostile: true, size: 200_000, count: 10, every: 200 * time.Millisecond},
		"large bundles at stores": {hostile: true, stores: 1, size: 200_000, count: 10, every: 200 * time.Millisecond},
		// Each is charged its 112 bytes, and takes a page.
		"empty bundles": {hostile: true, count: 255, every: time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			l := startLoadedWith(t, 4, func(config *wire.Cluster) {
				config.Settings = &wire.Settings{RetentionAge: int64(7 * 24 * time.Hour), RetentionBytes: retention}
				identitytest.Stores(c.stores)(config)
			})
			for _, n := range l.Nodes {
				n.Machine.Disk.SetCapacity(capacity)
				for _, p := range n.Stores {
					p.Machine.Disk.SetCapacity(capacity)
				}
			}
			core, _ := l.Client(3, identity.Relay)
			a := &abandoner{l: l, core: core, count: c.count, every: c.every, stopped: !c.hostile}
			if c.size > 0 {
				a.batches = append(a.batches, batchtest.Batch(l.Keys.Cluster, core.Credential, batch.Terms{}, lane.Fields{Value: make([]byte, c.size)}))
			}
			a.round()
			for start := l.Elapsed(); l.Elapsed()-start < 4*time.Minute; l.RunFor(200 * time.Millisecond) {
				if l.acked++; l.append(1000, 5*time.Second) {
					continue
				}
				took := l.Elapsed() - start
				a.stopped = true
				l.RunFor(10 * time.Minute)
				stored := l.status(0).StoredBytes
				for _, s := range l.status(0).Stores {
					stored += s.StoredBytes
				}
				t.Fatalf("appends stopped after %v and %d KB of events. Ten minutes after the relay has gone, a member holds %d MiB, and an append succeeds: %v",
					took.Round(time.Second), l.acked, stored>>20, l.append(1000, 30*time.Second))
			}
		})
	}
}

// One voter's own disk fills while the others go on. It should go on executing, and a shorter
// retention should give it room again.
func TestAFullVoterWithStoresGoesOnAndGetsItsRoomBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it appends 1.4 million events")
	}
	t.Parallel()
	for name, stores := range map[string]int{"without stores": 0, "with stores": 2} {
		t.Run(name, func(t *testing.T) {
			l := startLoadedWith(t, 4, func(c *wire.Cluster) {
				c.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 30, CheckpointBytes: 1 << 20}
				identitytest.Stores(stores)(c)
			})
			l.Nodes[3].Machine.Disk.SetCapacity(32 << 20)
			events := slices.Repeat([]lane.Fields{{Lane: lane.ID{Topic: 1}, Value: make([]byte, 10)}}, 2000)
			for range 350 {
				if _, _, err := l.producer.Add(nil, events); err != nil {
					t.Fatal(err)
				}
				l.appendMany(1, 1)
				l.RunFor(50 * time.Millisecond)
			}
			expectExecuting := func(when string) {
				height := l.status(0).Executed
				if !l.RunUntil(10*time.Second, func() bool { return l.status(3).Executed >= height }) {
					s := l.status(3)
					t.Errorf("%s, it is %v and has executed %d of %d blocks, with %d bytes free", when, s.State, s.Executed, height, s.DiskFree)
				}
			}
			expectExecuting("once it is full")

			next := control.Unchanged(l.Keys.Cluster)
			next.Settings.RetentionBytes = 8 << 20
			l.Carry(next, 0, 1, 2)
			l.RunFor(3 * time.Minute)
			expectExecuting("three minutes after retention was cut to a quarter of its disk")

			l.Nodes[3].Kill()
			l.Restart(3)
			l.RunFor(time.Minute)
			expectExecuting("after a restart")
		})
	}
}

// The folders are new, so their ballast is small, and vote logs are freed only at a checkpoint.
func TestAnIdleClusterGoesOnAfterItsDisksFillAllAtOnce(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 30})
	l.appendMany(1, 100)
	l.leaveOn(l.Nodes[2:], 0)
	l.RunFor(10 * time.Minute)
	l.expectRequestsExecuted()
}

// fillPastALostEvent damages a quiet topic's only event on the first so many disks, and then sends another topic more than they hold.
func fillPastALostEvent(t *testing.T, damaged int) {
	const value = "the quiet topic's only event"
	l := startTwoTopics(t, func(c *wire.Cluster) { c.Groups = nil })
	l.appendBoth(value)
	l.appendMany(40, 100_000)
	l.damage(l.Nodes[:damaged], "bundles-", value)
	if damaged == len(l.Nodes) {
		for sent := 0; l.append(100_000, 2*time.Second); sent += 100_000 {
			if sent > smallDisk {
				t.Fatal("the chapter has gone without a vote")
			}
		}
		l.voteLost(1)
		if !l.append(100_000, time.Minute) {
			t.Fatalf("appends still wait: %v", l.status(0))
		}
	}
	l.appendMany(smallDisk/100_000, 100_000)
}

func TestAnEventThatOneBrokerStillHasHoldsNoDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and is slow under the race detector")
	}
	t.Parallel()
	fillPastALostEvent(t, 3)
}

func TestAnEventThatEveryBrokerHasLostHoldsNoDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and is slow under the race detector")
	}
	t.Parallel()
	fillPastALostEvent(t, 4)
}

// The other program fills the disks, and then keeps nearly half. That leaves the margin, and little more than the size needs.
func TestAppendsResumeWhileAnotherProgramStillHasPartOfTheDisks(t *testing.T) {
	for stores := range 2 {
		t.Run(fmt.Sprint(stores, " stores"), func(t *testing.T) {
			t.Parallel()
			l := startLoadedWith(t, 4, func(c *wire.Cluster) {
				c.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 4 << 20, CheckpointBytes: 1 << 20}
				identitytest.Stores(stores)(c)
			})
			var folders []disk.FS
			for _, n := range l.Nodes {
				for _, p := range append(n.Stores[:stores:stores], n.Process) {
					p.Machine.Disk.SetCapacity(80 << 20)
					folders = append(folders, p.Machine.Disk.Mount())
				}
			}
			l.appendMany(20, 300_000)
			take := func(folder disk.FS, name string, bytes int64) {
				if err := disk.Publish(folder, name, func(f disk.File) error { return f.Allocate(bytes) }); err != nil {
					t.Fatal(err)
				}
			}
			for _, folder := range folders {
				take(folder, "stays", 36<<20)
				free, _, _ := folder.Space()
				take(folder, "goes", free)
			}
			if l.RunFor(5 * time.Second); l.append(300_000, 5*time.Second) {
				t.Fatal("the disks are not full")
			}
			for _, folder := range folders {
				if err := folder.Remove("goes"); err != nil {
					t.Fatal(err)
				}
			}
			for i := range 40 {
				if !l.append(300_000, 20*time.Second) {
					t.Fatalf("event %d waits: %v", i, l.status(0))
				}
			}
		})
	}
}

// offerSteadily has each of the first members send its part of so many events a second, for ever.
func offerSteadily(l *loaded, members, rate, size int) {
	for member := range members {
		core, _ := l.Client(wire.MemberID(member), identity.Producer)
		producer.Open(producer.Config{Client: core}, time.Minute, func(p *producer.Producer, err error) {
			if err != nil {
				l.t.Fatal(err)
			}
			loop.Every(core.Loop, time.Second*time.Duration(members)/time.Duration(rate), func() {
				if _, _, err := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1}, Value: make([]byte, size)}}); err != nil {
					l.t.Fatal(err)
				}
			})
		})
	}
}

// One broker has a link of 100 Mbit/s, which is half as much again as the load needs. So it
// could make up for a stop of 15 s in about 30 s. The simulated disks take about 4 GB of memory.
func TestARestartedBrokerCatchesUpOnALinkThatHasAThirdToSpare(t *testing.T) {
	if testing.Short() {
		t.Skip("its disks take about 4 GB of memory")
	}
	t.Parallel()
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 40, CheckpointBytes: 256 << 20})
	l.Nodes[3].Machine.Link = &simhost.Link{BytesPerSecond: 12 << 20}
	offerSteadily(l, 3, 128, 64<<10)
	behind := func() int { return int(l.status(0).Executed - l.status(3).Executed) }
	sound := func() bool { return behind() < 10 && l.status(3).MissingBlocks == 0 }
	if l.RunFor(10 * time.Second); !sound() {
		t.Fatalf("the broker does not keep up even before its restart: %v", l.status(3))
	}
	l.Nodes[3].Kill()
	l.RunFor(15 * time.Second)
	l.Restart(3)
	var lags, missing []int
	for range 10 {
		if l.RunFor(10 * time.Second); sound() {
			return
		}
		lags, missing = append(lags, behind()), append(missing, int(l.status(3).MissingBlocks))
	}
	t.Errorf("every 10 s after its restart, the broker was behind by %v blocks, and lacked the events of %v", lags, missing)
}

// The second topic has a size of its own, and a group that only the last member works in. That
// member never commits, and goes on writing to it. The first topic must still take events.
func TestOneMembersStuckGroupStopsNoOtherTopicsAppends(t *testing.T) {
	t.Parallel()
	for name, stuck := range map[string]bool{"with no group": false, "with a stuck group": true} {
		t.Run(name, func(t *testing.T) {
			l := startTwoTopics(t, func(c *wire.Cluster) {
				c.Topics[1].RetentionBytes = 1 << 20
				if c.Groups[0].Members = []uint32{3}; !stuck {
					c.Groups = nil
				}
			})
			core, _ := l.Client(3, identity.Producer)
			var own *producer.Producer
			producer.Open(producer.Config{Client: core}, time.Minute, func(p *producer.Producer, _ error) { own = p })
			l.Await("its producer opens", 5*time.Second, func() bool { return own != nil })
			for sent := 0; sent < 2*smallDisk; sent += 100_000 {
				// Its outcome does not matter: the held topic's own writes may wait or be refused.
				_, _, _ = own.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: otherTopic}, Value: make([]byte, 100_000)}})
				l.RunFor(20 * time.Millisecond)
			}
			if !l.append(100, 5*time.Minute) {
				s := l.status(0)
				t.Errorf("the first topic took no event in five minutes; %d MiB are stored, and held by %v", s.StoredBytes>>20, s.HeldBy)
			}
		})
	}
}

// The group is stuck in a cluster of one topic, whose age makes a checkpoint fall every second.
func TestAClusterThatHasLongBeenFullCanVoteToFreeItsDisks(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays ten minutes")
	}
	t.Parallel()
	const lanes = 512
	l := startLoadedWith(t, 4, func(c *wire.Cluster) {
		c.Settings = &wire.Settings{RetentionAge: int64(4 * time.Second), RetentionBytes: 1 << 30, CheckpointBytes: 1 << 20}
		c.Topics[0].Lanes = lanes
		c.Groups = []*wire.Group{{Name: "audit", Topic: 1, Members: c.Topics[0].Readers}}
	})
	for _, n := range l.Nodes {
		n.Machine.Disk.SetCapacity(smallDisk)
	}
	// Each chapter names every lane that ever had an event.
	events := make([]lane.Fields, lanes)
	for i := range events {
		events[i].Lane = lane.ID{Topic: 1, Number: uint32(i)}
	}
	if _, _, err := l.producer.Add(nil, events); err != nil {
		t.Fatal(err)
	}
	for l.append(500_000, time.Second) {
	}
	l.RunFor(10 * time.Minute)
	next := control.Unchanged(l.Keys.Cluster)
	next.Groups = nil
	l.Carry(next, 0, 1, 2)
	if !l.append(100, 2*time.Minute) {
		t.Errorf("the group is deleted, and nothing is appended: %v", l.status(0))
	}
}

func TestAHeldBackTopicTakesItsWaitingEventsOnceItsGroupHasGone(t *testing.T) {
	t.Parallel()
	const sends = 2 * smallDisk / 100_000 / 3
	l := startTwoTopics(t, func(c *wire.Cluster) { c.Topics[1].RetentionBytes = 1 << 20 })
	var tickets []producer.Ticket
	for range sends {
		ticket, full, err := l.producer.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: otherTopic}, Value: make([]byte, 100_000)}})
		if err != nil || full != nil {
			t.Fatalf("a send is not taken: %v", err)
		}
		tickets = append(tickets, ticket)
		l.RunFor(20 * time.Millisecond)
	}
	done := func() bool {
		select {
		case <-tickets[sends-1].Done():
			return true
		default:
			return false
		}
	}
	if l.RunFor(5 * time.Minute); done() || l.status(0).DiskLow {
		t.Fatalf("the last send has an outcome: %v, and the disk is full: %v", done(), l.status(0).DiskLow)
	}
	problems := func() string { return fmt.Sprint(l.judgedBesideBadStores().Problems) }
	const held = "all sends to topic other wait"
	if !strings.Contains(problems(), held) {
		t.Errorf("status shows only %s", problems())
	}
	next := control.Unchanged(l.Keys.Cluster)
	next.Groups = nil
	l.Carry(next, 0, 1, 2)
	l.Await("the waiting sends are appended", time.Minute, done)
	for i, ticket := range tickets {
		if _, offsets, err := ticket.Outcome(); err != nil || offsets[0] != uint64(i) {
			t.Fatalf("send %d has the offsets %v: %v", i, offsets, err)
		}
	}
	l.Await("status says no more that sends wait", 5*time.Second, func() bool { return !strings.Contains(problems(), held) })
}
