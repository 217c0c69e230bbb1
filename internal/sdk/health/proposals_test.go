package health

import (
	"reflect"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestOneBrokerCanNeitherHideNorInventAProposalOrAnApproval(t *testing.T) {
	cluster, madeUp := identitytest.New(4, 1).Cluster, &wire.ProposalInfo{Id: []byte{3}}
	honest := &wire.BrokerStatus{Proposals: []*wire.ProposalInfo{{Id: []byte{1}, Approvers: []uint32{0, 1}}, {Id: []byte{2}, Approvers: []uint32{0, 1, 2}}}}
	liar := &wire.BrokerStatus{Proposals: []*wire.ProposalInfo{{Id: []byte{1}, Approvers: []uint32{2}}, madeUp, madeUp}}
	got := proposals(cluster, []*wire.BrokerStatus{honest, liar, honest, {}})
	if want := []Proposal{{"01", []string{cluster.Member(2).Name, cluster.Member(3).Name}}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}
