package broker_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/liar"
	"github.com/tallyway/tallylog/internal/storage/datadir"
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
	t.Parallel()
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
		l.Restart(wire.Seat(id), func(cfg *broker.Config) { cfg.Disk = refusing{cfg.Disk, "checkpoint-", &late} })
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
	t.Parallel()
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
	t.Parallel()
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

// Each chapter takes inodes too. A group holds them all, while every member's workers come and go in another.
func TestAClusterWithNoInodesLeftCanVoteToFreeThemAfterAnyNumberOfJoins(t *testing.T) {
	t.Parallel()
	for stores := range 2 {
		t.Run(fmt.Sprint(stores, " stores"), func(t *testing.T) {
			t.Parallel()
			l := startLoadedWith(t, 4, func(c *wire.Cluster) {
				all := c.Topics[0].Readers
				c.Settings = &wire.Settings{RetentionAge: int64(4 * time.Second), RetentionBytes: 1 << 30, CheckpointBytes: 1 << 20}
				c.Topics = append(c.Topics, &wire.Topic{Id: otherTopic, Name: "other", Lanes: 1, Writers: all, Readers: all})
				c.Groups = []*wire.Group{{Name: "audit", Topic: 1, Members: all}, {Name: "other", Topic: otherTopic, Members: all}}
				identitytest.Stores(stores)(c)
			})
			for _, n := range l.Nodes {
				n.Machine.Disk.SetInodes(600)
			}
			l.appendMany(10, 500_000)
			l.RunFor(time.Second)
			for _, n := range l.Nodes {
				for taken, err := 0, error(nil); err == nil; taken++ {
					_, err = n.Machine.Disk.Mount().Create(fmt.Sprint("other-", taken), 0)
				}
			}
			for i := range wire.Seat(60) {
				core, _ := l.Client(wire.MemberID(i%4), identity.Worker)
				l.request(core, joinRequest(&wire.Join{Group: "other"}), time.Second)
				l.RunFor(4 * time.Second)
			}
			if s := l.status(0); s.Checkpoint+512 < s.Height {
				t.Errorf("no checkpoint is written any more: %v", s)
			}
			before := l.status(0).Checkpoint
			next := control.Unchanged(l.Keys.Cluster)
			next.Groups = next.Groups[1:]
			l.Carry(next, 0, 1, 2)
			l.RunFor(30 * time.Second)
			core, _ := l.Client(0, identity.Worker)
			if l.request(core, joinRequest(&wire.Join{Group: "other"}), time.Second).GetGroup() == nil || l.status(0).Checkpoint <= before {
				t.Errorf("the group is deleted, and the cluster does not go on: %v", l.status(0))
			}
		})
	}
}

const smallTopics = 30

// withoutInodes has a stuck group hold chapters of which so many have events of every small topic.
func withoutInodes(t *testing.T, stores, chapters int) *loaded {
	return withoutInodesFor(t, stores, chapters, smallTopics)
}

func withoutInodesFor(t *testing.T, stores, chapters int, topics uint32, changes ...func(*wire.Cluster)) *loaded {
	var events []lane.Fields
	l := startLoadedWith(t, 4, func(c *wire.Cluster) {
		all := c.Topics[0].Readers
		c.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 24 << 20, CheckpointBytes: 1 << 20}
		// Its age has a checkpoint fall each second.
		c.Topics = append(c.Topics, &wire.Topic{Id: otherTopic, Name: "other", Lanes: 1, Writers: all, Readers: all, RetentionAge: int64(4 * time.Second)})
		for id := range topics {
			c.Topics = append(c.Topics, &wire.Topic{Id: otherTopic + 1 + id, Name: fmt.Sprint("small-", id), Lanes: 1, Writers: all, Readers: all})
			events = append(events, lane.Fields{Lane: lane.ID{Topic: wire.TopicID(otherTopic + 1 + id)}})
		}
		c.Groups = []*wire.Group{{Name: "audit", Topic: 1, Members: all}, {Name: "other", Topic: otherTopic, Members: all}}
		for _, change := range append(changes, identitytest.Stores(stores)) {
			change(c)
		}
	})
	for _, n := range l.Nodes {
		n.Machine.Disk.SetInodes(600)
	}
	for range chapters {
		if _, _, err := l.producer.Add(nil, events); err != nil {
			t.Fatal(err)
		}
		l.RunFor(1500 * time.Millisecond)
	}
	l.appendMany(70, 500_000)
	l.RunFor(time.Second)
	for _, n := range l.Nodes {
		for taken, err := 0, error(nil); err == nil; taken++ {
			_, err = n.Machine.Disk.Mount().Create(fmt.Sprint("other-", taken), 0)
		}
	}
	l.RunFor(time.Second)
	return l
}

