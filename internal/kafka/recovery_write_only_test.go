package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestAProducerThatMayNotReadIsNotToldOfALossByARecoveryThatLostNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, writeOnly(2))
	w := r.dial("p")
	wantOffset(t, w.insist(inEpoch(0, 0, 0, "first")), 0)
	// This is stored before the backup and acknowledged after it, so the gateway can never date it by a block that is kept.
	r.duringOutage(func() {
		hasty := inEpoch(0, 0, 1, "second")
		hasty.TimeoutMillis = 1
		wantCode(t, w.append(hasty).ErrorCode, kerr.RequestTimedOut)
	})
	// They share a session, so the gateway has then heard that it is stored.
	wantOffset(t, w.insist(inEpoch(0, 1, 0, "witness")), 0)
	backup := r.backUp()
	wantOffset(t, w.insist(inEpoch(0, 0, 1, "second")), 1)

	backup.Recover()
	answer := w.insist(inEpoch(0, 0, 2, "third"))
	if answer.ErrorCode != 0 {
		r.wantStored("first", "second", "witness")
		t.Fatalf("the producer lost nothing, and its next record gets %v", kerr.ErrorForCode(answer.ErrorCode))
	}
	r.wantStored("first", "second", "witness", "third")
}

func TestAProducerThatMayNotReadIsToldOfARealLoss(t *testing.T) {
	t.Parallel()
	r := newRig(t, writeOnly(1), quietly)
	w := r.dial("p")
	wantOffset(t, w.insist(inEpoch(0, 0, 0, "kept")), 0)
	backup := r.backUp()
	wantOffset(t, w.insist(inEpoch(0, 0, 1, "lost")), 1)

	backup.Recover()
	wantCode(t, w.insist(inEpoch(0, 0, 2, "untold")).ErrorCode, kerr.TopicAuthorizationFailed)
	r.wantStored("kept")
}

func TestAGatewayThatMayNotReadKnowsTheRetriesOfWhatARecoveryKeptOrHeldUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, writeOnly(1), quietly)
	w, gone := r.dial("p"), r.dial("gone")
	kept, heldUp, unheard := inEpoch(0, 0, 0, "kept"), inEpoch(0, 0, 1, "held up"), produceRequest(99, 0, 0, "unheard")
	wantOffset(t, w.insist(kept), 0)
	wantOffset(t, gone.insist(unheard), 1)
	must(0, gone.Close())(t)
	backup := r.backUp()
	must(0, r.cluster.StopBroker(2))(t)
	must(0, r.cluster.StopBroker(3))(t)
	w.send(heldUp)

	backup.Recover()
	w.receive(&kmsg.ProduceResponse{Version: heldUp.Version})
	wantOffset(t, w.insist(kept), 0)
	wantOffset(t, w.insist(heldUp), 2)
	wantOffset(t, r.dial("gone").insist(unheard), 1)
	r.wantStored("kept", "unheard", "held up")
}
