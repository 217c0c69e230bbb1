package broker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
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