// joins reports whether a member's worker is let in. Its session then lapses.
func (l *loaded) joins(member wire.Seat) bool {
	core, _ := l.Client(wire.MemberID(member), identity.Worker)
	defer l.RunFor(4 * time.Second)
	return l.request(core, joinRequest(&wire.Join{Group: "other"}), time.Second).GetGroup() != nil
}

func (l *loaded) joinUntilRefused(member wire.Seat) {
	for range 60 {
		if !l.joins(member) {
			return
		}
	}
	l.t.Fatalf("member %d is never refused", member)
}

func (l *loaded) oldestChapter() string {
	names, _ := l.Nodes[0].Machine.Disk.Mount().List()
	return slices.Min(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "chapter-") }))
}

func (l *loaded) deleteStuckGroup() {
	next := control.Unchanged(l.Keys.Cluster)
	next.Groups = next.Groups[1:]
	l.Carry(next, 0, 1, 2)
	l.RunFor(20 * time.Second)
}

func TestOneMemberLeavesTheOthersPartOfTheLastInodes(t *testing.T) {
	t.Parallel()
	l := withoutInodes(t, 0, 1)
	if l.joinUntilRefused(1); !l.joins(2) {
		t.Error("a member that has taken nothing is refused")
	}
}

// A chapter goes only once each topic that keeps events of it has an extract.
func TestTheInodesKeptForAVoteSufficeForAnExtractOfEachTopic(t *testing.T) {
	t.Parallel()
	for stores := range 2 {
		t.Run(fmt.Sprint(stores, " stores"), func(t *testing.T) {
			t.Parallel()
			l := withoutInodes(t, stores, 1)
			for member := range wire.Seat(4) {
				l.joinUntilRefused(member)
			}
			before := l.oldestChapter()
			if l.deleteStuckGroup(); l.oldestChapter() == before {
				t.Errorf("the group is deleted, and %s stays: %v", before, l.status(0))
			}
		})
	}
}

// Each of six chapters needs an extract of thirty topics, which takes more inodes than it gives back.
func TestOneVoteFreesDisksWithoutInodesHoweverManyChaptersHaveEveryTopic(t *testing.T) {
	known.Bug(t)
	l := withoutInodes(t, 0, 6)
	if l.deleteStuckGroup(); !l.joins(0) {
		t.Errorf("the group is deleted, and a join is refused: %v", l.status(0))
	}
}

func TestExtractsLeaveTheInodesThatAnotherVoteNeeds(t *testing.T) {
	t.Parallel()
	l := withoutInodes(t, 0, 6)
	l.deleteStuckGroup()
	admin, _ := l.Client(0, identity.Admin)
	for _, shorten := range []func(*wire.Settings){
		func(s *wire.Settings) { s.RetentionBytes /= 2 }, // the small topics still need their extracts
		func(s *wire.Settings) { s.RetentionAge = int64(4 * time.Second) },
	} {
		admin.Describe(time.Second, func(*wire.ClusterInfo, error) {})
		l.RunFor(time.Second)
		next := control.Unchanged(admin.Trust.Cluster())
		shorten(next.Settings)
		before := l.status(0).Height
		l.Carry(next, 0, 1, 2)
		if l.RunFor(30 * time.Second); l.status(0).Checkpoint <= before {
			t.Errorf("no checkpoint follows the vote: %v", l.status(0))
		}
	}
	if !l.joins(0) {
		t.Errorf("all has expired, and a join is refused: %v", l.status(0))
	}
}

