package control_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func wantDone(t *testing.T, c *controltest.Chain, requests ...*identity.Request) {
	t.Helper()
	for _, r := range requests {
		if refusal := do(c, r).GetRefusal(); refusal != nil {
			t.Fatal(refusal)
		}
	}
}

func wantOwnGroups(t *testing.T, c *identity.Cluster, want int) {
	t.Helper()
	if own := c.Groups()[len(c.Config.Groups):]; len(own) != want {
		t.Fatalf("own groups are %v, want %d", own, want)
	}
}

func TestOwnGroupsHaveAQuotaAndARateThatCostNobodyElseAnything(t *testing.T) {
	c := newChain()
	for i := range identity.VotersGroups {
		wantDone(t, c, c.MakeOwn(1, fmt.Sprint(i)))
	}
	wantRefusal(t, do(c, c.MakeOwn(1, "more")), wire.Refusal_LIMIT)
	for range 12 {
		wantDone(t, c, c.DeleteOwn(1, "0"), c.MakeOwn(1, "0"))
	}
	restart(t, c)
	wantRefusal(t, do(c, c.DeleteOwn(1, "0")), wire.Refusal_LIMIT)
	wantDone(t, c, c.MakeOwn(2, "a"), c.MakeOwn(2, "b"))

	wantDone(t, c, c.Change(func(next *wire.Cluster) { _ = identity.Split(next, next.Topics[0], identity.MaxLanes) })...)
	wantOwnGroups(t, c.State.Cluster(), identity.VotersGroups+2)
	wantDone(t, c, c.DeleteOwn(2, "b"))
	wantRefusal(t, do(c, c.MakeOwn(2, "b")), wire.Refusal_LIMIT)
	if version := c.State.Cluster().Version(); version != 2 || len(c.State.Snapshot().History) != 1 {
		t.Errorf("one vote led to version %d, and the history %v", version, c.State.Snapshot().History)
	}
}

func TestAWrongChangeOfAnOwnGroupChangesNothing(t *testing.T) {
	c := newChain()
	wantDone(t, c, c.MakeOwn(1, "g"), c.MakeOwn(2, "g"))
	before := c.State.Cluster()
	for code, edits := range map[wire.Refusal_Code][]func(*wire.OwnGroupChange){
		wire.Refusal_DENIED: {
			func(o *wire.OwnGroupChange) { o.Group.Name, o.Replaces, o.Delete = before.Member(2).Name+"/g", 2, true },
			func(o *wire.OwnGroupChange) { o.Group.Name = before.Config.Groups[0].Name },
		},
		wire.Refusal_CONFLICT:  {func(o *wire.OwnGroupChange) { o.Replaces = 0 }, func(o *wire.OwnGroupChange) { o.Replaces, o.Delete = 2, true }},
		wire.Refusal_NOT_FOUND: {func(o *wire.OwnGroupChange) { o.Group.Name += "2" }},
		wire.Refusal_LIMIT:     {func(o *wire.OwnGroupChange) { o.Group.Start = slices.Repeat([]uint64{math.MaxUint64}, 5000) }},
		wire.Refusal_INVALID: {
			func(o *wire.OwnGroupChange) { o.Group = nil },
			func(o *wire.OwnGroupChange) { o.Group.Members = nil },
			func(o *wire.OwnGroupChange) { o.Group.Members = []uint32{2} },
			func(o *wire.OwnGroupChange) { o.Group.Name, o.Replaces, o.Group.Topic = o.Group.Name+"2", 0, 9 },
			func(o *wire.OwnGroupChange) { o.Group.Name, o.Replaces = o.Group.Name+"/", 0 },
			func(o *wire.OwnGroupChange) { o.Group.Start = make([]uint64, before.Topic(1).Lanes) },
			func(o *wire.OwnGroupChange) { o.Group.StallAge = 1 },
		},
	} {
		for _, edit := range edits {
			wantRefusal(t, do(c, c.MakeOwn(1, "g", func(o *wire.OwnGroupChange) { o.Replaces = 1 }, edit)), code)
		}
	}
	wantRefusal(t, do(c, c.Propose(admin(c, 0), func(next *wire.Cluster) { next.OwnGroups = before.Config.OwnGroups })), wire.Refusal_INVALID)
	if c.State.Cluster() != before {
		t.Error("the configuration changed")
	}
	old := newChain(func(c *wire.Cluster) { c.Rules = uint32(identity.FourthRules) })
	wantRefusal(t, do(old, old.MakeOwn(1, "g")), wire.Refusal_INVALID)
}

func TestAParticipantHasOnlyTheOwnGroupsOfItsAllowanceUntilItLeaves(t *testing.T) {
	c := changing{newChain(), t}
	c.vote(c.admitParticipant)
	c.Keys = c.Keys.In(c.State.Cluster())
	wantRefusal(t, do(c.Chain, c.MakeOwn(7, "a")), wire.Refusal_LIMIT)
	wantDone(t, c.Chain, c.Change(func(next *wire.Cluster) { next.Members[7].Allowance = wire.Encode(&wire.Allowance{Groups: 1}) })...)
	wantDone(t, c.Chain, c.MakeOwn(7, "a"), c.MakeOwn(1, "a"))
	wantRefusal(t, do(c.Chain, c.MakeOwn(7, "b")), wire.Refusal_LIMIT)
	c.vote(expel(7))
	wantOwnGroups(t, c.State.Cluster(), 1)
}

func TestWhoeverFollowsNewKeysWithStaleOwnGroupsStillTakesTheTrueOnes(t *testing.T) {
	c := changing{newChain(), t}
	wantDone(t, c.Chain, c.MakeOwn(1, "a"), c.MakeOwn(6, "a"))
	trust := identity.NewTrust(c.Keys.Cluster)
	trust.Set(c.State.Cluster())
	wantDone(t, c.Chain, c.DeleteOwn(1, "a"))
	c.vote(expel(6))
	if err := trust.Follow(identity.Links(c.Certified...)...); err != nil {
		t.Fatal(err)
	}
	wantOwnGroups(t, trust.Cluster(), 1)
	trust.Set(c.State.Cluster())
	wantOwnGroups(t, trust.Cluster(), 0)
}

func FuzzOwnGroupChange(f *testing.F) {
	c := newChain()
	do(c, c.MakeOwn(1, "a"))
	f.Add(c.MakeOwn(1, "b").Body.GetRevoke().OwnGroup)
	f.Add(c.DeleteOwn(1, "a").Body.GetRevoke().OwnGroup)
	f.Fuzz(func(t *testing.T, change []byte) {
		if next, refusal := c.State.Cluster().ChangingOwn(1, change, 9); refusal == nil {
			restored, err := c.Keys.Cluster.Next(next.Config)
			if err != nil || !slices.Equal(restored.Config.OwnGroups, next.Config.OwnGroups) {
				t.Fatalf("a restart would change %v: %v", next.Groups(), err)
			}
		}
	})
}
