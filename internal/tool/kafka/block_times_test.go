package kafka_test

import (
	"testing"

	"github.com/tallyway/tallylog/tallytest"
)

// A recovery that replaces a block is told by them.
func TestGatewayKnowsTheTimesOfTheBlocksThatItsClientsHad(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	w := r.dial("c")
	wantOffset(t, w.settle("a"), 0)
	w.soon(0)
	served, acknowledged := r.gateway.BlockTimes(topic)
	if want := r.stored()[0].Appended.UnixNano(); served != want || acknowledged != want {
		t.Errorf("it has %d for consumers and %d for producers, and the block is of %d", served, acknowledged, want)
	}
}