// The inode that is kept for each topic's extract is kept no more once the extract has taken one.
func TestAJoinIsLetInAfterManyTopicsHaveTheirExtracts(t *testing.T) {
	t.Parallel()
	for _, topics := range []uint32{10, 60} { // the first is the control
		l := withoutInodesFor(t, 1, 1, topics)
		if l.deleteStuckGroup(); !l.joins(0) {
			t.Errorf("with %d topics, a member's first join is refused", topics)
		}
	}
}

// groupEach gives each small topic a group of its own name.
func groupEach(c *wire.Cluster) {
	for _, topic := range c.Topics[otherTopic:] {
		c.Groups = append(c.Groups, &wire.Group{Name: topic.Name, Topic: topic.Id, Members: topic.Readers})
	}
}

// A topic's first record makes it need an extract, and its member pays only for the record's bytes.
func TestOneMembersJoinsInManyTopicsLeaveTheOthersPartOfTheLastInodes(t *testing.T) {
	t.Parallel()
	const topics = 60
	l := withoutInodesFor(t, 0, 0, topics, groupEach)
	for range 12 { // while the topics' inodes count as spare, this is within its share
		if !l.joins(1) {
			break
		}
	}
	core, _ := l.Client(1, identity.Worker)
	for id := range topics {
		core.Submit(joinRequest(&wire.Join{Group: fmt.Sprint("small-", id)}), time.Second, func(*wire.Result, error) {})
	}
	if l.RunFor(10 * time.Second); !l.joins(2) {
		t.Error("a member that has taken nothing is refused")
	}
}

// Each topic's inode stays kept, since a join in its group would call for another extract.
func TestAJoinIsLetInAfterManyTopicsWithGroupsHaveTheirExtracts(t *testing.T) {
	l := withoutInodesFor(t, 1, 1, 60, groupEach)
	if l.deleteStuckGroup(); !l.joins(0) {
		t.Error("a member's first join is refused")
	}
}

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

// Vote logs are freed only at a checkpoint, and a chapter names every lane. The stuck group keeps
// all chapters. With one for each checkpoint, idle blocks would use up this reserve in hours, and
// one member's large requests, which are all refused, would do so in a minute.
func TestAFullClusterCanVoteToFreeItsDisksAfterAnyNumberOfCheckpoints(t *testing.T) {
	t.Parallel()
	voteAfterCheckpoints(t, false)
}

// Each join leaves a record, which the next checkpoint must put in a chapter.
func TestAFullClusterCanVoteToFreeItsDisksAfterAnyNumberOfJoins(t *testing.T) {
	t.Parallel()
	voteAfterCheckpoints(t, true)
}

func voteAfterCheckpoints(t *testing.T, joins bool) {
	l := startLoadedWith(t, 4, func(c *wire.Cluster) {
		c.Settings = &wire.Settings{RetentionAge: int64(4 * time.Second), RetentionBytes: 1 << 30, CheckpointBytes: 1 << 20}
		c.Topics[0].Lanes = identity.MaxLanes
		c.Groups = []*wire.Group{{Name: "audit", Topic: 1, Members: c.Topics[0].Readers}}
		if all := c.Topics[0].Readers; joins {
			c.Topics = append(c.Topics, &wire.Topic{Id: otherTopic, Name: "other", Lanes: 1, Writers: all, Readers: all})
			c.Groups = append(c.Groups, &wire.Group{Name: "other", Topic: otherTopic, Members: all})
		}
	})
	for _, n := range l.Nodes {
		n.Machine.Disk.SetCapacity(smallDisk)
	}
	events := make([]lane.Fields, identity.MaxLanes)
	for i := range events {
		events[i].Lane = lane.ID{Topic: 1, Number: uint32(i)}
	}
	if _, _, err := l.producer.Add(nil, events); err != nil {
		t.Fatal(err)
	}
	for l.append(500_000, time.Second) {
	}
	core, _ := l.Client(3, identity.Worker)
	for range 100 {
		if l.request(core, largeRequest(), time.Second); joins {
			l.request(core, joinRequest(&wire.Join{Group: "other"}), time.Second)
		}
		l.RunFor(time.Second)
	}
	t.Logf("a broker has executed %d of %d blocks", l.status(0).Executed, l.status(0).Height)
	next := control.Unchanged(l.Keys.Cluster)
	next.Groups = nil
	l.Carry(next, 0, 1, 2)
	if !l.append(100, 2*time.Minute) {
		t.Errorf("the group is deleted, and nothing is appended: %v", l.status(0))
	}
}

