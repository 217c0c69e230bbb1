package control_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func admin(c *controltest.Chain, m wire.MemberID) *identity.Credential {
	return c.Keys.Credential(m, identity.Admin)
}

func addTopic(c *wire.Cluster) {
	c.Topics = append(c.Topics, &wire.Topic{Id: uint32(len(c.Topics) + 1), Name: "fees", Lanes: 4})
}

func ban(members ...int) func(*wire.Cluster) {
	return func(c *wire.Cluster) {
		for _, m := range members {
			c.Members[m].Banned = true
		}
	}
}

// rekey gives member 6 the keys that it has in another cluster.
func rekey(from *identitytest.Keys) func(*wire.Cluster) {
	return func(c *wire.Cluster) {
		fresh := from.Cluster.Config.Members[6]
		c.Members[6].Ca, c.Members[6].BrokerKey = fresh.Ca, fresh.BrokerKey
	}
}

func withdraw(c *controltest.Chain, m wire.MemberID, proposal *identity.Request) *wire.Result {
	return do(c, c.Sign(admin(c, m), &wire.Request{Op: &wire.Request_Withdraw{Withdraw: &wire.Withdraw{Proposal: proposal.ID[:]}}}))
}

func proposals(c *controltest.Chain) []*wire.ProposalInfo {
	op := &wire.Request_DescribeCluster{DescribeCluster: &wire.DescribeCluster{Proposals: true}}
	return do(c, c.Sign(c.Keys.Credential(1, identity.Reader), &wire.Request{Op: op})).GetCluster().GetProposals()
}

func TestAChangeTakesAdminsOfFiveOfSevenMembers(t *testing.T) {
	c := newChain()
	proposal := c.Propose(admin(c, 6), addTopic)
	do(c, proposal)
	for _, m := range []wire.MemberID{6, 0, 0, 1, 2, 2} {
		do(c, c.Approve(admin(c, m), proposal))
	}
	wantRefusal(t, do(c, c.Approve(c.Keys.Credential(3, identity.Producer), proposal)), wire.Refusal_DENIED)
	restart(t, c)
	open := proposals(c)
	if len(open) != 1 || !slices.Equal(open[0].Approvers, []uint32{0, 1, 2, 6}) || len(open[0].Next.Topics) != 2 || c.State.Cluster().Version() != 1 {
		t.Fatalf("at version %d, open proposals are %v", c.State.Cluster().Version(), open)
	}
	decided := c.Decide(nil, c.Approve(admin(c, 3), proposal))
	if !decided.Results[0].GetProposal().GetApplied() || decided.Cluster.TopicNamed("fees") == nil || c.State.AtBoundary() {
		t.Fatalf("the fifth approval gave %v", decided.Results[0])
	}
}

func TestAChangeVoidsOtherProposalsOfItsSubject(t *testing.T) {
	c := newChain()
	rival, stale := c.Propose(admin(c, 6), both(ban(0), addTopic)), c.Propose(admin(c, 6), ban(1))
	do(c, rival)
	c.Decide(nil, c.Change(addTopic)...)
	wantRefusal(t, do(c, c.Approve(admin(c, 5), rival)), wire.Refusal_NOT_FOUND)
	wantRefusal(t, do(c, stale), wire.Refusal_CONFLICT)
}

func TestProposalsThatWouldBreakTheClusterAreRefused(t *testing.T) {
	for name, edit := range map[string]func(*wire.Cluster){
		"other lanes":          func(c *wire.Cluster) { c.Topics[0].Lanes++ },
		"topic removed":        func(c *wire.Cluster) { c.Topics, c.Groups = nil, nil },
		"group's offsets":      func(c *wire.Cluster) { c.Groups[0].Start = make([]uint64, identitytest.Lanes) },
		"fewer members":        func(c *wire.Cluster) { c.Members = c.Members[:4] },
		"no admins left":       ban(4, 5, 6),
		"another's revocation": func(c *wire.Cluster) { c.Members[1].Revoked = [][]byte{make([]byte, 16)} },
		"no settings":          func(c *wire.Cluster) { c.Settings = nil },
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain()
			wantRefusal(t, do(c, c.Propose(admin(c, 0), edit)), wire.Refusal_INVALID)
		})
	}
}

