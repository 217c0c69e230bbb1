package broker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// Vote logs are freed only at a checkpoint, and each leaves a chapter that names every lane. The
// stuck group keeps all of those. Idle blocks would use up this reserve in hours, and one member's
// large requests, which are all refused, do so in a minute.
func TestAFullClusterCanVoteToFreeItsDisksAfterAnyNumberOfCheckpoints(t *testing.T) {
	known.Bug(t)
	l := startLoadedWith(t, 4, func(c *wire.Cluster) {
		c.Settings = &wire.Settings{RetentionAge: int64(4 * time.Second), RetentionBytes: 1 << 30, CheckpointBytes: 1 << 20}
		c.Topics[0].Lanes = identity.MaxLanes
		c.Groups = []*wire.Group{{Name: "audit", Topic: 1, Members: c.Topics[0].Readers}}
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
	join := &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Name: string(make([]byte, 500<<10))}}}
	core, _ := l.Client(3, identity.Worker)
	for range 100 {
		l.request(core, &wire.Request{Op: &wire.Request_Group{Group: join}}, time.Second)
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
