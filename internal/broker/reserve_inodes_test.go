package broker_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// Each chapter takes inodes too. A group holds them all, while every member's workers come and go in another.
func TestAClusterWithNoInodesLeftCanVoteToFreeThemAfterAnyNumberOfJoins(t *testing.T) {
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
			for i := range wire.MemberID(60) {
				core, _ := l.Client(i%4, identity.Worker)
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
func (l *loaded) joins(member wire.MemberID) bool {
	core, _ := l.Client(member, identity.Worker)
	defer l.RunFor(4 * time.Second)
	return l.request(core, joinRequest(&wire.Join{Group: "other"}), time.Second).GetGroup() != nil
}

func (l *loaded) joinUntilRefused(member wire.MemberID) {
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
	for stores := range 2 {
		t.Run(fmt.Sprint(stores, " stores"), func(t *testing.T) {
			t.Parallel()
			l := withoutInodes(t, stores, 1)
			for member := range wire.MemberID(4) {
				l.joinUntilRefused(member)
			}
			before := l.oldestChapter()
			if l.deleteStuckGroup(); l.oldestChapter() == before {
				t.Errorf("the group is deleted, and %s stays: %v", before, l.status(0))
			}
		})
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
	known.Bug(t)
	l := withoutInodesFor(t, 1, 1, 60, groupEach)
	if l.deleteStuckGroup(); !l.joins(0) {
		t.Error("a member's first join is refused")
	}
}
