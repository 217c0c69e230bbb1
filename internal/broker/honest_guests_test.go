package broker_test

import (
	"fmt"
	"testing"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Another member's relay passes on a sixteenth of the budget, which is under one batch a second for each.
func TestProducersWhoseOwnBrokerIsDeadKeepUpOnASmallBudget(t *testing.T) {
	for _, c := range []struct{ budget, producers int }{{20, 1}, {20, 2}, {50, 4}, {100, 8}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			keys := identitytest.New(7, 1, func(w *wire.Cluster) { w.Settings.BatchesPerSecond = uint32(c.budget) })
			cluster := brokertest.Start(t, keys.Cheap(), 1)
			all := openProducers(cluster, c.producers)
			cluster.Nodes[0].Kill()
			wantNoLag(t, cluster, all)
		})
	}
}
