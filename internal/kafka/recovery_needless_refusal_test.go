package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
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

// The gateway is cut off while the record is stored, so a block that is given up proves its offset. The result does not name its own block.
func TestProducerIsNotToldOfALossIfOnlyTheProofOfItsRecordWasGivenUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	w := r.dial("p")
	wantOffset(t, w.insist(inEpoch(0, 0, 0, "first")), 0)
	reconnects := map[*tallylog.Client]func(){}
	r.duringOutage(func() {
		hasty := inEpoch(0, 0, 1, "second")
		hasty.TimeoutMillis = 1
		wantCode(t, w.append(hasty).ErrorCode, kerr.RequestTimedOut)
		for c := r.config.Clients.Next(); reconnects[c] == nil; c = r.config.Clients.Next() {
			reconnects[c] = r.cluster.Disconnect(c)
		}
	})
	eventually(t, "it is stored", func() bool { return len(r.stored()) == 2 })
	backup := r.backUp()
	for _, reconnect := range reconnects {
		reconnect()
	}
	wantOffset(t, w.insist(inEpoch(0, 0, 1, "second")), 1)
	backup.Recover()
	wantOffset(t, w.insist(inEpoch(0, 0, 2, "third")), 2)
}
