package sim_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/lab/sim"
)

// In this seed four of seven disks are lost before one of the other three brokers has been enrolled.
// That one is marked, and must be whole again after the recovery.
func TestABrokerThatKeptItsDiskIsWholeAfterADisasterAtTheFounding(t *testing.T) {
	if result := sim.Run(503723, nil); len(result.Violations) > 0 {
		t.Error(result)
	}
}
