package kafka_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/tallytest"
)

// The recovery gives up blocks with no events, and the gateway does not know how far its forerunner's clients got.
func TestGatewayThatStartedInAHistoryThatWasGivenUpServesATopicThatLostNothing(t *testing.T) {
	known.Bug(t)
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	wantOffset(t, r.dial("p").settle("kept"), 0)
	backup := recoverytest.BackUp(t, r.cluster)
	for range 3 {
		r.fill(0)
	}
	r.kill()
	wantCode(t, r.dial("c").verdict(0), nil)
	backup.Recover()
	wantOffset(t, r.dial("p").settle("new"), 1)
}
