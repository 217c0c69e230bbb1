package tallylog

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

func TestAProofHoldsOnlyUnderPresentBrokerKeys(t *testing.T) {
	keys, others := identitytest.New(4, 1), identitytest.New(4, 2)
	replace := func(c *identity.Cluster, m int) *identity.Cluster {
		return identitytest.Changed(c, func(c *wire.Cluster) { c.Members[m].BrokerKey = others.Cluster.Config.Members[m].BrokerKey })
	}
	second := replace(keys.Cluster, 0)
	third := replace(second, 1)
	oldKey := func(m wire.MemberID) *identity.Notary { return keys.Notary(wire.Seat(m)) }
	newKey := func(m wire.MemberID) *identity.Notary {
		return identity.NewNotary(third, m, others.Credential(m, identity.Broker).Signer)
	}
	event := statetest.Event(0, "pay 10")
	b := statetest.New(keys).OpenProducer(1, "").Next(event)
	check := func(signers ...*identity.Notary) (Finding, error) {
		a := &wire.Attested{
			Query: &wire.Query{Attest: true, Question: &wire.Query_Event{Event: &wire.EventQuery{Topic: uint32(identitytest.TopicID)}}},
			Answer: &wire.QueryAnswer{Event: &wire.EventFacts{
				Event: event.Append(nil), Member: 1, Key: b.Key[:], Session: uint64(b.Session), Leaves: b.Events[0].Leaf[:], Signature: b.Signature(),
			}},
		}
		for _, signer := range signers {
			a.Attestations = append(a.Attestations, signer.Sign(evidence.DomainAttestation, evidence.Attestation(a.Query, a.Answer)))
		}
		return verify(third, []*identity.Cluster{second, keys.Cluster}, nil, dispute.EncodeEvent(&wire.EventProof{Event: a}))
	}

	if f, err := check(newKey(1), oldKey(2)); err != nil || f.Replaced != nil {
		t.Errorf("under the present keys: %+v, %v", f, err)
	}
	if f, err := check(oldKey(0), oldKey(1)); err == nil || !strings.Contains(err.Error(), "bank-0, bank-1") {
		t.Errorf("under the first keys: %+v, %v", f, err)
	}
	if f, err := check(oldKey(0), oldKey(3)); err == nil {
		t.Errorf("under one leaked key and a liar's: %+v", f)
	}
	if f, err := check(oldKey(0), oldKey(2), oldKey(3)); err != nil || f.Fingerprint != keys.Cluster.ID.String() {
		t.Errorf("with f+1 of its keys still in force: %+v, %v", f, err)
	}
	if _, err := check(oldKey(0), newKey(1)); err == nil || !strings.Contains(err.Error(), "cluster export") {
		t.Errorf("under keys that were never in force together: %v", err)
	}
}

// committedProof has an event, its commit and an empty list of rejections. The event and the commit were
// signed in the era of keys. The brokers attest them in one era, and the list in one.
func committedProof(t *testing.T, keys, made, listed *identitytest.Keys, commit *wire.GroupRecord, rejections ...*wire.Rejection) *wire.EventProof {
	attested := func(keys *identitytest.Keys, q *wire.Query, answer *wire.QueryAnswer) *wire.Attested {
		a := &wire.Attested{Query: q, Answer: answer}
		for broker := range keys.Cluster.Members() {
			a.Attestations = append(a.Attestations, keys.Notary(wire.Seat(broker)).Sign(evidence.DomainAttestation, evidence.Attestation(q, answer)))
		}
		return a
	}
	op := &wire.GroupRequest_Commit{Commit: &wire.Commit{Worker: commit.Worker, Lanes: []*wire.LaneCommit{{Offset: 1, Rejections: rejections}}}}
	request, err := keys.Credential(0, identity.Worker).SignRequest(keys.Cluster, &wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: op}}})
	if err != nil {
		t.Fatal(err)
	}
	commit.Request, commit.To = request.ID[:], 1
	event, asked := statetest.Event(0, "pay 10"), &wire.EventQuery{Topic: uint32(identitytest.TopicID)}
	b := statetest.New(keys).OpenProducer(1, "").Next(event)
	facts := &wire.EventFacts{Event: event.Append(nil), Member: 1, Key: b.Key[:], Session: uint64(b.Session), Leaves: b.Events[0].Leaf[:], Signature: b.Signature()}
	covering := &wire.RecordsQuery{Topic: asked.Topic, Lane: &asked.Lane, Offset: &asked.Offset}
	return &wire.EventProof{
		Opening:  made.Cluster.Era().Opening,
		Event:    attested(made, &wire.Query{Attest: true, Question: &wire.Query_Event{Event: asked}}, &wire.QueryAnswer{Event: facts}),
		Requests: [][]byte{wire.Encode(request.Signed)},
		Records: []*wire.Attested{
			attested(made, &wire.Query{Attest: true, Question: &wire.Query_Records{Records: covering}}, &wire.QueryAnswer{Records: []*wire.GroupRecord{commit}}),
			attested(listed, dispute.RejectionsQuery(asked, commit), &wire.QueryAnswer{}),
		},
	}
}

