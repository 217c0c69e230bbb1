package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
)

func TestAProducerThatMayNotReadIsNotToldOfALossByARecoveryThatLostNothing(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	r := newRig(t, writeOnly(1))
	w := r.dial("p")
	wantOffset(t, w.insist(inEpoch(0, 0, 0, "first")), 0)
	// This is stored before the backup and acknowledged after it, so the gateway can never date it by a block that is kept.
	r.duringOutage(func() {
		hasty := inEpoch(0, 0, 1, "second")
		hasty.TimeoutMillis = 1
		wantCode(t, w.append(hasty).ErrorCode, kerr.RequestTimedOut)
	})
	eventually(t, "it is stored", func() bool { return len(r.stored()) == 2 })
	backup := recoverytest.BackUp(t, r.cluster)
	wantOffset(t, w.insist(inEpoch(0, 0, 1, "second")), 1)

	backup.Recover()
	answer := w.insist(inEpoch(0, 0, 2, "third"))
	if answer.ErrorCode != 0 {
		r.wantStored("first", "second")
		t.Fatalf("the producer lost nothing, and its next record gets %v", kerr.ErrorForCode(answer.ErrorCode))
	}
	r.wantStored("first", "second", "third")
}
