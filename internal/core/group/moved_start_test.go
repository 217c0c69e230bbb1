package group

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// movedUnderThirdRules has a group that was approved to start past its lane's end, under a name that has had a worker.
func movedUnderThirdRules(t *testing.T) *fixture {
	f := newFixture(t, 1, func(c *wire.Cluster) { c.Rules = uint32(identity.ThirdRules) })
	f.ends[0] = 5
	f.join(0)
	config := f.config()
	for _, groups := range [][]*wire.Group{nil, {{Name: config.Name, Topic: config.Topic, Members: config.Members, Start: []uint64{8}}}} {
		f.env.Cluster = identitytest.Changed(f.env.Cluster, func(c *wire.Cluster) { c.Groups = groups })
		f.wait(time.Second)
	}
	return f
}

func TestAfterTheVoteAGroupWhoseStartWasMovedIsRefusedUnlessItHasWorked(t *testing.T) {
	for _, worked := range []bool{false, true} {
		f := movedUnderThirdRules(t)
		if worked {
			f.join(0)
			f.block()
		}
		f.env.Cluster = identitytest.Changed(f.env.Cluster, func(c *wire.Cluster) { c.Rules = uint32(identity.FourthRules) })
		f.block()
		if _, refusal := f.tryJoin(f.peer(1)); (refusal == nil) != worked {
			t.Errorf("that it has worked is %v, and a join gives %v", worked, refusal)
		}
	}
}

func TestAGroupThatWorkedFromAMovedStartIsToldFromASoundOne(t *testing.T) {
	known.Bug(t)
	f := movedUnderThirdRules(t)
	f.join(0)
	f.block()
	f.env.Cluster = identitytest.Changed(f.env.Cluster, func(c *wire.Cluster) { c.Rules = uint32(identity.NewestRules) })
	if f.block(); f.groups.named(identitytest.Group).Began {
		t.Error("it counts as begun at its start")
	}
}

// A broker that lies, lags or is of an earlier release can have the join ordered, and the third rules must execute as recorded.
func TestBeforeTheVoteAnOrderedJoinDoesNotBeginAGroupWhoseStartWasMoved(t *testing.T) {
	known.Limit(t)
	f := movedUnderThirdRules(t)
	if _, refusal := f.tryJoin(f.peer(0)); refusal == nil {
		t.Error("it has joined")
	}
}
