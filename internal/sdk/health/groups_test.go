package health

import (
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestOneBrokerCanNeitherHideNorInventLateLanes(t *testing.T) {
	honest := &wire.BrokerStatus{Late: []*wire.LateGroup{{Name: "slow", Lanes: 3, Owned: 1}}}
	liar := &wire.BrokerStatus{Late: []*wire.LateGroup{{Name: "sound", Lanes: 9, Owned: 9}, {Name: "sound", Lanes: 9, Owned: 9}}}
	got := lateGroups(identitytest.New(4, 1).Cluster, []*wire.BrokerStatus{honest, liar, honest, {}})
	if !slices.Equal(got, []LateGroup{{"slow", 3, 1}}) {
		t.Errorf("got %+v", got)
	}
}
