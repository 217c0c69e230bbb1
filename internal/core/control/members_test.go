package control_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func newBrokerKeys(from *identitytest.Keys, members ...wire.MemberID) func(*wire.Cluster) {
	return func(c *wire.Cluster) {
		for _, m := range members {
			c.Members[m].BrokerKey = from.Cluster.Member(m).BrokerKey
		}
	}
}

func TestAProposalChangesOneMembersKeysOrAddress(t *testing.T) {
	c, fresh := newChain(), identitytest.New(7, 2)
	wantRefusal(t, do(c, c.Propose(admin(c, 0), newBrokerKeys(fresh, 5, 6))), wire.Refusal_INVALID)
	wantRefusal(t, do(c, c.Propose(admin(c, 0), func(next *wire.Cluster) {
		rekey(fresh)(next)
		next.Members[5].Address = "moved:1"
	})), wire.Refusal_INVALID)
}

func TestChangesOfKeysInARowLeaveAQuorum(t *testing.T) {
	c, fresh := newChain(), identitytest.New(7, 2)
	for _, member := range []wire.MemberID{5, 6} {
		c.Decide(nil, c.Change(newBrokerKeys(fresh, member))...)
		c.Decide(nil)
	}
	restart(t, c)
	wantRefusal(t, do(c, c.Propose(admin(c, 0), newBrokerKeys(fresh, 4))), wire.Refusal_CONFLICT)
	for name, edit := range map[string]func(*wire.Cluster){"a topic": addTopic, "a lost new key": newBrokerKeys(identitytest.New(7, 3), 6)} {
		if refusal := do(c, c.Propose(admin(c, 1), edit)).Refusal; refusal != nil {
			t.Errorf("%s: %v", name, refusal)
		}
	}

	back := c.Report(6)
	back = control.SignReport(c.State.Cluster(), identity.NewNotary(c.Keys.Cluster, 6, fresh.Key("broker-6")), back.Body)
	c.State.Apply(c.Block(append(c.Reports(), back)))
	if refusal := do(c, c.Propose(admin(c, 0), newBrokerKeys(fresh, 4))).Refusal; refusal != nil {
		t.Errorf("with one broker back: %v", refusal)
	}
}

// A broker whose CA is replaced is out too, yet it signs reports until its links are closed.
func TestChangesOfCAsInARowLeaveAQuorum(t *testing.T) {
	c, fresh := newChain(), identitytest.New(7, 2)
	newCA := func(m wire.MemberID) func(*wire.Cluster) {
		return func(next *wire.Cluster) { next.Members[m].Ca = fresh.Cluster.Member(m).Ca }
	}
	newCard := func(m wire.MemberID) func(*wire.Cluster) {
		return func(next *wire.Cluster) {
			newCA(m)(next)
			newBrokerKeys(fresh, m)(next)
		}
	}
	wantRefusal(t, do(c, c.Propose(admin(c, 0), newCA(6))), wire.Refusal_INVALID)
	for _, member := range []wire.MemberID{5, 6} {
		c.Decide(nil, c.Change(newCard(member))...)
		c.Decide(nil)
	}
	wantRefusal(t, do(c, c.Propose(admin(c, 0), newCard(4))), wire.Refusal_CONFLICT)
}

func TestAFormerCAIsOnlyTheLastOneAndNobodyElses(t *testing.T) {
	c, fresh := newChain(), identitytest.New(7, 2)
	changeTo := func(ca wire.MemberID) edit {
		return func(next *wire.Cluster) {
			m := next.Members[6]
			m.Ca, m.FormerCa = fresh.Cluster.Member(ca).Ca, m.Ca
		}
	}
	stranger := func(next *wire.Cluster) { next.Members[6].FormerCa = fresh.Cluster.Member(0).Ca }
	wantRefusal(t, do(c, c.Propose(admin(c, 0), stranger)), wire.Refusal_INVALID)
	wantRefusal(t, do(c, c.Propose(admin(c, 0), both(changeTo(6), stranger))), wire.Refusal_INVALID)

	c.Decide(nil, c.Change(changeTo(6))...)
	c.Decide(nil)
	restart(t, c)
	if refusal := do(c, c.Ping(admin(c, 6))).Refusal; refusal != nil || c.State.Cluster().Issuer(6) != fresh.Cluster.Issuer(6) {
		t.Fatalf("in the overlap, an old certificate got %v", refusal)
	}
	wantRefusal(t, do(c, c.Propose(admin(c, 0), changeTo(5))), wire.Refusal_INVALID)
	wantRefusal(t, do(c, c.Propose(admin(c, 0), func(next *wire.Cluster) {
		next.Members[5].Ca, next.Members[5].FormerCa = next.Members[6].FormerCa, next.Members[5].Ca
	})), wire.Refusal_INVALID)
}

// A replacement empties the member's list of revocations, so the old CA would bring back what was revoked.
func TestAReplacedCACannotComeBack(t *testing.T) {
	c, fresh := newChain(), identitytest.New(7, 2)
	cardOf := func(keys *identitytest.Keys) edit {
		return func(next *wire.Cluster) {
			next.Members[6].Ca = keys.Cluster.Member(6).Ca
			newBrokerKeys(keys, 6)(next)
		}
	}
	c.Decide(nil, c.Revoke(c.Keys.Credential(6, identity.Producer)))
	c.Decide(nil, c.Change(cardOf(fresh))...)
	c.Decide(nil)
	restart(t, c)
	wantRefusal(t, do(c, c.Propose(admin(c, 0), cardOf(c.Keys))), wire.Refusal_INVALID)
	wantRefusal(t, do(c, c.Propose(admin(c, 0), func(next *wire.Cluster) {
		m := next.Members[6]
		m.Ca, m.FormerCa = c.Keys.Cluster.Member(6).Ca, m.Ca
	})), wire.Refusal_INVALID)
	if refusal := do(c, c.Propose(admin(c, 0), cardOf(identitytest.New(7, 3)))).Refusal; refusal != nil {
		t.Errorf("another new card: %v", refusal)
	}
}