func TestRevocationNeedsNoVoteAndVoidsNoProposal(t *testing.T) {
	c := newChain()
	change, reader := c.Change(addTopic), c.Keys.Credential(6, identity.Reader)
	c.Decide(nil, change[:4]...)
	trust := identity.NewTrust(c.State.Cluster())
	decided := c.Decide(nil, c.Revoke(reader), c.Ping(reader))
	if refusal := decided.Results[1].Refusal; refusal != nil {
		t.Errorf("the revocation held within its own block: %v", refusal)
	}
	if trust.Set(decided.Cluster); trust.Cluster().Admits(reader.Peer, c.Now) == nil {
		t.Error("trust did not move to the revocation")
	}
	restart(t, c)
	if result := do(c, change[4]); !result.GetProposal().GetApplied() {
		t.Fatalf("the last approval gave %v", result)
	}
	wantUnwelcome(t, c, c.Ping(reader))
}

func TestAMemberRevokesOnlyItsOwnCertificates(t *testing.T) {
	c := newChain()
	victim := c.Keys.Credential(0, identity.Reader)
	do(c, c.Sign(admin(c, 6), c.Revoke(victim).Body))
	if refusal := do(c, c.Ping(victim)).Refusal; refusal != nil {
		t.Error(refusal)
	}
}

func TestWithdrawnAndRevokedApprovalsDoNotCount(t *testing.T) {
	c := newChain()
	proposal, stolen := c.Propose(admin(c, 0), addTopic), admin(c, 1)
	c.Decide(nil, proposal, c.Approve(stolen, proposal), c.Approve(admin(c, 2), proposal), c.Approve(admin(c, 3), proposal))
	do(c, c.Revoke(stolen))
	withdraw(c, 2, proposal)
	wantRefusal(t, withdraw(c, 6, proposal), wire.Refusal_DENIED)
	if got := do(c, c.Approve(admin(c, 4), proposal)).GetProposal(); !slices.Equal(got.Approvers, []uint32{0, 3, 4}) {
		t.Errorf("proposal is %v", got)
	}
	if withdraw(c, 0, proposal); len(proposals(c)) > 0 {
		t.Error("the proposer could not withdraw")
	}
}

func TestOneMembersProposalsAreLimitedInNumberAndRate(t *testing.T) {
	c := newChain()
	for range control.MaxProposals {
		do(c, c.Propose(admin(c, 6), addTopic))
	}
	wantRefusal(t, do(c, c.Propose(admin(c, 6), addTopic)), wire.Refusal_LIMIT)

	flooder := admin(c, 5)
	for range 64 {
		wantRefusal(t, do(c, c.Propose(flooder, ban(0, 1, 2))), wire.Refusal_INVALID)
	}
	restart(t, c)
	wantRefusal(t, do(c, c.Propose(flooder, addTopic)), wire.Refusal_LIMIT)
	c.Advance(time.Second)
	for _, author := range []*identity.Credential{flooder, admin(c, 0)} {
		if refusal := do(c, c.Propose(author, addTopic)).Refusal; refusal != nil {
			t.Error(refusal)
		}
	}
}

func TestABanStopsClientsAndRelaysButNotTheBroker(t *testing.T) {
	c := newChain()
	broker := c.Keys.Credential(0, identity.Broker)
	do(c, c.OpenStream(broker, "broker-0:7400"))
	if streams := c.Decide(nil, c.Change(ban(0))...).Streams; !streams.Closed(1) || !streams.Closed(2) {
		t.Error("the member's streams stayed open")
	}
	wantUnwelcome(t, c, c.Ping(c.Keys.Credential(0, identity.Worker)))
	wantRefusal(t, do(c, c.OpenStream(broker, "broker-0:7400")), wire.Refusal_DENIED)
	if decided := c.Decide(nil, c.Sign(broker, &wire.Request{Op: &wire.Request_Rejoin{Rejoin: &wire.Rejoin{}}})); len(decided.Rejoined) != 1 {
		t.Errorf("the broker could not rejoin: %v", decided.Results[0])
	}
}

