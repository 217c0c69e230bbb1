package kafka_test

// In each of these the gateway gets the same requests as in a case that must be answered otherwise.

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

func TestRetryLearnsItsOffsetThroughAGatewayThatMayNotRead(t *testing.T) {
	known.Bug(t)
	r := newRig(t, writeOnly(1))
	wantOffset(t, r.dial("p").produce(7, 0, 0, "a"), 0)
	r.crash()
	wantOffset(t, r.dial("p").produce(7, 0, 0, "a"), 0)
}

func TestRetryLearnsItsOffsetThroughAGatewayThatMayNotReadAfterAStopInAnOutage(t *testing.T) {
	known.Bug(t)
	r := newRig(t, writeOnly(1), quietly)
	w := r.dial("p")
	wantOffset(t, w.produce(7, 0, 0, "a"), 0)
	r.duringOutage(func() {
		hasty := produceRequest(7, 0, 1, "b")
		hasty.TimeoutMillis = 1
		wantCode(t, w.append(hasty).ErrorCode, kerr.RequestTimedOut)
		r.stop()
	})
	r.start()
	eventually(t, "it is stored", func() bool { return len(r.stored()) == 2 })
	wantOffset(t, r.dial("p").insist(produceRequest(7, 0, 1, "b")), 1)
}

// The client had the first answer, and sends what it would if it had not.
func TestEqualOfAnAcknowledgedRecordIsStoredInANewEpochOnAnotherConnection(t *testing.T) {
	known.Bug(t)
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	wantOffset(t, r.dial("p").append(inEpoch(0, 0, 0, "pay 10")), 0)
	wantOffset(t, r.dial("p").append(inEpoch(1, 0, 0, "pay 10")), 1)
}

// A client that takes a new id in place of a new epoch looks like another producer, which has an equal record.
func TestRecordWhoseAnswerWasLostIsStoredOnceUnderANewProducerID(t *testing.T) {
	known.Bug(t)
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	r.dial("p").produce(7, 0, 0, "pay 10")
	r.dial("p").produce(8, 0, 0, "pay 10")
	r.wantStored("pay 10")
}

// The first gateway knew that the client had no offset, and would have refused the copy.
func TestUnansweredRecordIsStoredOnceUnderANewProducerIDAfterARestart(t *testing.T) {
	known.Bug(t)
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	w := r.dial("p")
	wantOffset(t, w.produce(7, 0, 0, "before"), 0)
	r.duringOutage(func() {
		hasty := produceRequest(7, 0, 1, "pay 10")
		hasty.TimeoutMillis = 1
		wantCode(t, w.append(hasty).ErrorCode, kerr.RequestTimedOut)
	})
	eventually(t, "it is stored", func() bool { return len(r.stored()) == 2 })
	r.crash()
	r.dial("p").produce(8, 0, 0, "pay 10")
	r.wantStored("before", "pay 10")
}
