package sim_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/lab/sim"
)

// These seeds flood a store, a broker with no stores, and the brokers that must pull.
func TestAFloodGetsNoMoreOfASmallBudgetThanOfALargeOne(t *testing.T) {
	for _, seed := range []uint64{100179, 1566, 642} {
		if result := sim.Run(seed, nil); len(result.Violations) > 0 || result.Fired["flood-stray-bundles"]+result.Fired["flood-withheld-bundles"] == 0 {
			t.Error(result)
		}
	}
}