func TestReplacedKeysCountNowhereFromTheNextHeight(t *testing.T) {
	c, cache := newChain(), new(control.Cache)
	pool := control.NewPool(c.State.Cluster())
	old := c.Keys.Credential(6, identity.Reader)
	reports, ping := c.Reports(), c.Ping(old)
	reports[4] = c.Report(6)
	for _, r := range reports {
		pool.AddReport(r)
		cache.AddReport(r)
	}
	cache.AddRequest(ping)
	if err := pool.AddRequest(c.State, ping); err != nil {
		t.Fatal(err)
	}
	c.Decide(nil, c.Change(rekey(identitytest.New(7, 2)))...)
	c.Decide(nil)

	for name, block := range map[string]*control.Block{"report": c.Block(reports), "request": c.Block(c.Reports(), ping)} {
		if _, err := control.OpenBlock(c.State.Cluster(), block.Bytes, cache); err == nil {
			t.Errorf("a block with a %s under the old keys opened", name)
		}
		// A broker whose trust lags opens the block with the old keys.
		if opened, err := control.OpenBlock(c.Keys.Cluster, block.Bytes, cache); err != nil || c.State.Check(opened) == nil {
			t.Errorf("a block with a %s under the old keys passed its check (%v)", name, err)
		}
	}
	pool.AddReport(c.Report(4))
	if block := pool.Build(c.State, 0); block != nil {
		t.Errorf("the pool built a block of %d requests", len(block.Requests))
	}
	opened, err := control.OpenBlock(c.Keys.Cluster, c.Block(c.Reports(), c.Ping(admin(c, 0))).Bytes, nil)
	if err != nil || c.State.Check(opened) != nil || len(c.State.Apply(opened).Results) != 1 {
		t.Errorf("a good block opened with the old keys did not apply (%v)", err)
	}
}

func TestTheClusterFileAloneFollowsChangesOfKeys(t *testing.T) {
	followChangesOfKeys(t, identity.FourthRules)
	followChangesOfKeys(t, identity.FifthRules)
}

func followChangesOfKeys(t *testing.T, rules identity.Rules) {
	c, fresh := newChain(func(c *wire.Cluster) { c.Rules = uint32(rules) }), identitytest.New(7, 2)
	do(c, c.Revoke(c.Keys.Credential(1, identity.Reader)))
	c.Decide(nil, c.Change(addTopic)...)
	c.Decide(nil, c.Change(rekey(fresh))...)
	do(c, c.Revoke(c.Keys.Credential(2, identity.Reader)))
	c.Decide(nil, c.Change(func(c *wire.Cluster) { c.Members[5].Address = "moved:1" })...)
	restart(t, c)
	c.Decide(nil)
	restart(t, c)
	changes := c.Proofs()

	followed, err := control.Follow(c.Keys.Cluster, changes...)
	if err != nil {
		t.Fatal(err)
	}
	if followed.Issuer(6) != fresh.Cluster.Issuer(6) || followed.Member(5).Address != "moved:1" {
		t.Errorf("followed to %v", followed.Config)
	}
	if _, err := followed.Next(c.State.Cluster().Config); err != nil {
		t.Errorf("the live configuration does not follow on: %v", err)
	}
	if again, err := control.Follow(followed, changes...); err != nil || again != followed {
		t.Errorf("known changes were not skipped (%v)", err)
	}

	other := c.Propose(admin(c, 0), ban(1))
	proposal := &identity.Request{ID: identity.IDOf(changes[0].Proposal)}
	for name, forge := range map[string]func(*wire.MembersChange){
		"four members":     func(m *wire.MembersChange) { m.Approvals = m.Approvals[:3] },
		"one member twice": func(m *wire.MembersChange) { m.Approvals[3] = c.Approve(admin(c, 0), proposal).Signed },
		"not an admin": func(m *wire.MembersChange) {
			m.Approvals[3] = c.Approve(c.Keys.Credential(4, identity.Worker), proposal).Signed
		},
		"another proposal": func(m *wire.MembersChange) { m.Approvals[3] = c.Approve(admin(c, 4), other).Signed },
		"bad signature":    func(m *wire.MembersChange) { m.Approvals[3].Signature[0]++ },
		"later version":    func(m *wire.MembersChange) { m.Version += 100 },
		"two brokers":      func(m *wire.MembersChange) { m.Confirmations = m.Confirmations[:2] },
		"one broker twice": func(m *wire.MembersChange) { m.Confirmations = append(m.Confirmations[:2], m.Confirmations[0]) },
		"forged confirmation": func(m *wire.MembersChange) {
			m.Confirmations = m.Confirmations[:3]
			m.Confirmations[2].Broker = 6
		},
		"no proposal": func(m *wire.MembersChange) { m.Proposal = nil },
	} {
		forged := proto.CloneOf(changes[0])
		forge(forged)
		if _, err := control.Follow(c.Keys.Cluster, forged); err == nil {
			t.Errorf("followed a change with %s", name)
		}
	}
}

