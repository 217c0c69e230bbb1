package health

import (
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestALiarGetsNoHonestBrokerLeftOutOfARecovery(t *testing.T) {
	c := identitytest.New(4, 1).Cluster
	honest, liar := c.Broker(1).Name, c.Broker(3).Name
	advice := func(awaited ...[]uint32) string {
		var statuses []*wire.BrokerStatus
		for _, seats := range awaited {
			statuses = append(statuses, &wire.BrokerStatus{Awaited: seats})
		}
		return Awaited(c, statuses)
	}
	if got := advice(nil, nil, nil, []uint32{1}); got != "" {
		t.Errorf("on the liar's word: %s", got)
	}
	if got := advice([]uint32{1}, []uint32{3}, []uint32{1}, []uint32{1}); strings.Contains(got, "--without "+honest) || !strings.Contains(got, liar) {
		t.Errorf("if the liar keeps just one waiting: %s", got)
	}
	if got := advice([]uint32{3}, []uint32{3}, []uint32{3}, []uint32{0, 1, 2}); !strings.HasSuffix(got, "--without "+liar) {
		t.Errorf("if the liar keeps all waiting: %s", got)
	}
}
