package control_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// crowded has seven voters, and 40 participants of which all but the last are hostile.
type crowded struct {
	*controltest.Chain
	hostile []*identity.Credential
	honest  *identity.Credential
}

func newCrowded() crowded {
	c := crowded{Chain: controltest.New(identitytest.Crowded(7, 40, 1).Cheap())}
	for m := wire.MemberID(7); m < 46; m++ {
		c.hostile = append(c.hostile, c.Keys.Credential(m, identity.Clients))
	}
	c.honest = c.Keys.Credential(46, identity.Reader)
	c.Decide(nil)
	return c
}

// heavy takes a quarter of a block's part for participants' heavy requests.
func (c crowded) heavy(author *identity.Credential) *identity.Request {
	return c.Sign(author, &wire.Request{Op: &wire.Request_ListProducers{ListProducers: &wire.ListProducers{}}})
}

func (c crowded) filling(first int) (requests []*identity.Request) {
	for i := range identity.CrowdShares {
		requests = append(requests, c.heavy(c.hostile[(first+i)%len(c.hostile)]))
	}
	return requests
}

func TestParticipantsHaveBoundedPartsOfABlockAndEachItsOwnRate(t *testing.T) {
	c := newCrowded()
	if err := c.State.Check(c.Block(c.Reports(), append(c.filling(0), c.heavy(c.honest))...)); !errors.Is(err, control.ErrBusy) {
		t.Errorf("a block with more than their part gives %v", err)
	}
	c.Decide(nil, append(c.filling(0), c.heavy(admin(c.Chain, 0)), c.Ping(c.honest))...)

	ordered := 0
	for range 200 {
		pool := poolOf(c.Reports()...)
		for range 8 {
			_ = pool.AddRequest(c.State, c.Ping(c.honest))
		}
		if block := pool.Build(c.State, 0); block != nil {
			ordered += len(c.State.Apply(block).Results)
		}
		c.Advance(50 * time.Millisecond)
		restart(t, c.Chain)
	}
	if want := 50 * (10 + 5); ordered < want-50 || ordered > want+1 {
		t.Errorf("at 50 a second and with 5 s of credit, it had %d requests ordered in 10 s", ordered)
	}
}

func TestADescriptionCountsOnceAgainstAParticipantsAllowance(t *testing.T) {
	c := newCrowded()
	for i := range 300 {
		request := c.Sign(c.honest, &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{}}})
		if err := c.State.Check(c.Block(c.Reports(), request)); err != nil {
			t.Fatalf("at 40 a second, description %d: %v", i, err)
		}
		c.State.Apply(c.Block(c.Reports(), request))
		c.Advance(25 * time.Millisecond)
	}
}

func TestAParticipantsHeavyRequestsLeaveRoomInThePoolForItsCommits(t *testing.T) {
	c := newCrowded()
	pool := poolOf(c.Reports()...)
	for range 100 {
		_ = pool.AddRequest(c.State, c.heavy(c.honest))
	}
	commit := &wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: &wire.Commit{}}}}}
	if err := pool.AddRequest(c.State, c.Sign(c.honest, commit)); err != nil {
		t.Error(err)
	}
}

func TestAnHonestLeaderServesAQuietParticipantFirstAndIsNeverLate(t *testing.T) {
	c := newCrowded()
	leader, follower := poolOf(), poolOf()
	for round := range 60 {
		c.Advance(20 * time.Millisecond)
		for _, r := range c.Reports() {
			leader.AddReport(r)
			follower.AddReport(r)
		}
		for i, author := range c.hostile { // which tell each broker something else
			_ = leader.AddRequest(c.State, c.heavy(author))
			_ = follower.AddRequest(c.State, []*identity.Request{c.Ping(author), c.heavy(author), junkRevocation(c.Chain, author, 1)}[(i+round)%3])
		}
		ping, asks := c.Ping(c.honest), round%5 == 0
		if round == 30 { // by when all the others have had a turn
			ping = c.heavy(c.honest)
		}
		if asks {
			_ = leader.AddRequest(c.State, ping)
		}
		due := follower.Due(c.State)
		evidence := slices.Concat(due.Requests, due.Backlog)
		leader.AddEvidence(1, due.Reports, evidence)
		block := lead(t, c.Chain, leader).Block
		if follower.Prune(c.State); !due.Met(c.State) || len(evidence) > control.DuePerMember+control.BacklogPerMember {
			t.Fatalf("in round %d, the leader is late or the evidence has %d requests", round, len(evidence))
		}
		if asks && !slices.ContainsFunc(block.Requests, func(r *identity.Request) bool { return r.ID == ping.ID }) {
			t.Fatalf("the quiet one waits in round %d", round)
		}
	}
}