func TestSecretApprovalsOfAWithdrawnProposalProveNothing(t *testing.T) {
	c := newChain()
	change := c.Change(rekey(identitytest.New(7, 2)))
	c.Decide(nil, change[:3]...)
	withdraw(c, 0, change[0])

	forged := &wire.MembersChange{Version: 2, Proposal: change[0].Signed}
	for _, approval := range change[1:] {
		forged.Approvals = append(forged.Approvals, approval.Signed)
	}
	for _, liar := range []wire.MemberID{3, 4} {
		confirmation := c.Keys.Notary(wire.Seat(liar)).Sign(control.DomainConfirmation, &wire.Approve{Proposal: change[0].ID[:]})
		forged.Confirmations = append(forged.Confirmations, confirmation)
	}
	if _, err := control.Follow(c.Keys.Cluster, forged); err == nil {
		t.Error("followed a change that never took force")
	}
}

func TestALockedChangeIsFinalAndALeaderOwesIt(t *testing.T) {
	c := newChain(func(c *wire.Cluster) { c.Rules = uint32(identity.FourthRules) })
	stale, change := c.Reports(), c.Change(rekey(identitytest.New(7, 2)))
	c.Decide(nil, change...)

	// A leader that shows only two confirmations holds the change back, but cannot undo it.
	follower := poolOf(c.Reports()...)
	due := follower.Due(c.State)
	reports := slices.Concat(c.Reports()[:2], stale[2:])
	withdrawal := c.Sign(admin(c, 0), &wire.Request{Op: &wire.Request_Withdraw{Withdraw: &wire.Withdraw{Proposal: change[0].ID[:]}}})
	decided := c.State.Apply(c.Block(reports, withdrawal, c.Propose(admin(c, 6), addTopic)))
	wantRefusal(t, decided.Results[0], wire.Refusal_NOT_FOUND)
	wantRefusal(t, decided.Results[1], wire.Refusal_CONFLICT)
	if due == nil || due.Met(c.State) {
		t.Fatal("the follower is owed nothing")
	}

	leader := poolOf(reports...)
	leader.AddEvidence(1, due.Reports, due.Requests)
	if decided := lead(t, c, leader); decided.Cluster.Version() != 2 || len(decided.MembersChanges) != 1 || !due.Met(c.State) {
		t.Errorf("the evidence left the cluster at version %d", decided.Cluster.Version())
	}
}

func TestAListOfProposalsHasAPageOfContentsAndThoseAskedFor(t *testing.T) {
	for _, rules := range []identity.Rules{identity.SecondRules, identity.ThirdRules} {
		c := newChain(func(c *wire.Cluster) { c.Rules, c.Topics[0].Lanes = uint32(rules), identity.MaxLanes })
		var last *identity.Request
		for m := range wire.MemberID(3) {
			last = c.Propose(admin(c, m), func(next *wire.Cluster) {
				for _, name := range []string{"one", "two"} {
					start := slices.Repeat([]uint64{math.MaxUint64}, identity.MaxLanes)
					next.Groups = append(next.Groups, &wire.Group{Name: name, Topic: 1, Members: next.Groups[0].Members, Start: start})
				}
			})
			do(c, last)
		}
		whole := func(list []*wire.ProposalInfo) (has []bool) {
			for _, p := range list {
				has = append(has, p.Next != nil)
			}
			return has
		}
		op := &wire.Request_DescribeCluster{DescribeCluster: &wire.DescribeCluster{Proposals: true, Proposal: last.ID[:]}}
		asked, paged := do(c, c.Sign(admin(c, 4), &wire.Request{Op: op})), rules == identity.ThirdRules
		if got := whole(proposals(c)); !slices.Equal(got, []bool{true, !paged, !paged}) {
			t.Errorf("under rules %d, the list has contents %v", rules, got)
		}
		if !paged {
			wantRefusal(t, asked, wire.Refusal_INVALID)
		} else if got := whole(asked.GetCluster().GetProposals()); !slices.Equal(got, []bool{true, false, true}) {
			t.Errorf("with the last asked for, the list has contents %v", got)
		}
	}
}
