package control_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// changing is seven founders whose roster changes.
type changing struct {
	*controltest.Chain
	t *testing.T
}

type rosterEdit = func(*wire.Cluster) error

func (c changing) admit(config *wire.Cluster) error {
	return identity.Admit(config, c.Keys.Member(wire.MemberID(len(config.Members))))
}

func (c changing) swap(m wire.MemberID) rosterEdit {
	return func(config *wire.Cluster) error {
		return identity.Swap(config, c.Keys.Member(wire.MemberID(len(config.Members))), m)
	}
}

func (c changing) faulty(f int) rosterEdit {
	return func(config *wire.Cluster) error { return identity.SetFaulty(config, c.roster(), f) }
}

func remove(m wire.MemberID) rosterEdit {
	return func(c *wire.Cluster) error { return identity.Remove(c, m) }
}

func expel(m wire.MemberID) rosterEdit {
	return func(c *wire.Cluster) error { return identity.Expel(c, m) }
}

// byHand skips the client's own checks.
func byHand(edit func(*wire.Cluster, *wire.Roster)) rosterEdit {
	return func(config *wire.Cluster) error {
		var w wire.Roster
		err := wire.Decode(config.Roster, &w)
		w.Number++
		edit(config, &w)
		config.Roster = wire.Encode(&w)
		return err
	}
}

func (c changing) roster() *identity.Roster { return c.State.Cluster().Roster() }

func (c changing) requests(edits ...rosterEdit) (requests []*identity.Request, err error) {
	requests = c.Change(func(config *wire.Cluster) {
		for _, edit := range edits {
			err = errors.Join(err, edit(config))
		}
	})
	return requests, err
}

func (c changing) try(edits ...rosterEdit) error {
	requests, err := c.requests(edits...)
	if err != nil {
		return err
	}
	if refusal := c.Decide(nil, requests...).Results[0].Refusal; refusal != nil {
		return errors.New(refusal.Reason)
	}
	restart(c.t, c.Chain)
	c.Decide(nil)
	return nil
}

func (c changing) vote(edits ...rosterEdit) {
	c.t.Helper()
	if err := c.try(edits...); err != nil {
		c.t.Fatal(err)
	}
}

func (c changing) whole(m wire.MemberID, roles identity.Roles, roster uint64) *identity.Request {
	return c.Sign(c.Keys.In(c.State.Cluster()).Credential(m, roles), &wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{WholeUnder: roster}}})
}

// steps has some brokers say that they have all history, and reports whether that took the change on.
func (c changing) steps(members ...wire.MemberID) bool {
	number := c.roster().Number()
	for _, m := range members {
		c.Decide(nil, c.whole(m, identity.Broker, number))
		restart(c.t, c.Chain)
	}
	c.Decide(nil)
	return c.roster().Number() > number
}

func (c changing) want(n, f int, held ...wire.MemberID) {
	c.t.Helper()
	var members []wire.MemberID
	for _, seat := range c.roster().Held() {
		members = append(members, c.roster().MemberAt(seat))
	}
	if slices.Sort(members); c.roster().Size() != n || c.roster().Faulty() != f || c.roster().Quorum() != n-f || !slices.Equal(members, held) {
		c.t.Fatalf("%d seats with f of %d and a quorum of %d are held by %v", c.roster().Size(), c.roster().Faulty(), c.roster().Quorum(), members)
	}
	followed, err := control.Follow(c.Keys.Cluster, c.Proofs()...)
	if err != nil || !identity.SameRoster(followed, c.State.Cluster()) {
		c.t.Fatalf("the first cluster file does not follow: %v", err)
	}
}

func TestACandidateCountsOnlyOnceItAndAQuorumHaveAllHistory(t *testing.T) {
	c := changing{newChain(), t}
	c.vote(c.swap(2))
	c.want(7, 2, 0, 1, 2, 3, 4, 5, 6)
	if cluster := c.State.Cluster(); cluster.Private(1) || !cluster.MayWrite(7, 1) || !cluster.MayWork(7, identitytest.Group) {
		t.Error("the candidate is not on the lists that had every voter")
	}
	if _, err := control.OpenReport(c.State.Cluster(), c.Report(7).Signed); err == nil || c.State.Counts(c.Report(7)) {
		t.Error("a candidate's report counts")
	}
	wantRefusal(t, do(c.Chain, c.Propose(c.Keys.In(c.State.Cluster()).Credential(7, identity.Admin), addTopic)), wire.Refusal_DENIED)
	c.Decide(nil, c.whole(7, identity.Admin, 2), c.whole(7, identity.Broker, 1))
	if c.steps(0, 1, 3, 4, 5, 6) {
		t.Fatal("it votes without its broker's word for this roster")
	}
	if c.steps(7, 0, 1, 2, 3, 3) {
		t.Fatal("the leaver counted, or one voter twice")
	}
	for range control.ReadyLife/time.Second + 1 {
		c.Advance(time.Second)
		c.Decide(nil)
	}
	if c.steps(4) || !c.steps(7, 0, 1, 3, 4) {
		t.Fatal("old words counted, or new ones did not")
	}
	c.want(7, 2, 0, 1, 3, 4, 5, 6, 7)

	wantUnwelcome(t, c.Chain, c.Ping(c.Keys.Credential(2, identity.Producer)))
	if err := c.try(c.admit); err == nil || !strings.Contains(err.Error(), "draining") {
		t.Errorf("a second change while one drains: %v", err)
	}
	if c.steps(0, 1, 2, 3, 4) || !c.steps(7) || c.roster().Changing() {
		t.Fatal("the drain did not end with a quorum of the new voters")
	}
	wantUnwelcome(t, c.Chain, c.Ping(c.Keys.Credential(2, identity.Broker)))
	if c.vote(c.admit); c.roster().RunnerAt(2) != 8 {
		t.Error("the next member does not have a new id and the free seat")
	}
}

