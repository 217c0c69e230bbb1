package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestAnOwnGroupThatOneBlockDeletesAndMakesAgainIsAnother(t *testing.T) {
	l := statetest.New(identitytest.New(4, 1).Cheap())
	name, worker := fmt.Sprint(l.Keys.Cluster.Member(1).Name, "/g"), l.Keys.Credential(1, identity.Worker)
	ask := func(op *wire.GroupRequest) *wire.Result {
		return l.Do(worker, &wire.Request{Op: &wire.Request_Group{Group: op}})
	}
	l.Execute(nil, l.MakeOwn(1, "g"))
	joined := ask(&wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: name}}}).GetGroup()
	describe := &wire.GroupRequest{Op: &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: name}}}

	l.Execute(nil, l.MakeOwn(1, "other"))
	if info := ask(describe).GetGroup().GetInfo(); len(info.GetWorkers()) != 1 {
		t.Fatalf("beside a new group, it is %v", info)
	}
	l.Execute(nil, l.DeleteOwn(1, "g"), l.MakeOwn(1, "g"))
	if info := ask(describe).GetGroup().GetInfo(); len(info.GetWorkers()) != 0 || info.GetIdentity().GetId() <= joined.GroupId {
		t.Errorf("after group %d, it is %v", joined.GroupId, info)
	}
}

func TestAnOwnGroupIsOvertakenIfNoArchiveCanHaveItsEvents(t *testing.T) {
	all := archivedBy(0, 1, 2, 3, 4)
	briefly := func(c *wire.Cluster) { all(c); c.Topics[0].ArchiveAge = int64(15 * time.Second) }
	for name, c := range map[string]struct {
		first func(*wire.Cluster)
		want  bool
	}{"archived all along": {all, false}, "archived only later": {noGroups, true}, "past the archive's age": {briefly, true}} {
		l := newLog(noGroups, retain(4*time.Second, 64*megabyte, 1000), c.first)
		own := ownChurner(l, 1)
		appendLarge(l, 2)
		claim(l, newestStep(l), 0, 1, 2, 3, 4)
		wantStart(t, l, name, 2)
		l.Execute(nil, l.Change(archivedBy(0, 1, 2, 3, 4, 5))...)
		wantStart(t, l, name, 2)
		info := own.describe()
		if refusal := own.join().Refusal; info.Overtaken != c.want || (refusal != nil) != c.want {
			t.Errorf("%s, it is overtaken: %t, and a join gets %v", name, info.Overtaken, refusal)
		}
	}
}

func TestAGroupNeverBeginsIfRetentionHasPassedItsEnd(t *testing.T) {
	l := newLog(noGroups, retain(4*time.Second, 64*megabyte, 1000))
	appendLarge(l, 2)
	wantStart(t, l, "in the end", 2)
	until := make([]uint64, l.Keys.Cluster.Topic(identitytest.TopicID).Lanes)
	until[0] = 2
	l.Execute(nil, l.MakeOwn(1, "g", func(c *wire.OwnGroupChange) { c.Group.Bounds = wire.Encode(&wire.GroupBounds{Until: until}) }))
	wantRefusal(t, workerOfOwn(l, 1).join().Refusal, wire.Refusal_NOT_FOUND)
}

func TestANewGroupsLagCountsTheTimeSinceTheLastCheckpoint(t *testing.T) {
	l := newLog()
	l.Append(event(0, "pay"))
	idle(l, 15*time.Second)
	own := ownChurner(l, 1)
	idle(l, 2*time.Second)
	if lag := time.Duration(own.describe().Lanes[0].Lag); lag < 15*time.Second {
		t.Errorf("the lag is %v", lag)
	}
}

func TestANewGroupsLagIsNearItsFirstEventsAgeWhereverItStarts(t *testing.T) {
	const seconds = 400
	l := newLog()
	for range seconds {
		l.Append(event(0, "pay"))
		idle(l, time.Second)
	}
	restart(t, l)
	for member, back := range []uint64{5, 15, 30, 50, 100, 200, 400} {
		owner := wire.MemberID(member)
		l.Execute(nil, l.MakeOwn(owner, "g", func(c *wire.OwnGroupChange) {
			c.Group.Start = make([]uint64, l.Keys.Cluster.Topic(identitytest.TopicID).Lanes)
			c.Group.Start[0] = seconds - back
		}))
		own := workerOfOwn(l, owner)
		age := time.Duration(int(back)+member) * time.Second // each description takes a second
		if lag := time.Duration(own.describe().Lanes[0].Lag); lag > age+age/100 || lag < age*3/4-time.Second {
			t.Errorf("the lag is %v, and the event's age %v", lag, age)
		}
	}
}

func (c churner) describe() *wire.GroupInfo {
	return c.ask(&wire.GroupRequest{Op: &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: c.group}}}).GetGroup().GetInfo()
}
