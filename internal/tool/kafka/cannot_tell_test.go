package kafka_test

// In each of these the gateway gets the same requests as in a case that must be answered otherwise.

import (
	"testing"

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

// A client that takes a new id in place of a new epoch looks like another producer, which has an equal record.
func TestRecordWhoseAnswerWasLostIsStoredOnceUnderANewProducerID(t *testing.T) {
	known.Bug(t)
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	r.dial("p").produce(7, 0, 0, "pay 10")
	r.crash()
	r.dial("p").produce(8, 0, 0, "pay 10")
	r.wantStored("pay 10")
}