func TestAnExpulsionLeavesTheQuorumAndTakesForceWhateverIsUnderWay(t *testing.T) {
	c := changing{newChain(), t}
	c.vote(c.swap(3))
	report, topic := c.Report(0), c.Change(addTopic)
	expulsion, _ := c.requests(expel(0))
	c.Decide(nil, slices.Concat(expulsion[:3], topic[:2])...)
	c.steps(7, 1, 2, 4, 5)
	c.Decide(nil, c.Approve(admin(c.Chain, 4), expulsion[0]), c.Approve(admin(c.Chain, 5), expulsion[0]))
	c.Decide(nil)
	c.want(7, 2, 1, 2, 4, 5, 6, 7)
	if _, open := c.State.Streams().Get(1); open || c.State.Counts(report) || !c.roster().Draining() {
		t.Error("its stream or report outlasted it, or the drain was cut short")
	}
	wantRefusal(t, do(c.Chain, topic[2]), wire.Refusal_NOT_FOUND)
	wantUnwelcome(t, c.Chain, c.Ping(c.Keys.Credential(0, identity.Broker)))

	c.steps(1, 2, 4, 5, 6)
	c.vote(expel(1))
	if c.try(expel(2)) == nil || c.try(func(config *wire.Cluster) error { ban(2)(config); return nil }) == nil {
		t.Fatal("more than f seats are out")
	}
	c.vote(c.admit)
	c.steps(8, 2, 4, 5, 6)
	c.steps(8, 2, 4, 5, 6)
	c.want(7, 2, 2, 4, 5, 6, 7, 8)
	c.vote(remove(1), c.faulty(1))
	c.steps(8, 2, 4, 5, 6)
	c.want(6, 1, 2, 4, 5, 6, 7, 8)
}

func TestFChangesOnlyByVote(t *testing.T) {
	c := changing{newChain(), t}
	c.vote(c.faulty(1))
	if c.steps(0, 1, 2, 3, 4) || !c.steps(5) {
		t.Fatal("a lower f did not wait for its larger quorum")
	}
	c.vote(c.admit)
	c.steps(7, 0, 1, 2, 3, 4, 5)
	c.want(8, 1, 0, 1, 2, 3, 4, 5, 6, 7)
	c.vote(c.faulty(2))
	c.vote(identity.Cancel)
	c.vote(c.admit)
	c.vote(identity.Cancel)
	if c.want(8, 1, 0, 1, 2, 3, 4, 5, 6, 7); c.roster().Changing() || !c.State.Cluster().Gone(8) {
		t.Error("a change outlasted its cancelling")
	}
}

func TestUnsafeChangesOfVotersAreRefused(t *testing.T) {
	c := changing{newChain(), t}
	for reason, edits := range map[string][]rosterEdit{
		"with 6, f must be from 1 to 1": {remove(6)},
		"with 7, f must be from 1 to 2": {c.faulty(3)},
		"one at a time":                 {c.admit, c.admit},
		"expel one member":              {expel(5), expel(6)},
		"in no other way":               {byHand(func(_ *wire.Cluster, w *wire.Roster) { w.Faulty = 1 })},
		"the roster in no other way": {c.admit, byHand(func(_ *wire.Cluster, w *wire.Roster) {
			w.Number, w.Pending, w.Seats[7].Closed = 2, nil, false
		})},
		"change the roster in no": {byHand(func(_ *wire.Cluster, w *wire.Roster) {
			w.Pending, w.Seats[0], w.Seats[1] = &wire.RosterChange{Faulty: 1}, w.Seats[1], w.Seats[0]
		})},
		"only an open seat": {byHand(func(_ *wire.Cluster, w *wire.Roster) {
			w.Pending = &wire.RosterChange{Faulty: 1, Closes: new(uint32(99))}
		})},
		"later roster": {func(config *wire.Cluster) error {
			config.Members = append(config.Members, c.Keys.Member(7))
			return nil
		}},
	} {
		if err := c.try(edits...); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, and not %q", err, reason)
		}
	}
}