func joinRequest(join *wire.Join) *wire.Request {
	return &wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: join}}}}
}

// largeRequest is refused.
func largeRequest() *wire.Request {
	return joinRequest(&wire.Join{Name: string(make([]byte, 500<<10))})
}

func TestBrokersRestartAndRefillFromACheckpointThatEndsNoChapter(t *testing.T) {
	t.Parallel()
	for stores := range 2 {
		t.Run(fmt.Sprint(stores, " stores"), func(t *testing.T) {
			t.Parallel()
			l := startLoadedWith(t, 4, func(c *wire.Cluster) {
				c.Settings = keepAll()
				identitytest.Stores(stores)(c)
			})
			for _, n := range l.Nodes {
				n.Machine.Disk.SetCapacity(256 << 20)
			}
			l.appendMany(20, 5000)
			l.leaveOn(l.Nodes, 24<<20)
			l.RunFor(time.Second)
			core, _ := l.Client(3, identity.Worker)
			checkpoints := func() {
				for range 6 {
					l.request(core, largeRequest(), time.Second)
					l.RunFor(time.Second)
				}
			}
			inspect := func(id int) *datadir.Inspection {
				found, err := datadir.Inspect(l.Nodes[id].Disk, func(_, _ int) error { return nil })
				if err != nil || len(found.Problems) > 0 || found.Events != int64(l.acked) {
					t.Fatalf("broker %d, after %d events: %+v, %v", id, l.acked, found, err)
				}
				return found
			}
			checkpoints()
			before := inspect(0)

			l.Nodes[1].Kill()
			l.Restart(1)
			l.Await("it votes", time.Minute, l.AllVoting)
			l.Nodes[2].Kill()
			l.Nodes[2].Machine.Disk.Wipe()
			l.Restart(2)
			l.Await("it has jumped and refilled", time.Minute, func() bool {
				return l.AllVoting() && l.status(2).Checkpoint >= before.Checkpoint.Height && l.status(2).MissingBlocks == 0
			})
			checkpoints()
			for id := range l.Nodes {
				if now := inspect(id); now.Chapters != before.Chapters || now.Checkpoint.Height <= before.Checkpoint.Height {
					t.Errorf("broker %d has %+v, and before there was %+v", id, now, before)
				}
			}

			for _, n := range l.Nodes {
				n.Machine.Disk.SetCapacity(1 << 30)
			}
			if l.acked++; !l.append(5000, time.Minute) {
				t.Fatal("there is room, and nothing is appended")
			}
			l.appendMany(10, 5000)
			checkpoints()
			for id := range l.Nodes {
				inspect(id)
			}
		})
	}
}

// Their bundles are on the disks already, so the next chapter needs no room for them.
func TestEventsSinceTheLatestCheckpointTakeNothingFromTheReserve(t *testing.T) {
	for stores := range 2 {
		t.Run(fmt.Sprint(stores, " stores"), func(t *testing.T) {
			t.Parallel()
			l := startLoadedWith(t, 4, func(c *wire.Cluster) {
				c.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 4 << 30, CheckpointBytes: 256 << 20}
				c.Groups = []*wire.Group{{Name: "audit", Topic: 1, Members: c.Topics[0].Readers}}
				identitytest.Stores(stores)(c)
			})
			for _, n := range l.Nodes {
				n.Machine.Disk.SetCapacity(1 << 30)
			}
			l.appendMany(24, 500_000)
			l.leaveOn(l.Nodes[2:], 4<<20)
			l.leaveOn(l.Nodes[:1], 4<<20)
			l.RunFor(time.Second)
			core, _ := l.Client(0, identity.Worker)
			if s := l.status(2); s.Checkpoint > 0 || !s.DiskLow {
				t.Fatalf("the broker is %v", s)
			}
			if l.request(core, joinRequest(&wire.Join{Group: "audit"}), time.Second).GetGroup() == nil {
				t.Error("a join is refused")
			}
		})
	}
}