func TestALeaderThatFillsTheParticipantsPartIsExcusedOnlyUntilItsFriendsHaveHadATurn(t *testing.T) {
	for name, step := range map[string]int{"the same ones": 0, "each in turn": identity.CrowdShares} {
		c, excused := newCrowded(), 0
		for request := c.heavy(c.honest); excused < 20; excused++ {
			follower := poolOf(c.Reports()...)
			if err := follower.AddRequest(c.State, request); err != nil {
				t.Fatal(err)
			}
			due := follower.Due(c.State)
			if c.Decide(nil, c.filling(excused*step)...); !due.Met(c.State) {
				break
			}
			c.Advance(100 * time.Millisecond)
		}
		if want := max(1, step*len(c.hostile)/(identity.CrowdShares*identity.CrowdShares)); excused != want {
			t.Errorf("serving %s, it is excused for %d blocks and not %d", name, excused, want)
		}
	}
}

func TestAParticipantHasNoSayAndCanAddLittleToTheConfiguration(t *testing.T) {
	c := newCrowded()
	own, proposal := c.hostile[0], c.Propose(admin(c.Chain, 0), addTopic)
	do(c.Chain, proposal)
	wantRefusal(t, do(c.Chain, c.Approve(own, proposal)), wire.Refusal_DENIED)
	wantRefusal(t, do(c.Chain, c.Propose(own, addTopic)), wire.Refusal_DENIED)
	wantRefusal(t, &wire.Result{Refusal: publish(c.Chain, own.Member, nil)}, wire.Refusal_DENIED)
	wantUnwelcome(t, c.Chain, c.OpenStream(c.Keys.Credential(own.Member, identity.Relay), "relay:1"))
	wantUnwelcome(t, c.Chain, rejoin(c.Chain, own.Member))
	for range identity.MaxParticipantRevoked - 1 {
		do(c.Chain, c.Revoke(c.Keys.Credential(own.Member, identity.Reader)))
	}
	do(c.Chain, c.Revoke(own))
	wantUnwelcome(t, c.Chain, c.Ping(own))
	wantRefusal(t, do(c.Chain, c.Revoke(c.Keys.Credential(own.Member, identity.Reader))), wire.Refusal_LIMIT)
}

func (c changing) admitParticipant(config *wire.Cluster) error {
	return identity.Admit(config, c.Keys.Participant(wire.MemberID(len(config.Members))))
}

func TestParticipantsComeAndGoAmidChangesOfVotersAndDoNotLengthenTheChain(t *testing.T) {
	c := changing{newChain(), t}
	c.vote(c.admitParticipant, c.admitParticipant)
	c.vote(c.admitParticipant)
	c.vote(c.swap(2)) // for member 10
	c.vote(c.admitParticipant)
	c.vote(remove(7))
	if !c.steps(10, 0, 1, 3, 4) {
		t.Fatal("the swap did not take force")
	}
	c.vote(c.admitParticipant, expel(8))
	c.steps(10, 0, 1, 3, 4)
	c.vote(c.admitParticipant)
	c.vote(func(config *wire.Cluster) error {
		config.Members[9].Ca = c.Keys.Participant(99).Ca
		return nil
	})
	c.vote(expel(6))
	c.vote(c.admitParticipant)
	c.vote(c.admitParticipant)
	c.want(7, 2, 0, 1, 3, 4, 5, 10)

	whole, err := identity.NewChain(c.Keys.Cluster).Follow(identity.Links(c.Proofs()...)...)
	if err != nil || len(whole.Links()) != 5 {
		t.Fatalf("the chain keeps %d links: %v", len(whole.Links()), err)
	}
	for known := range len(c.Certified) { // a client may have stopped at any link, kept or not
		trust := identity.NewTrust(c.Keys.Cluster)
		err := errors.Join(trust.Follow(identity.Links(c.Certified[:known]...)...), trust.Follow(whole.Links()...))
		if now := c.State.Cluster(); err != nil || !identity.SameRoster(trust.Cluster(), now) || !identity.SameContacts(trust.Cluster(), now) {
			t.Errorf("after %d links, the rest give %v", known, err)
		}
	}
}

func TestBadParticipantsAreRefused(t *testing.T) {
	c := changing{newCrowded().Chain, t}
	allow := func(a *wire.Allowance) func(*wire.Cluster) {
		return func(config *wire.Cluster) { config.Members[7].Allowance = wire.Encode(a) }
	}
	for want, edit := range map[string]func(*wire.Cluster){
		"gain or lose a broker":            func(config *wire.Cluster) { config.Members[7] = c.Keys.Member(7) },
		"since it has a seat":              func(config *wire.Cluster) { config.Members[6] = c.Keys.Participant(6) },
		"share a key":                      func(config *wire.Cluster) { config.Members[7].Ca = c.Keys.Participant(0).Ca },
		"has no address":                   func(config *wire.Cluster) { config.Members[7].Address = "a:1" },
		"only a participant has":           func(config *wire.Cluster) { config.Members[0].Allowance = []byte{8, 1} },
		"malformed":                        func(config *wire.Cluster) { config.Members[7].Allowance = []byte{8} },
		"the requests of all participants": allow(&wire.Allowance{Requests: 1 << 17}),
		"with 7 workers, requests":         allow(&wire.Allowance{Workers: 7}),
	} {
		if err := c.try(func(config *wire.Cluster) error { edit(config); return nil }); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