func TestABoundaryIsTheLastBlockOfItsRosterAndKeepsTheLeader(t *testing.T) {
	c := changing{newChain(), t}
	c.State.Apply(c.State.NewBlock(10, c.Reports(), nil))
	requests, _ := c.requests(expel(1))
	c.Decide(nil, requests...)
	before := c.State.Cluster()
	if pool := poolOf(c.Reports()...); pool.Due(c.State) == nil || pool.Build(c.State, 10) == nil {
		t.Error("a leader does not owe the boundary")
	}
	var plain wire.Block
	_ = wire.Decode(c.Block(c.Reports()).Bytes, &plain)
	plain.NextRoster = before.Roster().Hash().OrNil()
	if block, err := control.OpenBlock(before, wire.Encode(&plain), nil); err != nil || c.State.Check(block) == nil {
		t.Errorf("a block after the lock need not name the change (%v)", err)
	}
	if c.Decide(nil); c.State.Instance().Roster != c.roster().Hash() || c.roster().Hash() == before.Roster().Hash() || c.roster().Leader(c.State.Term()) != 3 {
		t.Errorf("the next votes name %v, under the leader of term %d", c.State.Instance(), c.State.Term())
	}
}

func TestNoRequestInABoundaryUndoesItsChange(t *testing.T) {
	c := changing{newChain(), t}
	change, _ := c.requests(expel(5))
	c.Decide(nil, change...)
	withdrawal := c.Sign(admin(c.Chain, 0), &wire.Request{Op: &wire.Request_Withdraw{Withdraw: &wire.Withdraw{Proposal: change[0].ID[:]}}})
	decided := c.Decide(nil, withdrawal, c.Propose(admin(c.Chain, 6), addTopic))
	wantRefusal(t, decided.Results[0], wire.Refusal_NOT_FOUND)
	wantRefusal(t, decided.Results[1], wire.Refusal_CONFLICT)
	if !decided.Cluster.Gone(5) {
		t.Error("the change did not take force")
	}
}

func TestARosterIsProvedOnlyByAQuorumOfTheOneBefore(t *testing.T) {
	c := changing{newChain(), t}
	c.vote(c.swap(0))
	c.steps(7, 1, 2, 3, 4)
	c.steps(7, 1, 2, 3, 4)
	proofs := c.Proofs()
	signAgain := func(m *wire.MembersChange) {
		m.Header = wire.Encode(&wire.BlockHeader{NextRoster: identity.Confirmation(identity.RequestID{}, m.Rebased).Proposal})
		hash := proof.Sum(proof.KindHeader, m.Header)
		for i := range m.Confirmations {
			m.Confirmations[i] = c.Keys.Notary(wire.Seat(i)).Sign(identity.DomainVote, &wire.Vote{Kind: wire.Vote_ACCEPT, Block: hash[:]})
		}
	}
	for name, forge := range map[string]func(m []*wire.MembersChange){
		"four votes":             func(m []*wire.MembersChange) { m[1].Confirmations = m[1].Confirmations[1:] },
		"another block's votes":  func(m []*wire.MembersChange) { m[1].Header, m[1].Confirmations = m[0].Header, m[0].Confirmations },
		"a step left out":        func(m []*wire.MembersChange) { m[1] = m[0] },
		"other topics":           func(m []*wire.MembersChange) { m[1].Rebased.Topics[0].Writers = nil },
		"a vote by the leaver":   func(m []*wire.MembersChange) { m[2].Confirmations[0] = c.voteOfFounder(0, m[2]) },
		"an admission as a step": func(m []*wire.MembersChange) { m[0] = c.asStep(m[0]); signAgain(m[0]); clear(m[1:]) },
		"a step that changes f": func(m []*wire.MembersChange) {
			_ = byHand(func(_ *wire.Cluster, w *wire.Roster) { w.Number, w.Faulty = w.Number-1, 1 })(m[1].Rebased)
			signAgain(m[1])
			m[2] = nil
		},
	} {
		forged := []*wire.MembersChange{proto.CloneOf(proofs[0]), proto.CloneOf(proofs[1]), proto.CloneOf(proofs[2])}
		forge(forged)
		if _, err := control.Follow(c.Keys.Cluster, forged...); err == nil {
			t.Errorf("followed a chain with %s", name)
		}
	}
}

func (c changing) voteOfFounder(seat wire.Seat, m *wire.MembersChange) *wire.Signed {
	var vote wire.Vote
	_ = wire.Decode(m.Confirmations[0].Body, &vote)
	return c.Keys.Notary(seat).Sign(identity.DomainVote, &vote)
}

func (c changing) asStep(m *wire.MembersChange) *wire.MembersChange {
	proposal, _, _ := c.Keys.Cluster.OpenChange(m)
	return &wire.MembersChange{Version: m.Version, Rebased: proposal.Body.GetPropose().Next, Confirmations: m.Confirmations}
}

func TestATopicBesideAnAdmissionIsNotMadePrivate(t *testing.T) {
	c := changing{newChain(), t}
	admission, _ := c.requests(c.admit)
	c.Decide(nil, admission[0])
	c.Decide(nil, c.Change(func(config *wire.Cluster) {
		config.Topics = append(config.Topics, &wire.Topic{Id: 2, Name: "open", Lanes: 1, Readers: config.Topics[0].Readers})
	})...)
	wantRefusal(t, do(c.Chain, admission[1]), wire.Refusal_NOT_FOUND)
}
