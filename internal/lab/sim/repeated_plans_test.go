package sim_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/lab/sim"
)

// In this seed a hostile broker led the first term of plan after plan, and ordered nothing.
func TestRepeatedRecoveryPlansBuyAHostileLeaderNoTime(t *testing.T) {
	if result := sim.Run(100031, nil); len(result.Violations) > 0 || result.Fired["recovery-plan"] == 0 {
		t.Error(result)
	}
}
