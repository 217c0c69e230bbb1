package control_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

func TestAStolenKeyCannotHoldOffItsRevocation(t *testing.T) {
	for name, flood := range map[string]func(*testing.T, *control.State, *control.Pool, func() *identity.Request) *control.State{
		"a full queue": func(_ *testing.T, s *control.State, pool *control.Pool, heavy func() *identity.Request) *control.State {
			for pool.AddRequest(s, heavy()) == nil {
				continue
			}
			return s
		},
		"a liar's evidence": func(_ *testing.T, s *control.State, pool *control.Pool, heavy func() *identity.Request) *control.State {
			pool.AddEvidence(6, nil, []*identity.Request{heavy()})
			return s
		},
		"every id used": func(t *testing.T, s *control.State, _ *control.Pool, _ func() *identity.Request) *control.State {
			full := s.Snapshot()
			full.Used = append(full.Used, &wire.UsedRequests{Second: s.Steady()/int64(time.Second) + 1, Ids: make([]byte, 16<<17)})
			s, err := control.Restore(s.Cluster(), full)
			if err != nil {
				t.Fatal(err)
			}
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain()
			stolen, pool := c.Keys.Credential(0, identity.Reader), poolOf(c.Reports()...)
			c.State = flood(t, c.State, pool, func() *identity.Request { return wholeShare(c, stolen) })
			if err := pool.AddRequest(c.State, c.Revoke(stolen)); err != nil {
				t.Fatal(err)
			}
			if lead(t, c, pool); !c.State.Cluster().Revoked(stolen.Peer) {
				t.Error("the next block did not revoke it")
			}
		})
	}
}

func TestAStolenAdminKeysRevocationsCannotHoldOffItsOwn(t *testing.T) {
	c := newChain()
	stolen, pool := c.Keys.Credential(0, identity.Admin), poolOf(c.Reports()...)
	junk := &wire.Request_Revoke{Revoke: &wire.Revoke{Serials: [][]byte{make([]byte, 16)}}}
	for pool.AddRequest(c.State, c.Sign(stolen, &wire.Request{Op: junk})) == nil {
		continue
	}
	if err := pool.AddRequest(c.State, c.Revoke(stolen)); err != nil {
		t.Fatal(err)
	}
	if lead(t, c, pool); !c.State.Cluster().Revoked(stolen.Peer) {
		t.Error("the next block did not revoke it")
	}
}

func TestALeaderOwesARevocationThoughItFillsTheMembersShare(t *testing.T) {
	c := newChain()
	stolen, follower := c.Keys.Credential(0, identity.Reader), poolOf(c.Reports()...)
	for _, r := range []*identity.Request{wholeShare(c, stolen), c.Revoke(stolen)} {
		if err := follower.AddRequest(c.State, r); err != nil {
			t.Fatal(err)
		}
	}
	due := follower.Due(c.State)
	if c.Decide(nil, wholeShare(c, stolen)); due.Met(c.State) {
		t.Error("the stolen key's request let the leader off")
	}
	wantMet(t, c, poolOf(c.Reports()...), due)
}

func wholeShare(c *controltest.Chain, author *identity.Credential) *identity.Request {
	return c.Sign(author, &wire.Request{Op: &wire.Request_ListProducers{ListProducers: &wire.ListProducers{}}})
}

// junkRevocation names so many numbers that no certificate has.
func junkRevocation(c *controltest.Chain, admin *identity.Credential, numbers int) *identity.Request {
	serials := slices.Repeat([][]byte{make([]byte, 16)}, numbers)
	return c.Sign(admin, &wire.Request{Op: &wire.Request_Revoke{Revoke: &wire.Revoke{Serials: serials}}})
}

func TestALeaderCannotOrderOnlyTheRevocationsOfAStolenAdminKey(t *testing.T) {
	for name, numbers := range map[string]int{"small ones": 1, "each of a whole share": 8000} {
		t.Run(name, func(t *testing.T) {
			c := newChain()
			stolen, follower := c.Keys.Credential(0, identity.Admin), poolOf(c.Reports()...)
			c.Decide(nil, junkRevocation(c, stolen, numbers))
			for _, report := range c.Reports() {
				follower.AddReport(report)
			}
			for _, r := range []*identity.Request{junkRevocation(c, stolen, numbers), c.Revoke(stolen)} {
				if err := follower.AddRequest(c.State, r); err != nil {
					t.Fatal(err)
				}
			}
			due := follower.Due(c.State)
			if c.Decide(nil, junkRevocation(c, stolen, numbers)); due.Met(c.State) {
				t.Error("the stolen key's revocation let the leader off")
			}
			wantMet(t, c, poolOf(c.Reports()...), due)
		})
	}
}

// A hostile member has all the admins' keys that it wants, and a liar hands the leader others than the followers have.
func TestAMembersManyAdminsCannotMakeAnHonestLeaderLate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newChain()
		var admins []*identity.Credential
		for i := range int64(6) {
			admins = append(admins, c.Keys.Issued(0, identity.Admin, i/2))
		}
		some := func() (requests []*identity.Request) {
			for _, i := range rapid.SliceOfN(rapid.IntRange(0, len(admins)-1), 1, 6).Draw(t, "admins") {
				requests = append(requests, junkRevocation(c, admins[i], 1))
			}
			return requests
		}
		for range 4 {
			follower, leader := poolOf(c.Reports()...), poolOf(c.Reports()...)
			for _, r := range some() {
				_ = follower.AddRequest(c.State, r)
			}
			due := follower.Due(c.State)
			leader.AddEvidence(1, due.Reports, due.Requests)
			leader.AddEvidence(0, nil, some())
			leader.AddEvidence(6, nil, some())
			if lead(t, c, leader); !due.Met(c.State) {
				t.Fatal("the leader's next block did not meet what was due")
			}
		}
	})
}

func TestTheThiefOfSixteenAdminKeysCannotKeepOutARevocation(t *testing.T) {
	revokeBesideSixteenStolenKeys(t, 1)
}

func TestTheThiefOfSixteenAdminKeysCannotKeepOutAnAdminThatIsNoNewer(t *testing.T) {
	known.Limit(t)
	revokeBesideSixteenStolenKeys(t, 0)
}

func revokeBesideSixteenStolenKeys(t *testing.T, secondsNewer int64) {
	c := newChain()
	pool, junk := poolOf(c.Reports()...), &wire.Request_Revoke{Revoke: &wire.Revoke{Serials: [][]byte{make([]byte, 16)}}}
	var stolen *identity.Credential
	for range control.RevocationRoom {
		stolen = c.Keys.Credential(0, identity.Admin)
		if err := pool.AddRequest(c.State, c.Sign(stolen, &wire.Request{Op: junk})); err != nil {
			t.Fatal(err)
		}
	}
	for pool.AddRequest(c.State, c.Sign(stolen, &wire.Request{Op: junk})) == nil {
		continue
	}
	if err := pool.AddRequest(c.State, c.Sign(c.Keys.Issued(0, identity.Admin, secondsNewer), c.Revoke(stolen).Body)); err != nil {
		t.Fatal(err)
	}
	due := pool.Due(c.State)
	if c.Decide(nil, junkRevocation(c, stolen, 1)); due.Met(c.State) {
		t.Error("a stolen key that had had no turn let the leader off")
	}
	for _, report := range c.Reports() {
		pool.AddReport(report)
	}
	if lead(t, c, pool); !c.State.Cluster().Revoked(stolen.Peer) {
		t.Error("the next block did not revoke it")
	}
}
