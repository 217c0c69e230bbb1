package tallylog

import (
	"strings"
	"testing"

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
	oldKey := func(m wire.MemberID) *identity.Notary { return keys.Notary(m) }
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
