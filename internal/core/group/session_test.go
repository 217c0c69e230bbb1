package group

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestJoiningNeedsTheRoleAndAListedMember(t *testing.T) {
	f := newFixture(t, 4, func(c *wire.Cluster) { c.Groups[0].Members = []uint32{0} })
	for _, peer := range []identity.Peer{f.peer(1), f.keys.Credential(0, identity.Reader|identity.Admin).Peer, f.broker(0)} {
		if _, refusal := f.tryJoin(peer); refusal.GetCode() != wire.Refusal_DENIED {
			t.Errorf("%v of member %d got %v", peer.Roles, peer.Member, refusal)
		}
	}
	f.join(0)
}

func TestMembersHaveTheirOwnLimitsOnWorkersAndJoins(t *testing.T) {
	f := newFixture(t, 4, func(c *wire.Cluster) { c.Settings.MaxWorkers, c.Settings.MaxJoinsPerMinute = 3, 4 })
	wantLimit := func(why string) {
		t.Helper()
		if _, refusal := f.tryJoin(f.peer(0)); refusal.GetCode() != wire.Refusal_LIMIT {
			t.Fatalf("%s got %v", why, refusal)
		}
	}
	first, second, _ := f.join(0), f.join(0), f.join(0)
	wantLimit("a fourth worker")
	f.expire(first)
	f.expire(second)
	f.join(0)
	wantLimit("a fifth join")
	f.join(1)
	f.wait(15 * time.Second)
	f.join(0)
}

func TestOnlyBrokersRecentWordsEndASession(t *testing.T) {
	f := newFixture(t, 4)
	c := f.join(0)
	f.wait(5 * time.Second)
	for member := range wire.MemberID(7) {
		now := f.env.Time
		if f.silence(f.peer(member), now, c.id) == nil || f.silence(f.broker(member), now+1, c.id) == nil ||
			f.silence(f.broker(member), now-int64(SilenceLifetime), c.id) == nil {
			t.Fatal("a worker's, a future or a stale statement was taken")
		}
	}
	if f.block(); len(f.grants(c)) != 4 {
		t.Error("the worker lost lanes")
	}
}

func TestSessionsEndWhenTheConfigurationNoLongerAllowsThem(t *testing.T) {
	for name, edit := range map[string]func(*wire.Cluster, identity.Peer){
		"banned":   func(c *wire.Cluster, _ identity.Peer) { c.Members[1].Banned = true },
		"revoked":  func(c *wire.Cluster, p identity.Peer) { c.Members[1].Revoked = [][]byte{p.Serial[:]} },
		"unlisted": func(c *wire.Cluster, _ identity.Peer) { c.Groups[0].Members = []uint32{0} },
	} {
		f := newFixture(t, 4)
		stays, goes := f.join(0), f.join(1)
		f.block()
		f.env.Cluster = identitytest.Changed(f.env.Cluster, func(c *wire.Cluster) { edit(c, goes.peer) })
		f.block()
		if ended := f.view.Ended(wire.WorkerID(goes.id)); ended.GetEnded() != wire.Cause_CAUSE_DENIED || len(f.grants(stays)) != 4 {
			t.Errorf("%s: its session ended with %v, and the other holds %v", name, ended, f.grants(stays))
		}
	}
}

func TestWorkersJoinAgainOnlyForSettingsThatTheyTookOnJoining(t *testing.T) {
	for _, test := range []struct {
		edit func(*wire.Group)
		want wire.Cause
	}{
		{func(g *wire.Group) { g.Copies = wire.Copies_COPIES_DIGEST }, wire.Cause_CAUSE_RECONFIGURED},
		{func(g *wire.Group) { g.SessionTimeout /= 2 }, wire.Cause_CAUSE_RECONFIGURED},
		{func(g *wire.Group) { g.StallAge, g.HandoffDeadline = 2*g.StallAge, 2*g.HandoffDeadline }, wire.Cause_CAUSE_NONE},
	} {
		f := newFixture(t, 4)
		for range 60 {
			f.join(0)
		}
		f.block()
		f.env.Cluster = identitytest.Changed(f.env.Cluster, func(c *wire.Cluster) { test.edit(c.Groups[0]) })
		f.block()
		if got, penalties := f.view.Ended(1).GetEnded(), f.describe().Penalties; got != test.want || len(penalties) > 0 {
			t.Errorf("under %v a session ended by %v, with penalties %v", f.config(), got, penalties)
		}
	}
}

func TestGroupsStartWhereToldAndHoldBackRetentionUntilDeleted(t *testing.T) {
	f := newFixture(t, 2)
	c := f.join(0)
	f.block()
	f.ends[0], f.ends[1] = 100, 100
	f.commit(c, f.vouched(c, &wire.LaneCommit{Epoch: 1, Offset: 70}))
	wantCommitted := func(edit func(*wire.Cluster), want ...uint64) {
		t.Helper()
		f.env.Cluster = identitytest.Changed(f.env.Cluster, edit)
		f.block()
		var got []uint64
		for number := range uint32(2) {
			if lowest, read := f.heldFrom(number); read {
				got = append(got, lowest)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("committed %v, want %v", got, want)
		}
	}
	audit := &wire.Group{Name: "audit", Topic: uint32(identitytest.TopicID), Members: []uint32{0}, Start: []uint64{40, 100}}
	wantCommitted(func(c *wire.Cluster) { c.Groups = append(c.Groups, audit) }, 40, 0)
	wantCommitted(func(c *wire.Cluster) { c.Groups = c.Groups[1:] }, 40, 100)
	if _, live := f.view.Get(wire.WorkerID(c.id)); live {
		t.Error("a deleted group still has a worker")
	}
	wantCommitted(func(c *wire.Cluster) { c.Groups = nil })
}

func TestLargeGroupsCommitLessOften(t *testing.T) {
	f := newFixture(t, 4)
	var last *client
	for _, test := range []struct {
		joins int
		want  time.Duration
	}{{150, 500 * time.Millisecond}, {250, time.Second}, {2600, time.Duration(f.config().StallAge / 4)}} {
		for i := range test.joins {
			last = f.join(wire.MemberID(i % 7))
		}
		if result, _ := f.commit(last, f.vouched(last)); time.Duration(result.CommitInterval) != test.want {
			t.Errorf("%d workers commit every %v, want %v", last.id, time.Duration(result.CommitInterval), test.want)
		}
	}
}

// heldFrom returns the first offset of a lane that retention would wait for, were one more event appended.
func (f *fixture) heldFrom(number uint32) (offset uint64, held bool) {
	f.ends[number]++
	defer func() { f.ends[number]-- }()
	for ends := make([]uint64, number+1); offset < f.ends[number]; offset++ {
		if ends[number] = offset + 1; f.groups.HeldLane(f.env, identitytest.TopicID, ends) != nil {
			return offset, true
		}
	}
	return 0, false
}
