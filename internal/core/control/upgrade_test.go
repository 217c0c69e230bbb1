package control_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const laterRules = identity.NewestRules + 1

func proposeRules(c *controltest.Chain, rules identity.Rules, without ...uint32) *identity.Request {
	op := &wire.Propose{Next: control.Upgraded(c.State.Cluster(), rules), Without: without}
	return c.Sign(c.Keys.Credential(0, identity.Admin), &wire.Request{Op: &wire.Request_Propose{Propose: op}})
}

// carryUpgrade has a quorum approve laterRules, in blocks whose reports claim no such rules.
func carryUpgrade(c *controltest.Chain, without ...uint32) *identity.Request {
	p := proposeRules(c, laterRules, without...)
	do(c, p)
	for member := range wire.MemberID(4) {
		do(c, c.Approve(c.Keys.Credential(member+1, identity.Admin), p))
	}
	return p
}

// claims returns a report from every broker. Those named say that they have laterRules.
func claims(c *controltest.Chain, upgraded ...wire.MemberID) (reports []*control.Report) {
	for broker := range wire.MemberID(7) {
		body := c.Report(wire.Seat(broker)).Body
		if slices.Contains(upgraded, broker) {
			body.NewestRules = uint32(laterRules)
		}
		reports = append(reports, control.SignReport(c.Keys.Cluster, c.Keys.Notary(wire.Seat(broker)), body))
	}
	return reports
}

func switches(t *testing.T, c *controltest.Chain, reports []*control.Report) bool {
	t.Helper()
	block := c.Block(reports)
	if err := c.State.Check(block); err != nil {
		t.Fatal(err)
	}
	return c.State.Apply(block).Cluster.Rules() == laterRules
}

// Two of any six claims may be false, and the four brokers left would be no quorum.
func TestAnUpgradeWaitsForEveryBroker(t *testing.T) {
	c := newChain()
	carryUpgrade(c)
	restart(t, c)
	if switches(t, c, claims(c, 0, 1, 2, 3, 4, 5)) || switches(t, c, claims(c, 0, 1, 2, 3, 4, 5, 6)[1:]) {
		t.Fatal("the rules changed while a broker might lack them")
	}
	if !switches(t, c, claims(c, 0, 1, 2, 3, 4, 5, 6)) {
		t.Error("the rules stayed although every broker has the new ones")
	}
}

func TestAnUpgradeGoesWithoutOnlyTheBrokersThatItNames(t *testing.T) {
	c := newChain()
	wantRefusal(t, do(c, proposeRules(c, laterRules, 4, 5, 6)), wire.Refusal_INVALID)
	wantRefusal(t, do(c, proposeRules(c, laterRules, 7)), wire.Refusal_INVALID)
	carryUpgrade(c, 5, 6)
	if switches(t, c, claims(c, 1, 2, 3, 4, 5, 6)) {
		t.Fatal("the claims of the brokers left out stood in for another's")
	}
	if !switches(t, c, claims(c, 0, 1, 2, 3, 4)) {
		t.Error("two brokers held up an upgrade that goes without them")
	}
}

func TestClaimsAloneUpgradeNothing(t *testing.T) {
	c := newChain()
	p := carryUpgrade(c)
	do(c, c.Sign(c.Keys.Credential(2, identity.Admin), &wire.Request{Op: &wire.Request_Withdraw{Withdraw: &wire.Withdraw{Proposal: p.ID[:]}}}))
	revoked := c.Keys.Credential(5, identity.Admin)
	do(c, c.Approve(revoked, p))
	do(c, c.Revoke(revoked))
	if switches(t, c, claims(c, 0, 1, 2, 3, 4, 5, 6)) {
		t.Error("the rules changed with four approvals")
	}
}

func TestAnUpgradeThatWaitsHoldsUpNoOtherChange(t *testing.T) {
	c := newChain()
	carryUpgrade(c)
	if d := c.Decide(nil, c.Change(func(c *wire.Cluster) { c.Settings.MaxStreams = 3 })...); d.Cluster.Config.Settings.MaxStreams != 3 {
		t.Fatalf("the change got %v", d.Results)
	}
	if !switches(t, c, claims(c, 0, 1, 2, 3, 4, 5, 6)) || c.State.Cluster().Config.Settings.MaxStreams != 3 {
		t.Error("the upgrade was lost, or undid the change that overtook it")
	}
}

func TestAProposalCannotLowerTheRulesOrHideAChangeInAnUpgrade(t *testing.T) {
	c := newChain()
	for _, rules := range []identity.Rules{0, identity.FirstRules} {
		wantRefusal(t, do(c, proposeRules(c, rules)), wire.Refusal_INVALID)
	}
	wantRefusal(t, do(c, proposeRules(c, identity.NewestRules, 6)), wire.Refusal_INVALID)
	wantRefusal(t, do(c, c.Change(func(c *wire.Cluster) { c.Rules, c.Settings.MaxStreams = uint32(laterRules), 3 })[0]), wire.Refusal_INVALID)
}

