package control_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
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