// Any reader can have an empty list signed for each height, and keep those that a recovery then uses again.
func TestAListOfRejectionsFromALostHistoryHidesNoRejection(t *testing.T) {
	first := identitytest.New(4, 1)
	_, undone := first.Recover(1, 5, 5)
	_, second := first.Recover(2, 20, 20)
	for name, c := range map[string]struct {
		known, signed, made, listed *identitytest.Keys
		doubts                      control.Recoveries
		height                      uint64
		holds                       bool
	}{
		"no recovery":                          {first, first, first, first, nil, 25, true},
		"made before a recovery that kept it":  {second, first, first, first, nil, 10, true},
		"made again after it":                  {second, first, second, second, nil, 10, true},
		"made after a recovery":                {second, second, second, second, nil, 25, true},
		"that, with an older cluster file":     {first, second, second, second, nil, 25, true},
		"a list that a recovery gave up":       {second, second, second, first, nil, 25, false},
		"that list, with an older file":        {first, second, second, first, nil, 25, false},
		"a list of a recovery that was undone": {second, first, first, undone, nil, 10, false},
		"an event of that recovery":            {second, undone, second, second, nil, 10, false},
		"one of an earlier release's recovery": {first, first, first, first, control.Recoveries{{Height: 20, Term: 5}}, 10, false},
	} {
		for _, request := range []bool{false, true} {
			p := committedProof(t, c.signed, c.made, c.listed, &wire.GroupRecord{Height: c.height, Worker: 1}, &wire.Rejection{})
			if !request {
				p.Requests = nil
			}
			if _, err := verify(c.known.Cluster, nil, c.doubts, dispute.EncodeEvent(p)); (err == nil) != c.holds {
				t.Errorf("%s, with the request %t: %v", name, request, err)
			}
		}
	}
}

// Before the fourth rules, an honest broker's root of a lost block names the same history as its peers' roots of the new one.
func TestVerifyAccusesNoBrokerWithRootsFromBothSidesOfARecovery(t *testing.T) {
	keys := identitytest.New(4, 1)
	var roots []*wire.Signed
	for broker, tree := range []string{"lost", "new", "new"} {
		roots = append(roots, keys.Notary(wire.Seat(broker)).Sign(identity.DomainRoot, &wire.Root{Height: 25, Tree: []byte(tree)}))
	}
	file := dispute.EncodeEvidence(evidence.FalseRoots(keys.Cluster, roots)[0])
	if _, err := verify(keys.Cluster, nil, nil, file); err != nil {
		t.Fatal(err)
	}
	if finding, err := verify(keys.Cluster, nil, control.Recoveries{{Height: 20, Term: 5}}, file); err == nil {
		t.Errorf("it finds %+v", finding.Lie)
	}
}

// Each step is a vote for that version of the rules, or r for a recovery, or u for one whose term is no date, as the second release made.
// The cluster is founded under the second.
func TestNothingFromBeforeARecoveryUnderTheSecondRulesIsTakenAsProven(t *testing.T) {
	for steps, stands := range map[string]bool{"r4": false, "u4": false, "ru4r": false, "rr34": false, "r3r4": false, "r4r": false, "r4rr": false, "4": true, "34r": false} {
		t.Run(steps, func(t *testing.T) {
			keys := identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(identity.SecondRules) })
			chain := controltest.New(keys)
			chain.Decide(nil)
			old := chain.Decide(nil)
			proof := func(block *control.Decided, term uint64) *wire.EventProof {
				facts := &wire.EventFacts{Height: block.Height, Time: block.Time}
				return &wire.EventProof{Event: &wire.Attested{Answer: &wire.QueryAnswer{Recovery: term, Event: facts}}}
			}
			for _, step := range steps {
				chain.Advance(time.Minute)
				chain.Decide(nil)
				terms := map[rune]uint64{'r': agree.TermAt(time.Unix(0, chain.Now)), 'u': chain.State.Term() + agree.RecoveryGap}
				if term, recovers := terms[step]; recovers {
					chain.State.Apply(chain.State.NewBlock(term, chain.Reports(), nil))
				} else {
					chain.Decide(nil, chain.Change(func(c *wire.Cluster) { c.Rules = uint32(step - '0') })...)
					chain.Decide(nil)
				}
			}
			describe := &wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: &wire.DescribeCluster{}}}
			info := chain.Decide(nil, chain.Sign(keys.Credential(0, identity.Admin), describe)).Results[0].GetCluster()
			doubts := config.ClusterFile{}.After(control.Recoveries(info.GetRecoveries()).WithUnlisted(info.GetUnlisted())).Doubts()

			if err := dispute.Stands(proof(old, 0), keys.Cluster, doubts); (err == nil) != stands || err != nil && !strings.Contains(err.Error(), "earlier release") {
				t.Errorf("the old proof: %v", err)
			}
			var roots []*wire.Signed
			for broker, tree := range []string{"lost", "new", "new"} {
				roots = append(roots, keys.Notary(wire.Seat(broker)).Sign(identity.DomainRoot, &wire.Root{Height: old.Height, Tree: []byte(tree)}))
			}
			if err := evidence.Stands(evidence.FalseRoots(keys.Cluster, roots)[0], keys.Cluster, doubts); (err == nil) != (steps == "4") {
				t.Errorf("the evidence: %v", err)
			}
		})
	}
}

