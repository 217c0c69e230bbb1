package control_test

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

func description(c *controltest.Chain, author *identity.Credential) *identity.Request {
	return c.Sign(author, &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: 1}}})
}

func TestFreshDescriptionsExcuseALeaderForNoOtherRequestOfTheirMember(t *testing.T) {
	for kind, sign := range map[string]func(*controltest.Chain, *identity.Credential) *identity.Request{"light": (*controltest.Chain).Ping, "heavy": description} {
		c := newChain()
		author, follower := c.Keys.Credential(1, identity.Reader), poolOf(c.Reports()...)
		if err := follower.AddRequest(c.State, sign(c, author)); err != nil {
			t.Fatal(err)
		}
		due := follower.Due(c.State)
		c.Advance(time.Millisecond)
		if c.Decide(nil, description(c, author), description(c, author), description(c, author), description(c, author)); due.Met(c.State) {
			t.Errorf("the leader is excused for an older %s request", kind)
		}
	}
}

// A hostile member gives each broker different requests, of any rank.
func TestOneBlockOfAnHonestLeaderMeetsWhatEveryFollowerForwardsOfAFlood(t *testing.T) {
	base := newChain()
	flooder := base.Keys.Credential(6, identity.Reader)
	rapid.Check(t, func(t *rapid.T) {
		c := *base
		restart(t, &c)
		flooded := func() *control.Pool {
			pool := poolOf(c.Reports()...)
			for range rapid.SampledFrom([]int{1, 5, 40}).Draw(t, "requests") {
				body := &wire.Request{Expires: c.Steady() + rapid.Int64Range(5, 50).Draw(t, "lifetime")*int64(time.Second), Op: &wire.Request_Ping{Ping: &wire.Ping{}}}
				if rapid.Bool().Draw(t, "heavy") {
					body.Op = &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: 1}}
				}
				if err := pool.AddRequest(c.State, c.Sign(flooder, body)); err != nil {
					t.Fatal(err)
				}
			}
			return pool
		}
		leader, dues := flooded(), make([]*control.Due, 6)
		for i := range dues {
			dues[i] = flooded().Due(c.State)
			leader.AddEvidence(wire.Seat(i+1), dues[i].Reports, dues[i].Requests)
		}
		c.State.Apply(leader.Build(c.State, c.State.Term()))
		for i, due := range dues {
			if !due.Met(c.State) {
				t.Fatalf("follower %d still waits", i+1)
			}
		}
	})
}

func TestFreshLightRequestsExcuseALeaderForNoOlderHeavyOne(t *testing.T) {
	known.Bug(t)
	c := newChain()
	author, follower := c.Keys.Credential(1, identity.Reader), poolOf(c.Reports()...)
	if err := follower.AddRequest(c.State, description(c, author)); err != nil {
		t.Fatal(err)
	}
	due := follower.Due(c.State)
	c.Advance(time.Millisecond)
	var fresh []*identity.Request
	for range control.DuePerMember + control.BacklogPerMember {
		fresh = append(fresh, c.Ping(author))
	}
	if c.Decide(nil, fresh...); due.Met(c.State) {
		t.Error("the leader is excused")
	}
}
