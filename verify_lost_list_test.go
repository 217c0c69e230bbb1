package tallylog

import (
	"testing"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

// committedProof has an event, its commit and an empty list of rejections. The brokers name one term in the first two, and one in the list.
func committedProof(t *testing.T, keys *identitytest.Keys, commit *wire.GroupRecord, term, listTerm uint64, rejections ...*wire.Rejection) *wire.EventProof {
	attested := func(q *wire.Query, answer *wire.QueryAnswer) *wire.Attested {
		a := &wire.Attested{Query: q, Answer: answer}
		for broker := range wire.MemberID(keys.Cluster.Size()) {
			a.Attestations = append(a.Attestations, keys.Notary(broker).Sign(evidence.DomainAttestation, evidence.Attestation(q, answer)))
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
		Event:    attested(&wire.Query{Attest: true, Question: &wire.Query_Event{Event: asked}}, &wire.QueryAnswer{Recovery: term, Event: facts}),
		Requests: [][]byte{wire.Encode(request.Signed)},
		Records: []*wire.Attested{
			attested(&wire.Query{Attest: true, Question: &wire.Query_Records{Records: covering}}, &wire.QueryAnswer{Recovery: term, Records: []*wire.GroupRecord{commit}}),
			attested(dispute.RejectionsQuery(asked, commit), &wire.QueryAnswer{Recovery: listTerm}),
		},
	}
}

// Any reader can have an empty list signed for each height, and keep those that a recovery then uses again.
func TestAListOfRejectionsFromALostHistoryHidesNoRejection(t *testing.T) {
	const first, second = 200 * agree.RecoveryGap, 400 * agree.RecoveryGap
	unnamed, named := control.Recoveries{{Height: 20, Term: second}}, control.Recoveries{{Height: 20, Term: second, Steady: 1}}
	for name, c := range map[string]struct {
		founded              identity.Rules
		recoveries           control.Recoveries
		height, worker       uint64
		term, listTerm       uint64
		surelyOfTheSameBlock bool
	}{
		"no recovery":                            {identity.ThirdRules, nil, 25, 1, 0, 0, true},
		"made before a recovery that kept it":    {identity.FourthRules, named, 10, 1, 0, 0, true},
		"made after a recovery":                  {identity.ThirdRules, named, 25, second + 1, second, second, true},
		"a list that a recovery gave up":         {identity.FourthRules, named, 25, second + 1, second, 0, false},
		"that, with an older cluster file":       {identity.FourthRules, nil, 25, second + 1, second, 0, false},
		"a list of a recovery that was undone":   {identity.FourthRules, named, 10, 1, 0, first, false},
		"one lost under the third rules":         {identity.ThirdRules, unnamed, 25, second + 1, 0, 0, false},
		"one of an undone recovery under those":  {identity.ThirdRules, named, 10, 1, 0, 0, false},
		"that, with both recoveries under those": {identity.ThirdRules, unnamed, 10, 1, 0, 0, false},
	} {
		keys := identitytest.New(4, 1, func(w *wire.Cluster) { w.Rules = uint32(c.founded) })
		holds := func(request bool, rejections ...*wire.Rejection) bool {
			p := committedProof(t, keys, &wire.GroupRecord{Height: c.height, Worker: c.worker}, c.term, c.listTerm, rejections...)
			if !request {
				p.Requests = nil
			}
			_, err := verify(keys.Cluster, nil, c.recoveries, dispute.EncodeEvent(p))
			return err == nil
		}
		if !holds(true) {
			t.Errorf("%s: a commit is refused though its request has no rejection", name)
		}
		if alone, overrules := holds(false), holds(true, &wire.Rejection{}); alone != c.surelyOfTheSameBlock || overrules != alone {
			t.Errorf("%s: the list stands in for a request: %t, and overrules one: %t", name, alone, overrules)
		}
	}
}
