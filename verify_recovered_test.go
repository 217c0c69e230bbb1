package tallylog

import (
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

// Before the fourth rules, an honest broker's root of a lost block names the same history as its peers' roots of the new one.
func TestVerifyAccusesNoBrokerWithRootsFromBothSidesOfARecovery(t *testing.T) {
	keys := identitytest.New(4, 1)
	var roots []*wire.Signed
	for broker, tree := range []string{"lost", "new", "new"} {
		roots = append(roots, keys.Notary(wire.MemberID(broker)).Sign(identity.DomainRoot, &wire.Root{Height: 25, Tree: []byte(tree)}))
	}
	file := dispute.EncodeEvidence(evidence.FalseRoots(keys.Cluster, roots)[0])
	if _, err := verify(keys.Cluster, nil, nil, file); err != nil {
		t.Fatal(err)
	}
	if finding, err := verify(keys.Cluster, nil, control.Recoveries{{Height: 20, Term: 5}}, file); err == nil {
		t.Errorf("it finds %+v", finding.Lie)
	}
}