func TestTheLeaderOwesAnUpgradeThatIsReadyUntilItIsWithdrawn(t *testing.T) {
	c := newChain()
	p := carryUpgrade(c)
	pool := poolOf(claims(c, 0, 1, 2, 3, 4, 5, 6)...)
	due := pool.Due(c.State)
	if due == nil || pool.Build(c.State, 0) == nil {
		t.Fatal("nothing is due, or the leader would propose nothing")
	}
	if c.Decide(nil); due.Met(c.State) {
		t.Error("a block that leaves out two reports met it")
	}
	do(c, c.Sign(c.Keys.Credential(0, identity.Admin), &wire.Request{Op: &wire.Request_Withdraw{Withdraw: &wire.Withdraw{Proposal: p.ID[:]}}}))
	if !due.Met(c.State) {
		t.Error("an honest leader would lose its place over an upgrade that was withdrawn")
	}
}

func TestARequestWithAnUnknownFieldIsRefused(t *testing.T) {
	c := newChain()
	op := &wire.OpenStream{Address: "relay:2", Key: make([]byte, 32)}
	op.ProtoReflect().SetUnknown([]byte{0xf8, 0x7f, 1})
	signed := c.Sign(c.Keys.Credential(1, identity.Relay), &wire.Request{Op: &wire.Request_OpenStream{OpenStream: op}}).Signed
	r, err := c.State.Cluster().OpenRequest(signed)
	if err != nil {
		t.Fatal(err)
	}
	wantRefusal(t, do(c, r), wire.Refusal_INVALID)
}

func historyFrom(c *controltest.Chain, version uint64) []*wire.AppliedChange {
	op := &wire.Request_DescribeCluster{DescribeCluster: &wire.DescribeCluster{HistoryFrom: version}}
	return do(c, c.Sign(c.Keys.Credential(3, identity.Reader), &wire.Request{Op: op})).GetCluster().GetHistory()
}

func TestHistoryHasEachChangeFromTheUpgradeOnAndOnlyWhatItChanged(t *testing.T) {
	c := newChain(func(c *wire.Cluster) { c.Rules = 0 })
	c.Decide(nil, c.Change(func(c *wire.Cluster) { c.Settings.MaxStreams = 3 })...)
	c.Decide(nil, c.Change(func(c *wire.Cluster) { c.Rules = uint32(identity.NewestRules) })...)
	do(c, c.Revoke(c.Keys.Credential(2, identity.Reader)))
	c.Decide(nil, c.Change(func(c *wire.Cluster) { c.Members[4].Address, c.Groups = "moved:1", nil })...)
	moved := c.Decide(nil)
	restart(t, c)
	history := historyFrom(c, 1)
	if len(history) != 2 || history[0].After.Version != 3 || history[0].Before.Rules != 0 {
		t.Fatalf("the history is %v", history)
	}
	last := history[1]
	if last.Height != moved.Height || last.Time != moved.Time || !slices.Equal(last.Proposal.Approvers, []uint32{0, 1, 2, 3, 4}) ||
		len(last.Before.Groups) != 1 || len(last.After.Members) != 1 || len(last.After.Topics)+len(last.After.Groups) != 0 {
		t.Errorf("the last change is %v", last)
	}
}

func TestALongHistoryComesInPages(t *testing.T) {
	const changes = 200
	c := newChain()
	for i := range uint32(changes) {
		c.Advance(control.IdleStep)
		requests := c.Change(func(c *wire.Cluster) { c.Settings.MaxWorkers = i + 1 })
		requests[0].Body.GetPropose().Note = strings.Repeat("n", control.MaxNote)
		c.Decide(nil, requests...)
	}
	first := historyFrom(c, 1)
	if rest := historyFrom(c, first[len(first)-1].After.Version+1); len(rest) == 0 || len(first)+len(rest) != changes {
		t.Errorf("pages of %d and %d changes", len(first), len(rest))
	}
}

// A build with only the fourth rules hashes the same proposal, and knows of no roster or flag.
func TestARebasedUpgradeHasNoFieldOfTheRulesThatItAsksFor(t *testing.T) {
	c := newChain(func(w *wire.Cluster) {
		w.Rules, w.Groups, w.Topics[0].Readers = uint32(identity.FourthRules), nil, []uint32{0}
	})
	do(c, proposeRules(c, identity.FifthRules))
	c.Decide(nil, c.Change(func(w *wire.Cluster) { w.Settings.MaxWorkers++ })...)
	rebased := c.State.Snapshot().GetProposals()[0].GetRebased()
	if rebased.GetRules() != uint32(identity.FifthRules) || rebased.Roster != nil || rebased.Topics[0].Private {
		t.Errorf("the upgrade is now %v", rebased)
	}
}