func chainUnder(rules identity.Rules) *controltest.Chain {
	chain := controltest.New(identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(rules) }))
	chain.Decide(nil)
	return chain
}

// recoverChain goes on a minute later, by a recovery.
func recoverChain(chain *controltest.Chain) {
	chain.Advance(time.Minute)
	term := agree.TermAt(time.Unix(0, chain.Now+chain.Skew))
	chain.State.Apply(chain.State.NewBlock(term, chain.Reports(), nil))
}

func voteForFourthRules(chain *controltest.Chain) {
	chain.Decide(nil, chain.Change(func(c *wire.Cluster) { c.Rules = uint32(identity.FourthRules) })...)
	chain.Decide(nil)
}

func wantUnproven(t *testing.T, lost *control.Decided, kept *controltest.Chain) {
	facts := &wire.EventFacts{Height: lost.Height, Time: lost.Time}
	if dispute.Stands(&wire.EventProof{Event: &wire.Attested{Answer: &wire.QueryAnswer{Event: facts}}}, kept.State.Cluster(), kept.State.Doubts()) == nil {
		t.Error("the lost event's proof stands")
	}
	kept.Decide(nil, kept.Change(func(c *wire.Cluster) { c.Rules = uint32(identity.FifthRules) })...)
	kept.State.Apply(new(control.Pool).Build(kept.State, kept.State.Term()))
	if dispute.Stands(&wire.EventProof{Event: &wire.Attested{Answer: &wire.QueryAnswer{Event: facts}}}, kept.State.Cluster(), nil) == nil {
		t.Error("it stands after the upgrade, for a file that lists no recovery")
	}
}

func TestAProofThatARecoveryUnderTheSecondRulesGaveUpFallsThoughItsClocksWereAhead(t *testing.T) {
	lost, kept := chainUnder(identity.SecondRules), chainUnder(identity.SecondRules)
	lost.Skew = int64(24 * time.Hour)
	lost.Advance(time.Second)
	block := lost.Decide(nil)
	recoverChain(kept)
	voteForFourthRules(kept)
	wantUnproven(t, block, kept)
}

// The first recovery went on from an old backup under clocks that were behind, and the second from newer disks.
func TestAProofOfAnUndoneRecoveryUnderTheThirdRulesFallsThoughItsClocksWereBehind(t *testing.T) {
	lost, kept := chainUnder(identity.ThirdRules), chainUnder(identity.ThirdRules)
	for range 10 {
		kept.Advance(time.Minute)
		kept.Decide(nil)
	}
	lost.Advance(time.Hour)
	lost.Skew = -int64(time.Hour)
	recoverChain(lost)
	block := lost.Decide(nil)
	kept.Advance(time.Hour)
	recoverChain(kept)
	voteForFourthRules(kept)
	wantUnproven(t, block, kept)
}

func TestAFalseRootProvesALieAfterARecoveryUnderTheThirdRules(t *testing.T) {
	proveFalseRootAfterRecovery(t, identity.ThirdRules)
}

// No list has such a recovery, so only the upgrade's era tells later roots from those of the history that it gave up.
func TestAFalseRootProvesALieAfterARecoveryUnderTheSecondRules(t *testing.T) {
	proveFalseRootAfterRecovery(t, identity.SecondRules)
}

func proveFalseRootAfterRecovery(t *testing.T, rules identity.Rules) {
	l := statetest.New(identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(rules) }))
	run := func(block *control.Block) {
		l.State.Apply(block)
		l.Machine.Execute(block, nil)
	}
	stands := func(o *state.Outcome) bool {
		lie := proto.CloneOf(o.Root)
		lie.Time++
		var roots []*wire.Signed
		for broker, root := range []*wire.Root{lie, o.Root, o.Root} {
			roots = append(roots, l.Keys.Notary(wire.Seat(broker)).In(o.Cluster.Era()).Sign(identity.DomainRoot, root))
		}
		return slices.ContainsFunc(evidence.FalseRoots(o.Cluster, roots), func(e *wire.Evidence) bool {
			_, err := verify(l.State.Cluster(), nil, l.State.Doubts(), dispute.EncodeEvidence(e))
			return err == nil
		})
	}
	l.Execute(nil)
	l.Advance(time.Minute)
	run(l.State.NewBlock(agree.TermAt(time.Unix(0, l.Now)), l.Reports(), nil))
	vote := l.Execute(nil, l.Change(func(c *wire.Cluster) { c.Rules = uint32(identity.FifthRules) })...)
	if !l.State.OpensEra() || stands(vote) {
		t.Fatalf("the vote left version %d, and has the root %v", vote.Cluster.Rules(), vote.Root)
	}
	run(new(control.Pool).Build(l.State, l.State.Term()))
	if !stands(l.Execute(nil)) || stands(vote) {
		t.Error("a false root from after the upgrade proves no lie, or one from before it does")
	}
}
