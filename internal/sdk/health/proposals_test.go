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

// A vote's result needs only f+1 brokers, so as many others may not have executed it.
func TestAProposalIsClosedOnceEnoughBrokersHaveExecutedThat(t *testing.T) {
	lists := &wire.BrokerStatus{State: wire.BrokerStatus_VOTING, Executed: 5, Proposals: []*wire.ProposalInfo{{Id: []byte{1}}}}
	for height, want := range map[uint64]int{4: 1, 6: 0} {
		lacks := &wire.BrokerStatus{State: wire.BrokerStatus_VOTING, Executed: height}
		if got := proposals(identitytest.New(4, 1).Cluster, []*wire.BrokerStatus{lists, lists, lacks, lacks}); len(got) != want {
			t.Errorf("two brokers lack it at height %d, and the status has %v", height, got)
		}
	}
}

func TestAMemberIsNotAwaitedOnceEnoughBrokersHaveExecutedItsApproval(t *testing.T) {
	at := func(height uint64, approvers ...uint32) *wire.BrokerStatus {
		return &wire.BrokerStatus{State: wire.BrokerStatus_VOTING, Executed: height, Proposals: []*wire.ProposalInfo{{Id: []byte{1}, Approvers: approvers}}}
	}
	got := proposals(identitytest.New(4, 1).Cluster, []*wire.BrokerStatus{at(5, 0), at(5, 0), at(6, 0, 1), at(6, 0, 1)})
	if want := []Proposal{{"01", []string{"bank-2", "bank-3"}}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}
