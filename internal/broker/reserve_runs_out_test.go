package broker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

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
